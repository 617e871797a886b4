"""Bounds the number of partitions whose ready tasks one step examines."""

from collections.abc import Hashable, Iterable
from itertools import islice

from forerun.messages.worker import PartitionKey
from forerun.placement.batches import Subqueue

MAX_LISTED_COUNT = 16  # Of the partitions whose ready tasks have the same rank, size and eligible workers.


class Shortlist:
    """A partition with ready tasks is listed or deferred. Whatever a deferred one could use, a listed one can too."""

    def __init__(self) -> None:
        self.listed: dict[PartitionKey, None] = {}
        self._deferred: dict[Hashable, dict[PartitionKey, None]] = {}  # By class, in order of arrival.

    def count_deferred(self) -> int:
        return sum(map(len, self._deferred.values()))

    def select_subqueues(self, ranked: Iterable[Subqueue]) -> list[Subqueue]:
        """List the first of the subqueues with ready tasks in each class, and return those."""
        selected: dict[Hashable, list[Subqueue]] = {}
        for subqueue in ranked:
            key: Hashable = subqueue.demand.rank, subqueue.key.size, subqueue.candidates
            members = selected.setdefault(key, [])
            if len(members) < MAX_LISTED_COUNT:
                members.append(subqueue)
            else:
                self._deferred.setdefault(key, {})[subqueue.key.partition_key] = None
        subqueues = [subqueue for members in selected.values() for subqueue in members]
        self.listed = dict.fromkeys([subqueue.key.partition_key for subqueue in subqueues])
        for key, deferred in list(self._deferred.items()):
            for partition_key in list(islice(deferred, MAX_LISTED_COUNT - len(selected.get(key, ())))):
                self.listed[partition_key] = deferred.pop(partition_key)
            if not deferred:
                del self._deferred[key]
        return subqueues
