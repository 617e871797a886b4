"""Shares the samples of step costs between the partitions of a job, whichever schedulers own them."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from math import ceil

from forerun.costs.samples import decode_samples
from forerun.costs.table import CostTable
from forerun.messages.peer import StepCosts
from forerun.messages.worker import PartitionKey
from forerun.partition.reactor import PartitionReactor
from forerun.placement.registry import BUSY_PING_CHECKS, Worker
from forerun.placement.tables import Partition
from forerun.scheduler.routing import PeerOutbox
from forerun.sink.records import Assignments, JobRecord

MAX_REFRESHED_COUNT = 64  # Of the partitions without running tasks, in one exchange. They take turns.


class CostExchange:
    """Keeps a table for every running job, because this scheduler may take over one of its partitions."""

    def __init__(self, peers: PeerOutbox, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._peers = peers
        self._partitions = partitions
        self._tables = defaultdict[int, CostTable](CostTable)  # By job key.
        self._sent: dict[PartitionKey, bytes] = {}
        self._exchange_count = 0

    def add_partition(self, reactor: PartitionReactor) -> None:
        if _has_other_partitions(reactor.claim.job):
            reactor.costs.attach_table(self._tables[reactor.key.job_key])

    def add_peer(self, scheduler: str) -> None:
        for key, samples in self._sent.items():
            self._peers.queue_message(scheduler, StepCosts(key, samples))

    def receive_samples(self, message: StepCosts) -> None:
        job_key, partition = message.partition_key
        if message.partition_key not in self._partitions:
            self._tables[job_key].set_samples(partition, decode_samples(message.samples))

    def exchange_samples(self, workers: Iterable[Worker], interval_s: float, now: float) -> None:
        """interval_s is the nominal time since the previous call."""
        answering = (each for each in workers if each.is_responsive and each.silent_checks <= BUSY_PING_CHECKS)
        slot_s = interval_s * sum(worker.size.slots for worker in answering)
        previous, self._sent = self._sent, {}
        self._exchange_count, stride = self._exchange_count + 1, ceil(len(self._partitions) / MAX_REFRESHED_COUNT)
        for index, (key, (reactor, _)) in enumerate(self._partitions.items(), self._exchange_count):
            if not reactor.is_settled:
                if reactor.running_count or not index % stride:
                    reactor.costs.refresh_estimates()
                reactor.forecaster.record_capacity(slot_s, now)
            if (samples := reactor.costs.encoded_samples) and _has_other_partitions(reactor.claim.job):
                self._sent[key] = samples
                if samples is not previous.get(key):
                    self._peers.broadcast_message(StepCosts(key, samples))

    def remove_ended_jobs(self, assignments: Assignments) -> None:
        for job_key in self._tables.keys() - {assignment.job.key for assignment in assignments.jobs}:
            if job_key <= assignments.revision:
                del self._tables[job_key]


def _has_other_partitions(job: JobRecord) -> bool:
    return job.partition_count > 1 or job.is_open
