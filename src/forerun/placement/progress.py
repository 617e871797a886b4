"""How much of each job remains, from the counts that the schedulers send each other."""

from collections import Counter

from forerun.messages.worker import PartitionKey
from forerun.sink.records import JobRecord

# A job of this size waits for each result. It is *urgent* beside a job of a lower priority, or one that is much larger.
SMALL_JOB_TASK_COUNT = 10_000
SMALL_JOB_FRACTION = 0.1


class JobProgress:
    def __init__(self) -> None:
        self.by_scheduler: dict[str, dict[PartitionKey, int]] = {}  # Progress.remaining_counts
        self.shares: dict[PartitionKey, float] = {}  # Each own partition's part of its job's remaining tasks.
        self.total_share = 0.0  # Their sum, up to 1.
        self.urgent_jobs: set[int] = set()
        self.version = 0

    def set_counts(self, scheduler: str, remaining_counts: dict[PartitionKey, int]) -> None:
        self.by_scheduler[scheduler] = remaining_counts

    def remove_counts(self, scheduler: str) -> None:
        self.by_scheduler.pop(scheduler, None)

    def update_shares(self, own_counts: dict[PartitionKey, int], jobs: list[JobRecord]) -> None:
        """A partition without a count is assumed to resemble the others of its job."""
        self.version += 1
        counts = {key: count for each in (*self.by_scheduler.values(), own_counts) for key, count in each.items()}
        sums, known_counts = Counter[int](), Counter([key.job_key for key in counts])
        for key, count in counts.items():
            sums[key.job_key] += count
        totals = {job.key: sums[job.key] * job.partition_count / known_counts[job.key] for job in jobs if sums[job.key]}
        self.shares = {key: count / totals[key.job_key] for key, count in own_counts.items()}
        self.total_share = min(sum(self.shares.values()), 1)
        lowest_priority = min([job.priority for job in jobs], default=0)
        limit = min(SMALL_JOB_TASK_COUNT, SMALL_JOB_FRACTION * max(totals.values(), default=0))
        self.urgent_jobs = {
            job.key
            for job in jobs
            if totals.get(job.key, job.task_count) < (SMALL_JOB_TASK_COUNT if job.priority > lowest_priority else limit)
        }
