"""`forerun check` neither acts on nor passes what one sample cannot show."""

import json

import pytest

from forerun import check_job

SAMPLES = [{"id": f"{name}/call", "group": name, "command": "echo > out", "outputs": ["out"]} for name in "abc"]
SAMPLE_IDS = [each["id"] for each in SAMPLES]
GATE_OUTPUTS = [{"path": "passed", "optional": True}]


def check_lines(directory, lines):
    (path := directory / "job.jsonl").write_text("\n".join(map(json.dumps, lines)))
    report = check_job(path)
    return report, {each.step: each.state for each in report.steps}


@pytest.mark.parametrize(
    "gate",
    [
        {"inputs": SAMPLE_IDS, "command": "[[ $(cat inputs/*/call/out | wc -l) != 3 ]] || touch passed"},
        {"command": "date +%N > log", "outputs": [*GATE_OUTPUTS, "log"]},
    ],
    ids=["reduced_cohort", "unreproducible"],
)
def test_network_task_does_not_run_behind_an_unconfirmed_skip(tmp_path, gate):
    _, states = check_lines(
        tmp_path,
        [
            *SAMPLES,
            {"id": "gate", "outputs": GATE_OUTPUTS, **gate},
            {"id": "joint", "run_if": {"input": "gate", "exists": "passed"}, "command": ":"},
            {"id": "annotate", "inputs": ["joint"], "command": ":"},
            {"id": "summary", "inputs": ["annotate"], "optional_inputs": True, "command": ":"},
            {"id": "notify", "inputs": ["summary"], "network": True, "command": "false"},
        ],
    )

    assert (states["summary"], states["notify"]) == ("reproducible", "not checked")


@pytest.mark.parametrize(("passing_name", "state"), [("b", "reproducible"), ("c", "not checked")])
def test_step_that_the_sample_skips_gets_a_second_sample_or_does_not_pass(tmp_path, passing_name, state):
    lines = []
    for name in "abc":
        gate = {"command": "touch passed" if name == passing_name else ":", "outputs": GATE_OUTPUTS}
        lines.append({"id": f"{name}/qc", "group": name, **gate})
        run_if = {"input": f"{name}/qc", "exists": "passed"}
        lines.append({"id": f"{name}/call", "group": name, "run_if": run_if, "command": ":"})

    report, states = check_lines(tmp_path, lines)

    assert (states["call"], report.passed, report.groups) == (state, state == "reproducible", ["a", "b"])
