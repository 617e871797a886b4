"""Run workers of unequal sizes with `forerun worker`, and optionally replace each by an empty one at intervals.

run.py uses this for `mixed` and for --turnover. For a cluster of separate machines, start it on each of them:

python benchmarks/fleet.py worker.json DATA_DIR --turnover kill-in-turn --phase 0.25
"""

import argparse
import asyncio
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle
from pathlib import Path

from forerun.cluster.local import READY_TIMEOUT_S, LocalCluster
from forerun.cluster.options import ClusterOptions
from forerun.cluster.ports import LOOPBACK_HOST
from forerun.cluster.readiness import wait_for_schedulers, wait_for_stores
from forerun.config import load_cluster_config

TURNOVER_MODES = ["drain", "kill-in-turn", "kill-all"]


class WorkerSeries:
    """A series of worker processes. Each has a new name and an empty data directory under directory."""

    def __init__(self, config: Path, directory: Path, options: Sequence[object]) -> None:
        self._command = [sys.executable, "-m", "forerun", "worker", "--config", config, *map(str, options)]
        self._directory = directory
        directory.mkdir(parents=True, exist_ok=True)
        self.start_process()

    def start_process(self) -> None:
        self.data_directory = tempfile.mkdtemp(prefix="data-", dir=self._directory)
        with open(self._directory / "worker.log", "ab") as log:
            self.process = subprocess.Popen([*self._command, "--data-dir", self.data_directory], stderr=log)

    def delete_data(self) -> None:
        self.process.wait()
        shutil.rmtree(self.data_directory, ignore_errors=True)


def destroy_workers(workers: Sequence[WorkerSeries], drain_timeout_s: float = 0) -> None:
    if drain_timeout_s:
        deadline = time.monotonic() + drain_timeout_s
        for worker in workers:
            worker.process.terminate()
        for worker in workers:
            with suppress(subprocess.TimeoutExpired):
                worker.process.wait(deadline - time.monotonic())
    for worker in workers:
        worker.process.kill()
    for worker in workers:
        worker.delete_data()


class Turnover(threading.Thread):
    """Replaces every worker once in each period_s after the wall time origin. A drain may take half of a period."""

    def __init__(self, workers: Sequence[WorkerSeries], mode: str, period_s: float, origin: float) -> None:
        super().__init__()
        self._batches = [[worker] for worker in workers] if mode == "kill-in-turn" else [workers]
        self._interval_s = period_s / len(self._batches)
        self._drain_timeout_s = period_s / 2 if mode == "drain" else 0
        self._origin = origin
        self._stop_requested = threading.Event()
        self.exit_durations_s: list[float] = []

    def run(self) -> None:
        for batch in cycle(self._batches):
            if self._stop_requested.wait(self._interval_s - (time.time() - self._origin) % self._interval_s):
                return
            started_at = time.monotonic()
            destroy_workers(batch, self._drain_timeout_s)
            self.exit_durations_s.append(round(time.monotonic() - started_at, 1))
            for worker in batch:
                worker.start_process()

    def stop(self) -> None:
        self._stop_requested.set()
        self.join()


@contextmanager
def run_fleet(
    directory: Path | None, options: ClusterOptions, sizes: Sequence[tuple[int, int]], domain_size: int = 1
) -> Iterator[tuple[LocalCluster, list[WorkerSeries]]]:
    """Yield a ready local cluster whose own workers are replaced by one for each of sizes: (slots, memory_mb).

    Each domain_size consecutive workers share a failure domain.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        cluster = LocalCluster(directory or stack.enter_context(tempfile.TemporaryDirectory(prefix="forerun-")))
        cluster.create(options)
        stack.callback(cluster.stop)
        for node in cluster.list_nodes("store") + cluster.list_nodes("scheduler"):
            cluster.start_node(node.name)
        workers: list[WorkerSeries] = []
        stack.callback(destroy_workers, workers)
        for index, (slots, memory_mb) in enumerate(sizes):
            arguments = ["--slots", slots, "--memory-mb", memory_mb, "--port", 0, "--listen-host", LOOPBACK_HOST]
            arguments += ["--failure-domain", f"host-{index // domain_size}"]
            workers.append(WorkerSeries(cluster.directory, cluster.directory / f"fleet/host-{index}", arguments))
        deadline = time.monotonic() + READY_TIMEOUT_S

        def check_deadline(reason: str) -> None:
            if time.monotonic() > deadline:
                sys.exit(f"the cluster is not ready after {READY_TIMEOUT_S:g} s: {reason}")

        config = load_cluster_config(cluster.directory)
        asyncio.run(wait_for_stores(config, check_deadline))
        asyncio.run(wait_for_schedulers(config, len(sizes), check_deadline))
        yield cluster, workers


def add_turnover_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--turnover", choices=TURNOVER_MODES, help="how every worker is replaced by an empty one")
    parser.add_argument("--turnover-period", type=float, default=30, help="a worker's lifetime in seconds; default 30")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("config", type=Path)
    parser.add_argument("directory", type=Path)
    add_turnover_arguments(parser)
    parser.add_argument("--phase", type=float, default=0, help="the share of a period by which this machine lags")
    arguments, worker_options = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    workers = [WorkerSeries(arguments.config, arguments.directory, worker_options)]
    try:
        if arguments.turnover:
            period_s = arguments.turnover_period
            Turnover(workers, arguments.turnover, period_s, arguments.phase * period_s).run()
        workers[0].process.wait()
    finally:
        destroy_workers(workers)


if __name__ == "__main__":
    main()
