"""How much of each job remains, from the counts that the schedulers send each other."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from forerun.messages.peer import Progress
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
        self._dormant_counts: dict[str, dict[int, int]] = {}  # Likewise.

    def set_counts(self, scheduler: str, progress: Progress) -> None:
        counts = self.by_scheduler[scheduler] = dict(progress.remaining_counts)
        self._weights[scheduler] = dict(zip(counts, progress.weights, strict=True))
        self._dormant_counts[scheduler] = progress.dormant_counts

    def remove_counts(self, scheduler: str) -> None:
        self.by_scheduler.pop(scheduler, None)
        self._weights.pop(scheduler, None)
        self._dormant_counts.pop(scheduler, None)

    def add_provisional_share(self, key: PartitionKey, job: JobRecord) -> None:
        """Give a new partition an equal part of its job until the next call of update_shares."""
        self.shares[key] = 1 / job.partition_count

    def update_shares(
        self,
        own_counts: dict[PartitionKey, int],
        own_weights: list[float],
        own_dormant_counts: dict[int, int],
        jobs: list[JobRecord],
    ) -> None:
        self.version += 1
        weights = dict(zip(own_counts, own_weights, strict=True))
        dormant_counts = sum(map(Counter, self._dormant_counts.values()), Counter(own_dormant_counts))
        partition_counts = {job.key: job.partition_count - dormant_counts.get(job.key, 0) for job in jobs}
        totals = _estimate_totals([*self.by_scheduler.values(), own_counts], partition_counts)
        total_weights = _estimate_totals([*self._weights.values(), weights], partition_counts)
        self.shares = {key: weight / total_weights[key.job_key] for key, weight in weights.items()}
        self.total_share = min(sum(self.shares.values()), 1)
        lowest_priority = min([job.priority for job in jobs], default=0)
        limit = min(SMALL_JOB_TASK_COUNT, SMALL_JOB_FRACTION * max(totals.values(), default=0))
        self.urgent_jobs = {
            job.key
            for job in jobs
            if totals.get(job.key, job.task_count) < (SMALL_JOB_TASK_COUNT if job.priority > lowest_priority else limit)
        }


def _estimate_totals(
    by_scheduler: list[Mapping[PartitionKey, float]], partition_counts: dict[int, int]
) -> dict[int, float]:
    """Sum by job key. Of partition_counts, a partition without a value is assumed to resemble the others of its job."""
    values = {key: value for each in by_scheduler for key, value in each.items()}
    sums, known_counts = defaultdict[int, float](float), Counter([key.job_key for key in values])
    for key, value in values.items():
        sums[key.job_key] += value
    return {
        key: sums[key] * max(count, known_counts[key]) / known_counts[key]
        for key, count in partition_counts.items()
        if sums[key]
    }
