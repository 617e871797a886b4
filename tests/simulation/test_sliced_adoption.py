"""No event does work in proportion to a partition, so an owner that adopts one keeps sending heartbeats."""

from itertools import pairwise
from unittest.mock import patch

import pytest

from forerun.lineage.tasks import VERIFIED, WAITING
from forerun.partition.commit.row_queue import RowQueue
from forerun.scheduler.routing import PartitionRouter
from tests.simulation import internals
from tests.simulation.jobs import BLOB_BYTES, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    get_owner_name,
    make_workers,
    start_cluster,
    wait_for_rows,
)

GROUP_COUNT = 24
MAX_CHANGES_PER_EVENT = 4


@pytest.fixture(autouse=True)
def reduce_slices():
    with internals.reduce_limits(internals.SLICE_LIMITS):
        yield


def start_adoption(reference_partition=0):
    """Return the job, its new owner and the takeover. Each group has a logged row, an unaudited task and a long one."""
    cluster = start_cluster(make_workers(4, slots=GROUP_COUNT), scheduler_count=3)
    lines = [make_synthetic("reference", output_bytes=BLOB_BYTES), make_synthetic("other", sleep_ms=30_000)]
    for group in map("s{}".format, range(GROUP_COUNT)):
        lines += [
            make_synthetic(f"{group}/a", ["reference"], output_bytes=BLOB_BYTES, group=group),
            make_synthetic(f"{group}/b", [f"{group}/a"], output_bytes=BLOB_BYTES, group=group, audit_delay_ms=15_000),
            make_synthetic(f"{group}/c", [f"{group}/b"], sleep_ms=20_000, group=group),
        ]
    job = cluster.submit_job(lines, partitions=[reference_partition, 1] + [0] * 3 * GROUP_COUNT)
    wait_for_rows(cluster, [task for task in job.tasks if task.id.endswith("/a")])
    cluster.run_for(2)
    cluster.kill_node(get_owner_name(job, "s0/a"))
    cluster.run_until(lambda: any(each.core.partitions.takeovers for each in cluster.list_schedulers()))
    owner = cluster.nodes[get_owner_name(job, "s0/a")]
    return cluster, job, owner, *owner.core.partitions.takeovers.values()


@pytest.mark.parametrize("reference_partition", [0, 1])
def test_each_event_adopts_or_verifies_few_tasks_and_the_owner_stays(reference_partition):
    cluster, job, owner, takeover = start_adoption(reference_partition)
    tasks, counts, started_at = takeover.partition.reactor.parts.tasks, [], cluster.loop.now

    def record_counts():
        states = tasks.states[: tasks.task_count]
        counts.append((states.count(VERIFIED), states.count(WAITING)))
        return counts[-1] == (GROUP_COUNT, 0) and not owner.core.partitions.takeovers

    cluster.run_until(record_counts)

    changes = [abs(new - old) for pair in pairwise(counts) for old, new in zip(*pair, strict=True)]
    assert counts[0] == (0, 2 * GROUP_COUNT)
    assert max(changes) <= MAX_CHANGES_PER_EVENT
    assert cluster.loop.now > started_at + 1.75  # The timeout for a silent owner.
    finish_job(cluster, job)
    assert job.owners[0].epoch == 2
    assert set(count_attempts(job).values()) == {1}


def test_owner_that_stops_responding_during_an_adoption_is_replaced():
    cluster, job, owner, _ = start_adoption()
    cluster.run_for(0.5)
    assert owner.core.partitions.takeovers
    cluster.isolate_nodes([owner.name], 10)

    cluster.run_until(lambda: job.owners[0].epoch == 3, timeout_s=2.5)
    finish_job(cluster, job)
    assert set(count_attempts(job).values()) == {1}


@pytest.mark.parametrize("delay_s", [0.1, 0.7, 1.3, 1.9])
@pytest.mark.parametrize("keeps_process", [False, True])
def test_worker_can_leave_and_return_between_two_slices(delay_s, keeps_process):
    cluster, job, owner, _ = start_adoption()
    cluster.run_for(delay_s)
    assert owner.core.partitions.takeovers
    if keeps_process:
        cluster.network.reset_connection(owner._endpoints["worker-0"], 0.001)
    else:
        cluster.restart_node("worker-0")

    finish_job(cluster, job)
    assert not keeps_process or set(count_attempts(job).values()) == {1}


def test_unlogged_attempts_are_not_listed_again_for_each_inventory(monkeypatch):
    """Each worker has results whose rows are logged, because its owner died before it could discard them."""
    cluster, calls = start_cluster(make_workers(12)), []
    lines = []
    for group in map("s{}".format, range(GROUP_COUNT)):
        lines += [
            make_synthetic(f"{group}/a", output_bytes=BLOB_BYTES, group=group),
            make_synthetic(f"{group}/b", [f"{group}/a"], sleep_ms=1000, output_bytes=BLOB_BYTES, group=group),
            make_synthetic(f"{group}/c", [f"{group}/b"], sleep_ms=20_000, group=group),
        ]
    with patch.object(PartitionRouter, "discard_results"):
        job = cluster.submit_job(lines)
        cluster.run_for(0.9)
    cluster.kill_node("scheduler-0")
    cluster.run_for(5)
    list_attempts = RowQueue.list_unlogged_attempts
    monkeypatch.setattr(RowQueue, "list_unlogged_attempts", lambda rows: calls.append(rows) or list_attempts(rows))
    cluster.start_node("scheduler-0")

    finish_job(cluster, job)
    assert len(calls) == 1
