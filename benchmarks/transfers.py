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
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import psutil

from forerun import Client
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.config import load_cluster_config
from forerun.net.tls import create_context

PHASES = ["floor", "fetch", "publish", "submit"]
POLL_INTERVAL_S = 0.1
EMPTY_COMMAND = {"command": "true", "outputs": []}


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, cluster: LocalCluster, client: Client, directory: Path) -> None:
        self._arguments, self._cluster, self._client, self._directory = arguments, cluster, client, directory
        self._file_bytes = round(arguments.mb * 1e6)
        self._total_bytes = arguments.count * self._file_bytes
        self._gate_ms = 2000 + self._total_bytes // 300_000

    def warm_up(self) -> None:
        """Start every worker's sandbox, and wait until the host has been hashed."""
        tasks = [{"id": f"task-{index}", "inputs": [], **EMPTY_COMMAND} for index in range(8 * self._arguments.workers)]
        self._client.wait(self._submit_tasks(tasks))

    def measure_floor(self) -> None:
        """Copy one file with nothing but reads, a TLS socket, SHA-256 and writes. A publication makes three copies."""
        credentials, buffer = load_cluster_config(self._cluster.directory).credentials, memoryview(bytearray(1 << 20))
        with (source := self._directory / "source").open("wb") as file:
            file.writelines([buffer] * (self._total_bytes // len(buffer)))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            started_cpu_s = sum(os.times()[:4])
            if not (pid := os.fork()):
                stream = create_context(credentials, True).wrap_socket(listener.accept()[0], server_side=True)
                with source.open("rb", buffering=0) as file:
                    while file.readinto(buffer):
                        stream.sendall(buffer)
                os._exit(0)
            stream = create_context(credentials, False).wrap_socket(socket.create_connection(listener.getsockname()))
        with stream, stream.makefile("rb") as reader, (self._directory / "copy").open("wb") as file:
            hasher = sha256()
            while reader.readinto(buffer):
                hasher.update(buffer)
                file.write(buffer)
        os.waitpid(pid, 0)
        self._print_result("floor", self._total_bytes, None, Counter(copy=sum(os.times()[:4]) - started_cpu_s))

    def measure_fetch(self) -> None:
        tasks = [*self._list_producers([]), _build_task("gate", [], sleep_ms=self._gate_ms)]
        join = {"id": "join", "inputs": [task["id"] for task in tasks], **EMPTY_COMMAND}
        job_id = self._submit_tasks([*tasks, join])
        cpu_s, _ = self._measure_after_gate(job_id, 0)
        byte_count = self._client.get_report(job_id).transferred_bytes
        self._print_result("between workers", byte_count, None, Counter(worker=cpu_s["worker"]))

    def measure_publish(self) -> None:
        producers = [task | {"publish": True} for task in self._list_producers(["gate"])]
        job_id = self._submit_tasks([_build_task("gate", []) | {"audit_delay_ms": self._gate_ms}, *producers])
        cpu_s, duration_s = self._measure_after_gate(job_id, self._total_bytes)
        self._print_result("publication", self._total_bytes, duration_s, cpu_s)
        self._time_command("export", "results", job_id, "--output-dir", self._directory / "results")

    def measure_submit(self) -> None:
        tasks = []
        for index in range(self._arguments.count):
            (path := self._directory / f"input-{index}").write_bytes(os.urandom(self._file_bytes))
            tasks.append({"id": path.name, "inputs": ["gate"], "files": {"input": str(path)}, "command": "true"})
        job_file = self._write_job([_build_task("gate", [], sleep_ms=600_000), *tasks])
        self._time_command("submission", "submit", job_file)

    def _list_producers(self, inputs: list[str]) -> list[dict]:
        count = self._arguments.count
        return [_build_task(f"file-{index}", inputs, output_bytes=self._file_bytes) for index in range(count)]

    def _write_job(self, tasks: list[dict]) -> Path:
        lines = [{"job": {"name": "transfers", "format_version": 1}}, *tasks]
        (path := self._directory / "job.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        return path

    def _submit_tasks(self, tasks: list[dict]) -> str:
        return self._client.submit(self._write_job(tasks))

    def _measure_after_gate(self, job_id: str, stored_bytes: int) -> tuple[Counter[str], float]:
        """Return the CPU times until every store has stored_bytes, and the seconds until the last commit."""
        samples = {}
        with ThreadPoolExecutor(1) as pool:
            ended = pool.submit(self._client.wait, job_id)
            while not wait([ended], POLL_INTERVAL_S).done:
                samples[time.time()] = self._read_cpu_s()
        self._wait_for_copies(stored_bytes)
        cpu_s, ledger = self._read_cpu_s(), self._directory / "ledger"
        self._client.export_results(job_id, ledger=ledger)
        records = map(json.loads, ledger.read_text().splitlines())
        times = {record["id"]: record["committed_at"] for record in records if "committed_at" in record}
        cpu_s -= samples[max(each for each in samples if each < times["gate"] - POLL_INTERVAL_S)]
        return cpu_s, max(times.values()) - times["gate"]

    def _wait_for_copies(self, byte_count: int) -> None:
        """A commit needs only a majority."""
        for directory in self._cluster.directory.glob("**/blobs/groups"):
            while sum(path.stat().st_size for path in directory.glob("*/[0-9a-f]*")) < byte_count:
                time.sleep(POLL_INTERVAL_S)

    def _read_cpu_s(self) -> Counter[str]:
        cpu_s = Counter(client=sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))
        for node in self._cluster.list_nodes():
            process = psutil.Process(node.pid)
            for each in [process, *process.children()]:
                with suppress(psutil.Error):
                    if node.role == "store":
                        cpu_s["store"] += sum(each.cpu_times()[:4])
                    elif each is process or "forerun.blobs.streams.process" in each.cmdline():
                        cpu_s[str(node.role)] += sum(each.cpu_times()[:2])
        return cpu_s

    def _time_command(self, name: str, *arguments: object) -> None:
        command = [sys.executable, "-m", "forerun", *map(str, arguments), "--cluster", self._cluster.directory]
        cpu_s, started_at = self._read_cpu_s(), time.monotonic()
        subprocess.run(command, check=True, capture_output=True)
        self._print_result(name, self._total_bytes, time.monotonic() - started_at, self._read_cpu_s() - cpu_s)

    def _print_result(self, name: str, byte_count: int, duration_s: float | None, cpu_s: Counter[str]) -> None:
        per_gb = {role: seconds * 1e9 / byte_count for role, seconds in cpu_s.items()}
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
            (benchmark := Benchmark(arguments, cluster, client, Path(directory))).warm_up()
            getattr(benchmark, f"measure_{phase}")()


if __name__ == "__main__":
    main()
