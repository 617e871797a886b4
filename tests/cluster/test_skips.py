"""run_if, optional_inputs and after, through the builder, the client and the command line."""

import json

import pytest
from playwright.sync_api import expect

from forerun import Job
from forerun.errors import InvalidInputError
from tests.cluster.dashboard_harness import open_page, requires_chromium
from tests.harness.support import read_ledger, run_forerun, start_forerun, write_job_file

QC_OUTPUTS = ["report.txt", {"path": "passed", "optional": True}]


def build_night(threshold=10):
    job, calls = Job("gated"), []
    for name, depth in ("good", 30), ("thin", 3):
        sample = job.create_group(name)
        qc = sample.add_command(
            "qc",
            "echo {depth} > report.txt; if (({depth} >= {threshold})); then touch passed; fi",
            depth=depth,
            threshold=threshold,
            outputs=QC_OUTPUTS,
            publish=True,
            corrupt_attempts=1,
        )
        align = sample.add_command(
            "align", "(find inputs -type f; echo {name}) > bam", name=name, outputs="bam", run_if=qc["passed"]
        )
        calls.append(sample.add_command("call", "cat {bam} > vcf", bam=align, outputs="vcf", publish=True))
    job.add_command("cohort", "cat {calls} > all; ls inputs >> all", calls=calls, outputs="all", optional_inputs=True)
    return job


def read_texts(client, job_id):
    return {each.id: each.read_text(max(each.files)) for each in client.iterate_results(job_id)}


def test_rejected_sample_is_skipped_everywhere_and_the_job_succeeds(client, shared_cluster, tmp_path):
    report = client.wait(job_id := client.submit(build_night()))

    def run_command(*arguments):
        return run_forerun(*arguments, "--cluster", shared_cluster.directory).stdout

    assert (report.state, report.skipped_count, report.skipped_groups) == ("succeeded", 2, ["thin"])
    assert read_texts(client, job_id) == {
        "good/qc": "30\n",
        "thin/qc": "3\n",
        "good/call": "good\n",
        "cohort": "good\ngood\n",
    }
    assert [client.get_group_status(job_id, name).state for name in ("good", "thin")] == ["released", "skipped"]
    assert "skipped: 2 tasks, in 1 sample: thin" in run_command("status", job_id)
    assert "skipped" in run_command("status", "--find", "thin")
    assert "task thin/call of group thin: skipped" in run_command("status", job_id, "--find", "thin/call")
    assert "skipped" in run_command("wait", job_id, "--group", "thin")
    assert "'thin/qc' has no file 'passed'" in run_command("explain", job_id, "thin/align")
    assert "'thin/align' is skipped" in run_command("explain", job_id, "thin/call")
    assert client.debug_task(job_id, "cohort", "ls inputs").stdout == "good\n"
    with pytest.raises(InvalidInputError, match="is skipped"):
        client.debug_task(job_id, "thin/call", "true")

    ledger, directory = tmp_path / "ledger", tmp_path / "results"
    printed = run_command("results", job_id, "--ledger", ledger, "--output-dir", directory, "--print-groups")
    assert {each["group"]: each.get("skipped") for each in map(json.loads, printed.splitlines())} == {
        "good": None,
        "thin": True,
    }
    assert {each["id"] for each in read_ledger(ledger) if each.get("skipped")} == {"thin/align", "thin/call"}
    assert [each.name for each in (directory / "thin").iterdir()] == ["qc"]
    assert "2 tasks were skipped" in run_forerun("verify", "--ledger", ledger, "--output-dir", directory).stdout
    client.export_group(job_id, "thin", ro_crate=tmp_path / "crate")
    assert "2 tasks were skipped" in run_forerun("verify", "--ledger", tmp_path / "crate" / "ledger.jsonl").stdout

    ledger.write_text(ledger.read_text().replace(',"skipped":true', "", 1))
    assert "wrong skip" in run_forerun("verify", "--ledger", ledger, expected_status=1).stdout


def test_reuse_takes_over_skips_until_the_gate_changes(client):
    client.wait(first_id := client.submit(build_night()))

    assert client.preview_reuse(build_night(), first_id).reused_count == 7
    assert client.wait(client.submit(build_night(), reuse=first_id)).reused_count == 7
    report = client.wait(job_id := client.submit(build_night(threshold=1), reuse=first_id))
    assert (report.skipped_groups, read_texts(client, job_id)["cohort"]) == ([], "good\nthin\ngood\nthin\n")


def test_join_runs_if_every_input_is_skipped(client):
    client.wait(job_id := client.submit(build_night(threshold=99)))

    assert client.get_report(job_id).skipped_groups == ["good", "thin"]


def test_after_fetches_and_stages_nothing(client):
    job = Job()
    large = job.add_command("large", "seq 500000 > numbers", outputs="numbers")
    small = job.add_command("small", "echo > line", outputs="line")
    job.add_command("last", 'cat "$FORERUN_INPUT_LIST" > list', inputs=[small], after=[large], outputs="list")

    report = client.wait(job_id := client.submit(job))

    assert read_texts(client, job_id) == {"last": "inputs/small\n"}
    assert report.transferred_bytes == 0


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"run_if": {"input": "qc", "exists": "pased"}}, "'pased' is not among the outputs of task 'qc'"),
        ({"run_if": {"input": "qc", "exists": "../passed"}}, "run_if.exists: '../passed'"),
        ({"run_if": {"input": "qd", "exists": "passed"}}, "unknown input 'qd'"),
        ({"run_if": {"input": "qc"}}, "missing required field `exists`"),
        ({"after": ["align"]}, "cycle"),
    ],
)
def test_invalid_rule_is_refused(tmp_path, fields, message):
    lines = [{"id": "qc", "command": "true", "outputs": QC_OUTPUTS}, {"id": "align", "command": "true", **fields}]

    assert message in run_forerun("validate", write_job_file(tmp_path / "job", lines), expected_status=2).stderr


@requires_chromium
def test_dashboard_counts_the_skipped_sample(client, shared_cluster):
    client.wait(client.submit(build_night()))

    with start_forerun("dashboard", "--cluster", shared_cluster.directory) as process:
        with open_page(process.stdout.readline().strip()) as page:
            expect(page.locator("#summary")).to_contain_text("of 2 · 1 skipped")
        process.terminate()
