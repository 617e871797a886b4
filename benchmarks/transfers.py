"""Measure the rate and the CPU time of large files on a local cluster: between workers, to the stores and to a client.

python benchmarks/transfers.py --directory /dev/shm                       # 10 files of 100 MB
python benchmarks/transfers.py --directory /dev/shm --count 250 --mb 4 publish

The files are produced behind a gate, so that each phase is measured by itself. CPU times are per GB of files, and
exclude commands and their supervisors. Publication includes all three stores' copies.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from forerun import Client
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions

PHASES = ["fetch", "publish", "submit"]
POLL_INTERVAL_S = 0.1


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, cluster: LocalCluster, client: Client, directory: Path) -> None:
        self._arguments, self._cluster, self._client, self._directory = arguments, cluster, client, directory
        self._file_bytes = round(arguments.mb * 1e6)
        self._total_bytes = arguments.count * self._file_bytes
        self._gate_ms = 2000 + self._total_bytes // 300_000

    def measure_fetch(self) -> None:
        tasks = [*self._list_producers("fetch", []), _build_task("gate", [], sleep_ms=self._gate_ms)]
        inputs = [task["id"] for task in tasks]
        job_id = self._submit_tasks([*tasks, {"id": "join", "inputs": inputs, "command": "true", "outputs": []}])
        cpu_s = self._wait_for_executions(job_id, 2 * self._arguments.count)
        report = self._client.wait(job_id)
        self._print_result("between workers", report.transferred_bytes, None, self._read_cpu_s() - cpu_s, ["worker"])

    def measure_publish(self) -> None:
        gate = _build_task("gate", []) | {"audit_delay_ms": self._gate_ms}
        producers = [task | {"publish": True} for task in self._list_producers("publish", ["gate"])]
        job_id = self._submit_tasks([gate, *producers])
        cpu_s = self._wait_for_executions(job_id, 2 * self._arguments.count + 1)
        self._client.wait(job_id)
        self._wait_for_copies(self._total_bytes)
        cpu_s, ledger = self._read_cpu_s() - cpu_s, self._directory / "ledger"
        self._client.export_results(job_id, ledger=ledger)
        records = [record for record in map(json.loads, ledger.read_text().splitlines()) if "committed_at" in record]
        times = [record["committed_at"] for record in records]
        self._print_result("publication", self._total_bytes, max(times) - min(times), cpu_s)
        self._time_command("export", "results", job_id, "--output-dir", self._directory / "results")

    def measure_submit(self) -> None:
        tasks = []
        for index in range(self._arguments.count):
            (path := self._directory / f"input-{index}").write_bytes(os.urandom(self._file_bytes))
            tasks.append({"id": path.name, "inputs": ["gate"], "files": {"input": str(path)}, "command": "true"})
        job_file = self._write_job([_build_task("gate", [], sleep_ms=600_000), *tasks])
        self._time_command("submission", "submit", job_file)

    def _list_producers(self, name: str, inputs: list[str]) -> list[dict]:
        count = self._arguments.count
        return [_build_task(f"{name}-{index}", inputs, output_bytes=self._file_bytes) for index in range(count)]

    def _write_job(self, tasks: list[dict]) -> Path:
        lines = [{"job": {"name": "transfers", "format_version": 1}}, *tasks]
        (path := self._directory / "job.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        return path

    def _submit_tasks(self, tasks: list[dict]) -> str:
        return self._client.submit(self._write_job(tasks))

    def _wait_for_executions(self, job_id: str, count: int) -> Counter[str]:
        """Return the CPU times at that point."""
        while (report := self._client.get_report(job_id)).execution_count < count or report.running_count > 1:
            time.sleep(POLL_INTERVAL_S)
        time.sleep(1)
        return self._read_cpu_s()

    def _wait_for_copies(self, byte_count: int) -> None:
        """A commit needs only a majority."""
        for directory in self._cluster.directory.glob("**/blobs/groups"):
            while sum(path.stat().st_size for path in directory.glob("*/[0-9a-f]*")) < byte_count:
                time.sleep(POLL_INTERVAL_S)

    def _read_cpu_s(self) -> Counter[str]:
        cpu_s = Counter(client=sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))
        for node in self._cluster.list_nodes():
            process = psutil.Process(node.pid)
            if node.role == "store":
                cpu_s["store"] += sum(sum(each.cpu_times()[:4]) for each in [process, *process.children()])
            else:
                cpu_s[str(node.role)] += sum(process.cpu_times()[:2])
        return cpu_s

    def _time_command(self, name: str, *arguments: object) -> None:
        command = [sys.executable, "-m", "forerun", *map(str, arguments), "--cluster", self._cluster.directory]
        cpu_s, started_at = self._read_cpu_s(), time.monotonic()
        subprocess.run(command, check=True, capture_output=True)
        self._print_result(name, self._total_bytes, time.monotonic() - started_at, self._read_cpu_s() - cpu_s)

    def _print_result(
        self, name: str, byte_count: int, duration_s: float | None, cpu_s: Counter[str], roles: list[str] | None = None
    ) -> None:
        per_gb = {role: cpu_s[role] * 1e9 / byte_count for role in roles or cpu_s}
        rate = f"{byte_count / duration_s / 1e6:.0f} MB/s, " if duration_s else ""
        details = ", ".join(f"{role} {value:.1f}" for role, value in per_gb.items())
        print(f"{name}: {byte_count / 1e9:.1f} GB, {rate}{sum(per_gb.values()):.1f} CPU s/GB ({details})", flush=True)


def _build_task(task_id: str, inputs: list[str], **synthetic: int) -> dict:
    return {"id": task_id, "inputs": inputs, "synthetic": synthetic}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("phases", nargs="*", help=f"default: {' '.join(PHASES)}; publish includes the export")
    parser.add_argument("--directory", type=Path, help="holds the cluster, and up to 6 copies of the files")
    parser.add_argument("--count", type=int, default=10)
    parser.add_argument("--mb", type=float, default=100)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--schedulers", type=int, default=1)
    arguments = parser.parse_args()
    options = ClusterOptions(workers=arguments.workers, slots=2, schedulers=arguments.schedulers)
    for phase in arguments.phases or PHASES:
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
            run_local_cluster(Path(directory, "cluster"), options) as cluster,
            Client(cluster.directory) as client,
        ):
            getattr(Benchmark(arguments, cluster, client, Path(directory)), f"measure_{phase}")()


if __name__ == "__main__":
    main()
