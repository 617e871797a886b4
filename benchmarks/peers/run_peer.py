"""Run one job file on one peer, and write its ledger and report. compare.py starts this in a network namespace.

As for forerun, the time runs from opening the job file to the last verified result, on a cluster that is already up.
Unlike forerun, a peer encrypts nothing and makes nothing durable: its ledger is written after the timer stops.
"""

import argparse
import gc
import importlib
import multiprocessing
import os
import sys
import tempfile
import threading
import time
from multiprocessing.connection import Connection, wait
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from msgspec import Struct, json, msgpack

from benchmarks.peers.backend import Backend, Launch
from benchmarks.peers.coordinator import Coordinator, Event
from benchmarks.peers.isolation import require_isolation
from forerun.job.compile.compiler import compile_job_file
from forerun.job.compile.partitioning import LARGE_JOB_TASK_COUNT
from forerun.job.format.codec import decode_graph
from forerun.job.format.spec import JobSettings, SyntheticSpec

OFFLINE_ENVIRONMENT = {"RAY_USAGE_STATS_ENABLED": "0", "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}
# A variable that is already set overrides these. See journal/peers.md.
TUNED_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "RAY_task_events_report_interval_ms": "0",
    "RAY_enable_metrics_collection": "0",
    "RAY_event_stats": "0",
    "RAY_kill_idle_workers_interval_ms": "0",
    "DASK_LOGGING__DISTRIBUTED": "error",
    "DASK_DISTRIBUTED__ADMIN__EVENT_LOOP": "uvloop",
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf",
    "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING": "False",
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
}


class PeerConfig(Struct, frozen=True, forbid_unknown_fields=True):
    driver: str  # A module of this package.
    backend: str  # A class of that module.
    coordinator_count: int
    depth: int  # Executions submitted at once per slot, over all coordinators.
    tick_ms: float = 0  # Pause between submissions, which makes each one larger.

    def import_driver(self) -> Any:
        return importlib.import_module(f"benchmarks.peers.{self.driver}")


def configure_environment(home: Path) -> None:
    """Disable the peers' outside connections. They read these settings at import."""
    # Unless this file exists, Ray probes cloud metadata addresses, even with usage statistics disabled.
    (home / "ray_bootstrap_config.yaml").write_text("max_workers: 0\n")
    paths = {"HOME": str(home), "DASK_TEMPORARY_DIRECTORY": str(home), "PYTHONPATH": os.pathsep.join(sys.path)}
    os.environ.update(TUNED_ENVIRONMENT | os.environ | OFFLINE_ENVIRONMENT | paths)


def warm_up_workers(backend: Backend, events: SimpleQueue[Event]) -> None:
    """Keep all slots busy for a while, so that process starts, imports and connections are not timed."""
    request = msgpack.encode(
        (0, 1, False, msgpack.encode(JobSettings()), msgpack.encode(SyntheticSpec("warm-up", sleep_ms=50)), b"")
    )
    launch_count = 15 * backend.slot_count
    backend.submit_launches([Launch(0, (request, request))] * launch_count)
    while backend.poll_results():
        pass
    for _ in range(2 * launch_count):
        if isinstance(event := events.get(), BaseException):
            raise event


def forward_events(inbox: Any, events: SimpleQueue[Event]) -> None:
    while True:
        events.put(inbox.get())


def serve_coordinator(
    config: PeerConfig, address: str, slot_count: int, inboxes: list[Any], parent: Connection
) -> None:
    """The body of a coordinator process. Sends parent None when it is ready, and its ledger when it is finished."""
    events: SimpleQueue[Event] = SimpleQueue()
    backend = getattr(config.import_driver(), config.backend)(address, slot_count, events.put)
    warm_up_workers(backend, events)
    gc.disable()
    parent.send(None)
    encoded_graph, settings, window = parent.recv()
    coordinator = Coordinator(decode_graph(encoded_graph), settings, window)
    threading.Thread(target=forward_events, args=(inboxes[coordinator.graph.index], events), daemon=True).start()
    tick_s = config.tick_ms / 1000
    coordinator.run_partition(backend, events, lambda partition, outputs: inboxes[partition].put(outputs), tick_s)
    parent.send(list(coordinator.generate_ledger()))


def receive_replies(connections: list[Any]) -> list[Any]:
    """Return one message from each connection. Raises EOFError as soon as any coordinator has exited without one."""
    pending, replies = set(connections), []
    while pending:
        for connection in pending.intersection(wait(pending)):
            replies.append(connection.recv())
            pending.remove(connection)
    return replies


def run_job(config: PeerConfig, address: str, slot_count: int, job_path: Path) -> tuple[dict[str, Any], list[Any]]:
    """Return the report and the ledger."""
    context = multiprocessing.get_context("spawn")
    inboxes = [context.SimpleQueue() for _ in range(config.coordinator_count)]
    connections, processes = [], []
    try:
        for _ in inboxes:
            connection, child_connection = context.Pipe()
            arguments = (config, address, slot_count, inboxes, child_connection)
            process = context.Process(target=serve_coordinator, args=arguments)
            process.start()
            child_connection.close()
            connections.append(connection)
            processes.append(process)
        receive_replies(connections)

        opened_at = time.time()
        compiled = compile_job_file(job_path, config.coordinator_count)
        manifest = compiled.manifest
        if manifest.partition_count > config.coordinator_count:
            raise SystemExit(f"a peer runs fewer than {LARGE_JOB_TASK_COUNT:,} tasks; found {manifest.task_count:,}")
        window = max(2, config.depth * slot_count // manifest.partition_count)
        for connection, digest in zip(connections, manifest.graph_digests, strict=False):
            connection.send((compiled.blobs[digest], manifest.settings, window))
        submitted_at = time.time()
        ledger = [record for part in receive_replies(connections[: manifest.partition_count]) for record in part]
    finally:
        for process in processes:
            process.kill()
    attempt_count = sum(record["attempt"] for record in ledger)
    report = {
        "task_count": manifest.task_count,
        "submit_s": submitted_at - opened_at,
        "makespan_s": max(record["committed_at"] for record in ledger) - submitted_at,
        "execution_count": 2 * attempt_count,
        "audit_failure_count": attempt_count - len(ledger),
    }
    return report, ledger


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_path", type=Path)
    parser.add_argument("--config", required=True, help="a PeerConfig as JSON")
    parser.add_argument("--workers", type=int, required=True, help="one-slot worker processes")
    parser.add_argument("--report", type=Path, required=True)
    parser.add_argument("--ledger", type=Path, required=True)
    arguments = parser.parse_args()
    config = json.decode(arguments.config, type=PeerConfig)

    require_isolation()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        configure_environment(Path(home))
        with config.import_driver().start_cluster(arguments.workers) as address:
            report, ledger = run_job(config, address, arguments.workers, arguments.job_path)
    arguments.report.write_bytes(json.encode(report))
    arguments.ledger.write_bytes(json.Encoder().encode_lines(ledger))


if __name__ == "__main__":
    main()
