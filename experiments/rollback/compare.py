"""Compares ways to contain a large rollback: python -m experiments.rollback.compare.

Each job is cancelled once its rollback is measured, and its partial ledger is checked.
"""

import asyncio
import statistics
import time
from collections.abc import Iterator
from dataclasses import dataclass

from experiments.rollback.variants import VARIANTS, create_delay_edits
from experiments.tradeoffs.harness import Harness, compile_workload, create_parser, print_row, start_harness
from forerun import Client
from forerun.client.api import PreparedJob
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.report import Rollback, merge_rollbacks
from forerun.config import load_cluster_config
from forerun.job.compile.compiler import compile_tasks
from forerun.lineage.tags import MAX_HUBS
from forerun.messages.status import GetStatus, SchedulerStatus
from forerun.workloads.generate import Task, Workload

POLL_INTERVAL_S = 0.3
ROLLBACK_WINDOW_S = 1.0  # Starts at the failing audit's delay after submission. It includes the verdict.
FAILING_PANELS = [f"ref/panel{index}" for index in range(0, 8, 2)]


@dataclass(frozen=True)
class NestedWorkload(Workload):
    """Four panel references fail their audits together, about 100 ms before the root above them does."""

    def generate_tasks(self) -> Iterator[Task]:
        for task in super().generate_tasks():
            if task["id"] in FAILING_PANELS:
                task["synthetic"]["sleep_ms"] = 50
                task.update(corrupt_attempts=1, audit_delay_ms=5850)
            yield task


@dataclass(frozen=True)
class FullTagWorkload(Workload):
    """MAX_HUBS unverified hubs precede the failing root, so tags name it only through an alias."""

    def generate_tasks(self) -> Iterator[Task]:
        inputs = []
        for index in range(MAX_HUBS):
            yield {"id": f"hub{index}", "inputs": inputs, "synthetic": {"sleep_ms": 1}, "audit_delay_ms": 8000}
            inputs = [f"hub{index}"]
        for task in super().generate_tasks():
            yield task | {"inputs": task["inputs"] or inputs}


# Name -> (workload, the failing audit's delay in seconds). In mesh, audits fail at random throughout.
SCENARIOS = {
    "storm": (Workload("storm"), 12),
    "nightly": (Workload("nightly", 8000), 6),
    "nested": (NestedWorkload("nightly", 8000), 6),
    "full-tag": (FullTagWorkload("nightly", 8000), 6),
    "mesh": (Workload("mesh"), 6),
    "other-jobs": (Workload("nightly", 8000), 6),
}


async def fetch_broadcast_rollbacks(harness: Harness) -> list[Rollback]:
    """Return the running job's rollbacks that exchanged two messages with every worker."""
    monitor = ClusterMonitor(load_cluster_config(harness.cluster.directory))
    try:
        statuses = await monitor.call_schedulers(GetStatus(), SchedulerStatus)
    finally:
        await monitor.close()
    rollbacks = merge_rollbacks([partition.counters for status in statuses for partition in status.partitions])
    return [each for each in rollbacks.values() if each.message_count >= 2 * statuses[0].worker_count]


def wait_for_rollback(client: Client, job_id: str) -> Rollback:
    """Return the job's largest rollback once two successive reports agree on it."""
    previous = None
    while (rollback := client.get_report(job_id).largest_rollback) != previous:
        previous = rollback
        time.sleep(POLL_INTERVAL_S)
    return rollback


def measure_small_jobs(client: Client, window_start: float) -> dict[str, float]:
    """Run 10-task jobs in sequence, and return their latencies before and in the rollback window."""
    job = PreparedJob(compile_tasks([{"id": f"task{index}", "synthetic": {}} for index in range(10)]), 0)
    latencies_ms = {"before": [], "during": []}
    time.sleep(max(0, window_start - 3 - time.monotonic()))
    while (started_at := time.monotonic()) < window_start + ROLLBACK_WINDOW_S:
        client.wait(client.submit(job))
        ended_at = time.monotonic()
        latencies_ms["before" if ended_at < window_start else "during"].append(1000 * (ended_at - started_at))
    return {
        f"{period}_{summarize.__name__}_ms": round(summarize(values))
        for period, values in latencies_ms.items()
        for summarize in (statistics.median, max)
        if values
    }


def measure_rollback(harness: Harness, scenario: str, scheduler_count: int) -> dict[str, float]:
    workload, audit_delay_s = SCENARIOS[scenario]
    client = harness.client
    job_id = client.submit(compile_workload(workload, scheduler_count))
    window_start = time.monotonic() + audit_delay_s
    latencies = measure_small_jobs(client, window_start) if scenario == "other-jobs" else {}
    time.sleep(max(0, window_start + ROLLBACK_WINDOW_S - time.monotonic()))
    rollbacks = [wait_for_rollback(client, job_id)]
    if scenario == "nested":
        rollbacks = asyncio.run(fetch_broadcast_rollbacks(harness)) or rollbacks
    client.cancel(job_id)
    return {
        "rollbacks": len(rollbacks),
        "invalidated": sum(each.invalidated_count for each in rollbacks),
        "containment_ms": round(max(each.containment_ms for each in rollbacks)),
        "unacknowledged": sum(each.unacknowledged_count for each in rollbacks),
        "tainted_starts": sum(each.tainted_start_count for each in rollbacks),
        "messages": sum(each.message_count for each in rollbacks),
        "bytes": sum(each.byte_count for each in rollbacks),
        "checked_commits": len(harness.read_checked_ledger(job_id, workload, is_partial=True)),
        **latencies,
    }


def main() -> None:
    parser = create_parser(__doc__, VARIANTS, SCENARIOS)
    parser.add_argument("--delay-ms", type=float, default=0, help="one-way delay of scheduler and worker messages")
    arguments = parser.parse_args()
    delay_edits = create_delay_edits(arguments.delay_ms / 1000) if arguments.delay_ms else []
    with start_harness(arguments, delay_edits) as harness:
        for variant in arguments.variants:
            harness.restart_schedulers(VARIANTS[variant])
            for scenario in arguments.scenarios:
                print_row(variant, scenario, **measure_rollback(harness, scenario, arguments.schedulers))


if __name__ == "__main__":
    main()
