"""The parts of the Ray and Dask comparison that need neither library."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

import pytest

from benchmarks.peers.backend import Backend, SlotLoads
from benchmarks.peers.coordinator import Coordinator
from benchmarks.peers.execution import execute_request
from benchmarks.peers.isolation import require_isolation
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.workloads.check_ledger import find_violations, load_job
from forerun.workloads.generate import Workload


class InlineBackend(Backend):
    def submit_launches(self, launches):
        for launch in launches:
            for request in launch.requests:
                self.on_result(execute_request(request))


def run_tasks(tasks, partition_count=1, header=None):
    """Return the ledger of a run with one attempt submitted at a time in each partition."""
    compiled = compile_tasks(tasks, partition_count, header=header)
    graphs = [decode_graph(compiled.blobs[digest]) for digest in compiled.manifest.graph_digests]
    queues = [SimpleQueue() for _ in graphs]

    def run_partition(graph, events):
        coordinator = Coordinator(graph, compiled.manifest.settings, window=2)
        backend = InlineBackend("", 2, events.put)
        coordinator.run_partition(backend, events, lambda index, outputs: queues[index].put(outputs), tick_s=0)
        return list(coordinator.generate_ledger())

    with ThreadPoolExecutor(len(graphs)) as executor:
        return [record for ledger in executor.map(run_partition, graphs, queues) for record in ledger]


def test_partitions_retry_faulty_attempts_until_every_digest_is_correct(tmp_path):
    workload = Workload("nightly", samples=16, time_scale=0, audit_failure_rate=0.2)
    workload.write_job_file(tmp_path / "job.jsonl")
    ledger = run_tasks(workload.generate_tasks(), partition_count=3, header=workload.create_header())
    assert sum(record["attempt"] > 1 for record in ledger) > len(ledger) / 10
    # The ledger names the processes that really executed, and InlineBackend has only one.
    violations = find_violations(load_job(tmp_path / "job.jsonl"), ledger)
    assert {kind for kind, _ in violations} == {"audited on the same worker"}


def test_lab_commands_give_the_expected_files_despite_corrupt_attempts(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    workload = Workload("lab", samples=1, time_scale=0, audit_failure_rate=0.2, output_bytes=5000)
    workload.write_job_file(tmp_path / "job.jsonl")
    ledger = run_tasks(workload.generate_tasks(), partition_count=2, header=workload.create_header())
    assert any(record["attempt"] > 1 for record in ledger)
    violations = find_violations(load_job(tmp_path / "job.jsonl"), ledger)
    assert {kind for kind, _ in violations} == {"audited on the same worker"}


def test_every_verdict_waits_for_the_audit_delay_of_its_attempt():
    started_at = time.time()
    first, second = run_tasks(
        [
            {"id": "first", "synthetic": {}, "audit_delay_ms": 50, "corrupt_attempts": 1},
            {"id": "second", "inputs": ["first"], "synthetic": {}, "audit_delay_ms": 50},
        ]
    )
    assert (first["attempt"], second["attempt"]) == (2, 1)
    assert first["committed_at"] - started_at >= 0.1
    assert second["committed_at"] - first["committed_at"] >= 0.05


def test_pairs_are_distinct_and_least_loaded():
    loads = SlotLoads(3)
    assert all(len(set(loads.acquire_pair())) == 2 for _ in range(3))
    loads.release_slot(0)
    loads.release_slot(2)
    assert sorted(loads.acquire_pair()) == [0, 2]


def test_peers_are_refused_when_another_interface_exists(monkeypatch):
    monkeypatch.setattr(socket, "if_nameindex", lambda: [(1, "lo"), (2, "eth0")])
    with pytest.raises(SystemExit, match="eth0"):
        require_isolation()
