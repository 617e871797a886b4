"""Decides when a scheduler's partitions append their entries and copy their small outputs to the stores.

Every store pays for every request, whatever it holds. A write that is not urgent is therefore *deferred* to the
scheduler's next *round*, in which its partitions write together. The cluster's schedulers share ROUNDS_PER_S, so
the rate of requests does not grow with their number. Their rounds begin at the same wall time, so that the requests
share the stores' lookups, flushes and etcd entries. journal/write-rounds.md has the measurements.
"""

from collections import deque
from collections.abc import Mapping
from itertools import islice
from math import floor

from forerun.messages.worker import PartitionKey
from forerun.partition.reactor import PartitionReactor
from forerun.placement.tables import Partition
from forerun.sink.records import Assignments

ROUNDS_PER_S = 16  # Of the whole cluster: for entries, and as many for copies.
MAX_ROUND_WRITES_PER_JOB = 4  # The oldest. A job's rate of requests must not grow with its appends either.
MAX_APPENDS_IN_FLIGHT = 3  # With many partitions, entries grow instead of overloading the stores.
MAX_APPEND_TURN_S = 5.0  # An older entry no longer counts. It may wait for space that only another one can free.


class _Rounds:
    """The partitions with a deferred write. Each interval has one round, which the first such write starts at once."""

    def __init__(self, phase: float) -> None:
        """The intervals begin at this fraction of interval_s."""
        self._keys: dict[int, dict[PartitionKey, None]] = {}  # By job key.
        self._phase = phase
        self._interval_index: int | None = None  # Of the last round.

    def add_key(self, key: PartitionKey) -> None:
        self._keys.setdefault(key.job_key, {})[key] = None

    def remove_key(self, key: PartitionKey) -> None:
        if key in (keys := self._keys.get(key.job_key, {})):
            del keys[key]
            if not keys:
                del self._keys[key.job_key]

    def count_awaited_rounds(self, key: PartitionKey) -> int:
        """Return the most rounds that a deferred write of the partition waits for."""
        keys = self._keys.get(key.job_key, ())
        return (len(keys) - (key in keys)) // MAX_ROUND_WRITES_PER_JOB + 1

    def take_due_keys(self, wall_time: float, interval_s: float) -> list[PartitionKey]:
        if not self._keys or (index := floor(wall_time / interval_s - self._phase)) == self._interval_index:
            return []
        self._interval_index = index
        keys = [key for each in self._keys.values() for key in islice(each, MAX_ROUND_WRITES_PER_JOB)]
        for key in keys:
            self.remove_key(key)
        return keys


class _AppendQueue:
    """Partitions by their jobs' priority. The jobs of one priority take turns, and each job's partitions are FIFO."""

    def __init__(self) -> None:
        self.keys: set[PartitionKey] = set()
        self._jobs: dict[int, dict[int, deque[PartitionKey]]] = {}  # By priority and job key.

    def add_partition(self, reactor: PartitionReactor) -> None:
        if reactor.key not in self.keys:
            job = reactor.claim.job
            self.keys.add(reactor.key)
            self._jobs.setdefault(job.priority, {}).setdefault(job.key, deque()).append(reactor.key)

    def take_key(self) -> PartitionKey:
        jobs = self._jobs[priority := max(self._jobs)]
        keys = jobs.pop(job_key := next(iter(jobs)))
        self.keys.remove(key := keys.popleft())
        if keys:
            jobs[job_key] = keys
        elif not jobs:
            del self._jobs[priority]
        return key


class SinkWriter:
    def __init__(self, active: Mapping[PartitionKey, Partition]) -> None:
        self._active = active
        self._interval_s = 1 / ROUNDS_PER_S  # Between two rounds of this scheduler.
        self._deferred_copies = _Rounds(phase=0.5)  # They end before the round of the entries that list them.
        self._deferred_entries = _Rounds(phase=0)
        self._queue = _AppendQueue()
        self._appending: list[PartitionKey] = []

    def apply_assignments(self, assignments: Assignments) -> None:
        schedulers = {owner.scheduler for each in assignments.jobs for owner in each.owners}
        self._interval_s = max(len(schedulers - {None}), 1) / ROUNDS_PER_S

    def start_writes(self, changed: list[PartitionReactor], now: float, wall_time: float) -> None:
        for reactor in changed:
            reactor.start_copy_batches(self._interval_s * self._deferred_copies.count_awaited_rounds(reactor.key))
            if reactor.has_deferred_copies:
                self._deferred_copies.add_key(reactor.key)
            if reactor.key not in self._queue.keys and reactor.is_entry_due(now):
                if reactor.is_entry_deferrable(
                    self._interval_s * self._deferred_entries.count_awaited_rounds(reactor.key)
                ):
                    self._deferred_entries.add_key(reactor.key)
                else:
                    self._deferred_entries.remove_key(reactor.key)
                    self._queue.add_partition(reactor)
        for reactor in self._list_reactors(self._deferred_copies.take_due_keys(wall_time, self._interval_s)):
            reactor.start_deferred_copies()
        for reactor in self._list_reactors(self._deferred_entries.take_due_keys(wall_time, self._interval_s)):
            self._queue.add_partition(reactor)
        if self._queue.keys:
            self._append_entries(now)

    def _append_entries(self, now: float) -> None:
        self._appending = [
            reactor.key
            for reactor in self._list_reactors(self._appending)
            if reactor.is_appending and now < reactor.appended_at + MAX_APPEND_TURN_S
        ]
        while self._queue.keys and len(self._appending) < MAX_APPENDS_IN_FLIGHT:
            if (partition := self._active.get(self._queue.take_key())) and partition.reactor.is_entry_due(now):
                self._appending.append(partition.reactor.key)
                partition.reactor.append_entry(now)

    def _list_reactors(self, keys: list[PartitionKey]) -> list[PartitionReactor]:
        return [self._active[key].reactor for key in keys if key in self._active]
