"""Workers that follow the demand, on a real Slurm."""

import os
import shutil
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from benchmarks.fleet import run_fleet
from forerun import Client
from forerun.cluster.options import ClusterOptions
from tests.harness import slurm
from tests.harness.network import NamespaceNetwork, find_missing_namespace_support
from tests.harness.support import TIMEOUT_S, find_violations, run_forerun, start_forerun, wait_until, write_job_file

WORKER_OPTIONS = '--failure-domain "$SLURMD_NODENAME" --listen-host 127.0.0.1'
SHORT_TASK = {"id": "short", "synthetic": {}}


@pytest.fixture
def empty_cluster(tmp_path):
    with run_fleet(tmp_path / "cluster", ClusterOptions(schedulers=2), []) as (cluster, _):
        yield cluster


@pytest.fixture
def slurm_directory():
    """Each node has room for every allocation of a test, and Slurm fills the first node first."""
    if missing := [program for program in slurm.PROGRAMS if not shutil.which(program)]:
        pytest.skip(f"Slurm needs {missing} on PATH")
    if reason := find_missing_namespace_support():
        pytest.skip(reason)
    with ExitStack() as stack:
        stack.enter_context(stack.enter_context(closing(NamespaceNetwork())).enter_host("slurm"))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))  # The path of a socket must be short.
        stack.enter_context(slurm.run_slurm(directory, cpus=16, memory_mb=16_000))
        yield directory


def start_autoscaler(cluster, directory, worker_options=WORKER_OPTIONS):
    options = [
        "--cluster",
        cluster.directory,
        "--max-workers=3",
        "--idle-timeout=2",
        "--worker-options",
        worker_options,
    ]
    environment = os.environ | {"TMPDIR": str(directory)}
    return start_forerun("autoscale", "slurm", *options, "--", "-c2", "--mem=1000", cwd=directory, env=environment)


def test_job_on_an_empty_queue_starts_its_workers_and_leaves_none_behind(slurm_directory, empty_cluster, tmp_path):
    tasks = [{"id": f"t{index}", "synthetic": {"sleep_ms": 1000}, "memory_mb": 500} for index in range(12)]
    job_file, queue_lengths = write_job_file(tmp_path / "job.jsonl", tasks), []

    def count_allocations():
        queue_lengths.append(len(slurm.list_queued_states()))
        return queue_lengths[-1]

    with Client(empty_cluster.directory) as client:
        job_id = client.submit(job_file)
        with start_autoscaler(empty_cluster, slurm_directory):
            wait_until(count_allocations)
        with start_autoscaler(empty_cluster, slurm_directory):  # The first was killed.
            wait_until(lambda: (count_allocations(), client.get_report(job_id).state)[1] != "running")
            wait_until(lambda: not count_allocations())
        client.export_results(job_id, ledger=tmp_path / "ledger.jsonl")

    assert not find_violations(job_file, tmp_path / "ledger.jsonl")
    assert max(queue_lengths) <= 3
    assert {node for _, node in slurm.list_ended_jobs(slurm_directory)} >= set(slurm.NODE_NAMES)
    assert not list(slurm_directory.glob("tmp.*"))


def test_autoscaler_refuses_bad_options_and_backs_off_from_failing_workers(slurm_directory, empty_cluster, tmp_path):
    command = "autoscale", "slurm", "--cluster", empty_cluster.directory, "--max-workers=3", "--"
    assert "partition" in run_forerun(*command, "--partition=missing", expected_status=2).stderr
    assert "--array=1-9" in run_forerun(*command, "--array=1-9", expected_status=2).stderr
    run_forerun("submit", "--cluster", empty_cluster.directory, write_job_file(tmp_path / "job.jsonl", [SHORT_TASK]))

    with start_autoscaler(empty_cluster, slurm_directory, "--no-such-option") as autoscaler:
        line = next(line for line in autoscaler.stderr if "ended without an execution" in line)

    assert "submitting nothing for 10 s" in line
    assert {state for state, _ in slurm.list_ended_jobs(slurm_directory)} == {"FAILED"}


def test_allocations_do_not_depend_on_the_callers_environment_or_on_a_banner(slurm_directory, empty_cluster, tmp_path):
    for name in "sbatch", "squeue":
        (tmp_path / name).write_text(f'#!/bin/sh\necho "== Research cluster =="\nexec {shutil.which(name)} "$@"\n')
        (tmp_path / name).chmod(0o755)
    variables = {"SQUEUE_STATES": "FAILED", "SBATCH_ARRAY_INX": "1-9", "SLURM_MEM_PER_NODE": "100"}
    environment = os.environ | variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "TMPDIR": str(slurm_directory)}
    command = "autoscale", "slurm", "--cluster", empty_cluster.directory, "--max-workers=2"
    command += "--worker-options", WORKER_OPTIONS, "--"
    for option in "--arr=1-3", "-N2":
        assert "omit the sbatch option" in run_forerun(*command, option, expected_status=2).stderr
    job_file = write_job_file(tmp_path / "job.jsonl", [SHORT_TASK | {"cpus": 4, "memory_mb": 1500}])

    with (
        Client(empty_cluster.directory) as client,
        start_forerun(*command, "--ntasks=4", "--mem-per-cpu=500", cwd=slurm_directory, env=environment),
    ):
        assert client.wait(client.submit(job_file), timeout_s=TIMEOUT_S).state == "succeeded"
        assert {(worker.slots, worker.memory_mb) for worker in client.get_status().workers} == {(4, 1600)}
        assert len(slurm.list_queued_states()) <= 2


def test_idle_worker_exits_unless_work_waits_for_a_second_domain(empty_cluster, tmp_path):
    def start_worker(name, *options):
        paths = "--config", empty_cluster.directory, "--data-dir", tmp_path / name, "--listen-host=127.0.0.1"
        options = "--port=0", "--idle-timeout=5", f"--failure-domain={name}", *options
        return start_forerun("worker", *paths, *options)

    with Client(empty_cluster.directory) as client:
        job_id = client.submit(write_job_file(tmp_path / "job.jsonl", [SHORT_TASK | {"cpus": 2}]))
        with start_worker("first", "--slots=2") as first:
            wait_until(lambda: client.get_status().workers)
            with start_worker("small", "--slots=1") as small:
                assert small.wait(TIMEOUT_S) == 0
            assert first.poll() is None
            with start_worker("second", "--slots=2") as second:
                assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
                assert (first.wait(TIMEOUT_S), second.wait(TIMEOUT_S)) == (0, 0)
