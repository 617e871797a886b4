"""Orders the loads of partitions: by priority, and then one partition of each job in turn."""

from collections import OrderedDict
from collections.abc import Iterator

from forerun.messages.worker import PartitionKey
from forerun.partition.interfaces import Claim

MAX_LOADING_COUNT = 4  # A partition waits for this many loads of its own priority or a higher one.
# A load counts in proportion to its tasks within these bounds. A small one takes little besides its round trips.
MIN_LOAD_TASK_COUNT, MAX_LOAD_TASK_COUNT = 125, 1000

_JobQueues = OrderedDict[int, OrderedDict[int, Claim]]  # By job key, and then by partition.


class LoadQueue:
    def __init__(self) -> None:
        self._waiting: dict[int, _JobQueues] = {}  # By priority.
        self._started: dict[PartitionKey, tuple[int, int]] = {}  # With the job's priority and the task count.

    def add_claim(self, claim: Claim, is_awaited: bool = False) -> None:
        """is_awaited puts claim before the other partitions of its job."""
        jobs = self._waiting.setdefault(claim.job.priority, OrderedDict())
        claims = jobs.setdefault(claim.job.key, OrderedDict())
        claims[claim.partition] = claim
        claims.move_to_end(claim.partition, last=not is_awaited)

    def remove_claim(self, claim: Claim) -> None:
        """Remove a claim in any state. One that is not in the queue is ignored."""
        self._started.pop(claim.key, None)
        jobs = self._waiting.get(claim.job.priority)
        if jobs and (claims := jobs.get(claim.job.key)):
            claims.pop(claim.partition, None)
            if not claims:
                del jobs[claim.job.key]
            if not jobs:
                del self._waiting[claim.job.priority]

    def start_loads(self) -> Iterator[Claim]:
        while self._waiting:
            jobs = self._waiting[priority := max(self._waiting)]
            task_count = sum(count for each, count in self._started.values() if each >= priority)
            if task_count >= MAX_LOADING_COUNT * MAX_LOAD_TASK_COUNT:
                return
            jobs.move_to_end(job_key := next(iter(jobs)))
            self.remove_claim(claim := next(iter(jobs[job_key].values())))
            mean_count = claim.job.task_count // claim.job.partition_count
            self._started[claim.key] = priority, min(max(mean_count, MIN_LOAD_TASK_COUNT), MAX_LOAD_TASK_COUNT)
            yield claim
