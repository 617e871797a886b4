import json
import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("workload", "task_count"), [("nightly --samples 8", 433), ("lab --samples 1 --output-bytes 300000", 62)]
)
def test_benchmark_checks_the_ledger_and_prints_its_headline_last(tmp_path, pytestconfig, workload, task_count):
    arguments = [*workload.split(), "--time-scale", "0", "--workers", "2", "--schedulers", "1"]
    paths = ["--cache-dir", tmp_path, "--json", tmp_path / "metrics.json"]

    stdout = subprocess.check_output([sys.executable, pytestconfig.rootpath / "benchmarks/run.py", *arguments, *paths])

    headline = stdout.decode().splitlines()[-1]
    assert headline.startswith(f"{arguments[0]} state=succeeded violation_count=0 task_count={task_count} ")
    metrics = json.loads((tmp_path / "metrics.json").read_text())
    assert metrics["cpu_s"].keys() == {"client", "store", "etcd", "scheduler", "worker", "commands"}


def test_benchmark_replaces_its_workers(tmp_path, pytestconfig):
    arguments = ["nightly", "--samples=2", "--workers=2", "--schedulers=1", "--turnover=drain", "--turnover-period=10"]
    paths = ["--cache-dir", tmp_path, "--json", tmp_path / "metrics.json"]

    subprocess.check_call([sys.executable, pytestconfig.rootpath / "benchmarks/run.py", *arguments, *paths])

    metrics = json.loads((tmp_path / "metrics.json").read_text())
    assert metrics["drain_s"] and (metrics["state"], metrics["violation_count"]) == ("succeeded", 0)


def test_interruption_benchmark_injects_its_fault(pytestconfig):
    script = pytestconfig.rootpath / "benchmarks/interruptions.py"
    arguments = ["--fault", "kill-owner", "--task-s", "5", "--fault-at", "0", "--outage-s", "0", "--workers", "2"]

    stdout = subprocess.check_output([sys.executable, script, *arguments])

    assert stdout.splitlines()[-1].startswith(b"kill-owner state=succeeded violation_count=0 task_count=9 ")


def test_interruption_benchmark_runs_on_an_existing_cluster(shared_cluster, pytestconfig):
    script = pytestconfig.rootpath / "benchmarks/interruptions.py"

    stdout = subprocess.check_output([sys.executable, script, "--task-s", "0", "--cluster", shared_cluster.directory])

    assert stdout.splitlines()[-1].startswith(b"external state=succeeded violation_count=0 task_count=12 ")
