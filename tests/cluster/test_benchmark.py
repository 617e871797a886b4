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
