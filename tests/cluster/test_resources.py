"""Counted resources and limits through the command line and the builder."""

from itertools import accumulate

import pytest

import forerun
from forerun import Client, InvalidInputError, Job
from forerun.wdl import run_wdl
from tests.harness.support import run_forerun, write_job_file

# Only the diagnostics may differ between the executions.
COMMAND = 'date +%s%N; sleep 0.2; date +%s%N; echo "${FORERUN_RESOURCE_SCRATCH:-none}" | tr -d 0-9 > out'


def count_overlap(intervals):
    return max(
        accumulate(
            change for _, change in sorted(each for pair in intervals for each in zip(pair, (1, -1), strict=True))
        )
    )


def test_commands_get_their_units_within_the_limit_and_reuse_compares_them(start_cluster):
    def build_job(count, limit):
        job = Job("resources", limits={"licence": limit})
        for index in range(6):
            job.add_command(f"t{index}", COMMAND, outputs="out", resources={"scratch": count, "licence": 1})
        job.add_command("plain", "echo {resources} > out", outputs="out", resources="text")
        return job

    with Client(start_cluster(resources={"scratch": 4}).directory) as client:
        report = client.wait(job_id := client.submit(build_job(2, 1)))

        assert report.state == "succeeded", report.failures
        texts = {each.id: each.read_text() for each in client.iterate_results(job_id)}
        assert texts == {"plain": "text\n"} | {f"t{index}": ",\n" for index in range(6)}
        assert count_overlap(list(map(int, client.get_logs(job_id, f"t{n}").stdout.split())) for n in range(6)) == 1
        assert client.preview_reuse(build_job(2, 5), job_id).reasons == []
        assert [each.reason for each in client.preview_reuse(build_job(1, 1), job_id).reasons] == ["resources"]


def test_local_cluster_refuses_a_resource_that_it_lacks():
    job = Job("gpu", limits={"licence": 1})
    job.add_synthetic("a", resources={"licence": 1, "scratch": 1})
    with forerun.start_local_cluster(workers=2) as client, pytest.raises(InvalidInputError, match="needs scratch=1"):
        client.submit(job)


@pytest.mark.parametrize(
    ("resources", "limits", "expected"),
    [
        ({"GPU": 1}, {}, "line 2: task 'a': resources: 'GPU' must be"),
        ({"gpu": -1}, {}, "gpu must be from 0 to 65,536; found -1"),
        ({"gpu": 0.5}, {}, "line 2"),
        ({"gpu": 3}, {"gpu": 2}, "it needs gpu=3, but the job's limits have gpu=2"),
        ({}, {"licence": 0}, "line 1: limits: licence must be from 1"),
    ],
)
def test_bad_resources_are_refused(tmp_path, resources, limits, expected):
    path = write_job_file(tmp_path / "job.jsonl", [{"id": "a", "synthetic": {}, "resources": resources}], limits=limits)

    assert expected in " ".join(run_forerun("validate", path, expected_status=2).stderr.split())


@pytest.mark.parametrize("option", ["gpu", "gpu=-1", "a b=1", "cpus=2"])
def test_bad_option_is_refused(tmp_path, option):
    assert "--resource" in run_forerun("cluster", "up", tmp_path / "c", "--resource", option, expected_status=2).stderr


def test_wdl_asks_for_gpus(start_cluster, tmp_path):
    tasks = {"one": "gpu: true", "two": "gpuCount: 2", "none": "gpu: false"}
    command = 'command <<< grep -c . < <(tr , "\\n" <<< "${FORERUN_RESOURCE_GPU:-}") || true >>>'
    lines = [
        f"task {name} {{ {command} runtime {{ {key} }} output {{ Int n = read_int(stdout()) }} }}"
        for name, key in tasks.items()
    ]
    (path := tmp_path / "w.wdl").write_text(
        "\n".join(["version 1.1", *lines, "workflow w { call one call two call none }"])
    )

    with Client(start_cluster(resources={"gpu": 2}).directory) as client:
        assert run_wdl(path, {}, tmp_path, client=client).outputs == {"w.one.n": 1, "w.two.n": 2, "w.none.n": 0}
