"""The partitions that a worker knows, their owners, and the hubs that those have revoked."""

from collections.abc import Callable
from random import Random
from typing import NamedTuple

from msgspec import msgpack

from forerun.job.format.spec import JobSettings
from forerun.lineage.tags import create_hub_matcher, encode_hub
from forerun.messages.worker import DefinePartition, DormantPartitions, EndedJobs, PartitionKey, Revoke
from forerun.worker.synthetic.outputs import FaultInjector

MAX_REVOCATION_COUNT = 256  # Forgetting one only lets a superseded execution run.


class WorkerPartition:
    """One run of a partition, over all its epochs."""

    def __init__(self, definition: DefinePartition, injector: FaultInjector) -> None:
        self.key = definition.partition_key
        self.definition = definition
        self.injector = injector
        self.owner: str | None = None  # The scheduler whose present connection has defined the latest epoch.


class _Revocation(NamedTuple):
    message: Revoke
    matches: Callable[[bytes], bool]
    dropped: list[tuple[WorkerPartition, int]]  # With the execution id. Their owners have not been told.


def _is_earlier(first: DefinePartition | Revoke, second: DefinePartition) -> bool:
    return (first.generation, first.epoch) < (second.generation, second.epoch)


class PartitionTable:
    def __init__(self, corrupt_rate: float, rng: Random) -> None:
        self.by_key: dict[PartitionKey, WorkerPartition] = {}
        self._corrupt_rate = corrupt_rate
        self._rng = rng
        self._revocations: dict[tuple[int, bytes], _Revocation] = {}  # By (job key, hub), oldest first.
        self._returned: list[tuple[WorkerPartition, int]] = []
        self._ended_generations: set[int] = set()

    def find_owned(self, key: PartitionKey, scheduler: str) -> WorkerPartition | None:
        """Return the partition unless a later epoch has fenced scheduler."""
        partition = self.by_key.get(key)
        return partition if partition is not None and partition.owner == scheduler else None

    def is_fenced(self, message: DefinePartition | Revoke) -> bool:
        partition = self.by_key.get(message.partition_key)
        is_earlier = partition is not None and _is_earlier(message, partition.definition)
        return is_earlier or message.generation in self._ended_generations

    def find_greater_generation(self, definition: DefinePartition) -> int | None:
        partition = self.by_key.get(definition.partition_key)
        generation = partition.definition.generation if partition else 0
        return generation if generation > definition.generation else None

    def end_generations(self, generations: list[int]) -> list[PartitionKey]:
        """Fence generations, and return the partitions that they have defined."""
        self._ended_generations.update(generations)
        return [key for key, each in self.by_key.items() if each.definition.generation in generations]

    def is_discontinued(self, definition: DefinePartition) -> bool:
        """Return whether definition belongs to another run than the partition, or to a history without its epoch."""
        if (partition := self.by_key.get(definition.partition_key)) is None:
            return False
        known = partition.definition
        return known.run != definition.run or (_is_earlier(known, definition) and definition.epoch <= known.epoch)

    def create_partition(self, definition: DefinePartition) -> WorkerPartition:
        """Return a partition that has no owner and is not in this table."""
        settings = msgpack.decode(definition.settings, type=JobSettings)
        return WorkerPartition(definition, FaultInjector(settings, self._corrupt_rate, self._rng))

    def define_partition(self, scheduler: str, definition: DefinePartition) -> bool:
        """Apply a definition that is not fenced. Returns whether it is the first of its epoch or connection."""
        key = definition.partition_key
        if key not in self.by_key:
            self.by_key[key] = self.create_partition(definition)
        partition = self.by_key[key]
        is_first = partition.owner != scheduler or partition.definition.epoch != definition.epoch
        partition.owner, partition.definition = scheduler, definition
        for hub_key, (revoke, _, _) in list(self._revocations.items()) if is_first else ():
            if revoke.partition_key == key and _is_earlier(revoke, definition):
                self._returned += self._revocations.pop(hub_key).dropped
        return is_first

    def detach_owner(self, scheduler: str, key: PartitionKey | None = None) -> None:
        for partition in filter(None, [self.by_key.get(key)] if key else self.by_key.values()):
            if partition.owner == scheduler:
                partition.owner = None

    def list_ended(self, ended: EndedJobs) -> list[PartitionKey]:
        """An owner may be paused. One that has seen a later revision than the sender may be running a retry."""
        job_keys = {*ended.job_keys, *ended.resumable_keys}
        return [
            key
            for key, each in self.by_key.items()
            if key.job_key in job_keys and (each.owner is None or each.definition.revision < ended.revision)
        ]

    def list_dormant(self, dormant: DormantPartitions) -> list[PartitionKey]:
        """Return the keys in dormant, known here or not, except those that the same or a later epoch has defined."""
        if dormant.generation in self._ended_generations:
            return []
        keys = []
        for index, epoch in dormant.epochs.items():
            known = self.by_key.get(key := PartitionKey(dormant.job_key, index))
            if not known or (known.definition.generation, known.definition.epoch) < (dormant.generation, epoch):
                keys.append(key)
        return keys

    def remove_partition(self, key: PartitionKey) -> None:
        self.by_key.pop(key).owner = None
        for revocation in self._revocations.values():
            revocation.dropped[:] = [each for each in revocation.dropped if each[0].key != key]

    def add_revocation(self, revoke: Revoke) -> None:
        hub_key = revoke.partition_key.job_key, encode_hub(revoke.cause.root)
        previous = self._revocations.pop(hub_key, None)
        matches = create_hub_matcher(revoke.cause.revoked_hubs)
        self._revocations[hub_key] = _Revocation(revoke, matches, previous.dropped if previous else [])
        if len(self._revocations) > MAX_REVOCATION_COUNT:
            self._returned += self._revocations.pop(next(iter(self._revocations))).dropped

    def find_revoked_hub(self, job_key: int, hubs: bytes) -> bytes | None:
        revocations = self._revocations.items() if hubs else ()
        return next((hub for (key, hub), each in revocations if key == job_key and each.matches(hubs)), None)

    def record_revoked_execution(self, partition: WorkerPartition, execution: int, hub: bytes) -> None:
        self._revocations[partition.key.job_key, hub].dropped.append((partition, execution))

    @property
    def has_revocations(self) -> bool:
        return bool(self._revocations)

    def list_revoked(self, job_key: int) -> list[int]:
        return [each.message.cause.root for (key, _), each in self._revocations.items() if key == job_key]

    def take_returned(self) -> list[tuple[WorkerPartition, int]]:
        """Return the executions that lifted revocations had dropped. Their owners may still await them."""
        returned, self._returned = self._returned, []
        return returned
