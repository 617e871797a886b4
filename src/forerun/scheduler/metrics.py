"""A scheduler's Prometheus metrics."""

from collections import Counter
from collections.abc import Iterator
from typing import get_args

from forerun.messages.status import GetStatus, PartitionStatus, WorkerState
from forerun.messages.worker import PartitionKey
from forerun.metrics import Sample
from forerun.scheduler.core import Scheduler
from forerun.scheduler.introspection import build_status


def _describe_dormant_partitions(scheduler: Scheduler) -> Iterator[PartitionStatus]:
    for key, summary in scheduler.partitions.dormant_summaries.items():
        epoch = scheduler.partitions.claims[key].ownership.epoch
        yield PartitionStatus(*key, epoch, 0, 0, 0, 0, summary.committed_count, summary.counters, [], None)


def collect_samples(scheduler: Scheduler) -> Iterator[Sample]:
    status = build_status(scheduler, GetStatus(include_workers=True, include_finished=True))
    yield Sample("stale_results_total", "Results refused as superseded.", status.stale_result_count)
    worker_counts = Counter(worker.state for worker in status.workers)
    for state in get_args(WorkerState):
        yield Sample("workers", "Connected workers.", worker_counts[state], {"state": state})
    for partition in *status.partitions, *_describe_dormant_partitions(scheduler):
        job = scheduler.partitions.claims[PartitionKey(partition.job_key, partition.partition)].job
        labels = {"job_id": job.id, "partition": str(partition.partition)}
        for state, count in (
            ("ready", partition.ready_count),
            ("throttled", partition.throttled_count),
            ("running", partition.running_count),
            ("unverified", partition.unverified_count),
            ("verified", partition.verified_count),
            ("committed", partition.committed_count),
        ):
            yield Sample("tasks", "Tasks of an owned partition.", count, labels | {"state": state})
        counters = partition.counters
        for name, description, count in (
            ("partition_epoch", "Epoch of an owned partition.", partition.epoch),
            ("executions_total", "Executions started.", counters.execution_count),
            ("audit_failures_total", "Failed audits.", counters.audit_failure_count),
            ("invalidated_attempts_total", "Descendant attempts undone.", counters.invalidated_count),
            ("recomputed_outputs_total", "Lost outputs recomputed.", counters.recomputed_count),
            ("revoked_attempts_total", "Verified attempts undone after a loss.", counters.revoked_count),
            ("cut_bytes_total", "Intermediate outputs made durable.", counters.cut_bytes),
            ("checkpointed_bytes_total", "Intermediate outputs copied to stores.", counters.checkpointed_bytes),
            ("departed_workers", "Workers that left during the job.", counters.departure_count),
            ("input_mismatches_total", "Alarms of the pre-commit input check.", counters.input_mismatch_count),
        ):
            yield Sample(name, description, count, labels)
