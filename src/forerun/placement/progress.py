"""How much of each job remains, from the counts that the schedulers send each other."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from forerun.messages.worker import PartitionKey
from forerun.sink.records import JobRecord

# A job of this size waits for each result. It is *urgent* beside a job of a lower priority, or one that is much larger.
SMALL_JOB_TASK_COUNT = 10_000
SMALL_JOB_FRACTION = 0.1
MIN_WEIGHT = 1e-6


def compute_weight(job: JobRecord, remaining_count: int, task_count: int) -> float:
    """Return a partition's claim on its job's slots. An append would wait for every larger one if this were a count."""
    return max(remaining_count / task_count, MIN_WEIGHT) if job.may_grow else remaining_count + 1


class JobProgress:
    def __init__(self) -> None:
        self.by_scheduler: dict[str, dict[PartitionKey, int]] = {}  # Progress.remaining_counts
        self.shares: dict[PartitionKey, float] = {}  # Each own partition's part of its job's total weight.
        self.total_share = 0.0  # Their sum, up to 1.
        self.urgent_jobs: set[int] = set()
        self.version = 0
        self._weights: dict[str, dict[PartitionKey, float]] = {}  # By scheduler.

    def set_counts(self, scheduler: str, remaining_counts: dict[PartitionKey, int], weights: list[float]) -> None:
        self.by_scheduler[scheduler] = remaining_counts
        self._weights[scheduler] = dict(zip(remaining_counts, weights, strict=True))

    def remove_counts(self, scheduler: str) -> None:
        self.by_scheduler.pop(scheduler, None)
        self._weights.pop(scheduler, None)

    def update_shares(
        self, own_counts: dict[PartitionKey, int], own_weights: list[float], jobs: list[JobRecord]
    ) -> None:
        self.version += 1
        weights = dict(zip(own_counts, own_weights, strict=True))
        totals = _estimate_totals([*self.by_scheduler.values(), own_counts], jobs)
        total_weights = _estimate_totals([*self._weights.values(), weights], jobs)
        self.shares = {key: weight / total_weights[key.job_key] for key, weight in weights.items()}
        self.total_share = min(sum(self.shares.values()), 1)
        lowest_priority = min([job.priority for job in jobs], default=0)
        limit = min(SMALL_JOB_TASK_COUNT, SMALL_JOB_FRACTION * max(totals.values(), default=0))
        self.urgent_jobs = {
            job.key
            for job in jobs
            if totals.get(job.key, job.task_count) < (SMALL_JOB_TASK_COUNT if job.priority > lowest_priority else limit)
        }


def _estimate_totals(by_scheduler: list[Mapping[PartitionKey, float]], jobs: list[JobRecord]) -> dict[int, float]:
    """Sum by job key. A partition without a value is assumed to resemble the others of its job."""
    values = {key: value for each in by_scheduler for key, value in each.items()}
    sums, known_counts = defaultdict[int, float](float), Counter([key.job_key for key in values])
    for key, value in values.items():
        sums[key.job_key] += value
    return {job.key: sums[job.key] * job.partition_count / known_counts[job.key] for job in jobs if sums[job.key]}
