"""The one queue of executions that are due and have no worker yet."""

from collections import deque
from collections.abc import Callable, Collection
from functools import partial
from itertools import chain, filterfalse, groupby, islice
from operator import attrgetter
from typing import NamedTuple

from forerun.messages.worker import PRIMARY, PartitionKey
from forerun.partition.failures.retries import Site
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt, Requirements
from forerun.placement.registry import Size, Worker
from forerun.placement.sizes import SizeClasses, find_pair_memory_mb
from forerun.placement.tools import MountClasses

URGENT, CONTINUING, NEW = STAGES = range(3)

_get_requirements = attrgetter("requirements")


class SubqueueKey(NamedTuple):
    """Everything that decides which workers may run an execution."""

    stage: int
    partition_key: PartitionKey
    role: int
    excluded_domain: str  # Of the attempt's other execution, or "".
    size: Size
    avoided: tuple[Site, ...]
    is_wide: bool
    needs_untried_worker: bool


class WaitingQueue:
    """Entries are validated when they are taken, so a rollback need not find them, and a repeated one does no harm."""

    def __init__(self) -> None:
        self.version = 0  # Grows when get_largest changes.
        self._size_classes = SizeClasses.from_workers([])
        self._mount_classes: dict[int, MountClasses] = {}  # By job key.
        self._list_prospective: Callable[[int, Size], list[Worker]] = lambda _job_key, _size: []
        self._memory_limits_mb: dict[tuple[int, Size], int] = {}  # Of memory retries, by job key and least size.
        self._subqueues: list[dict[SubqueueKey, deque[Attempt]]] = [{} for _ in STAGES]
        self._largest: dict[PartitionKey, dict[Size, tuple[int, int]]] = {}
        self._classified: set[PartitionKey] = set()  # Their ready tasks are divided by the present size classes.

    def list_keys(self) -> list[SubqueueKey]:
        """Return the subqueues in order of stage, and then least recently served first."""
        return list(chain(*self._subqueues))

    def get_subqueue(self, key: SubqueueKey) -> Collection[Attempt]:
        return self._subqueues[key.stage].get(key, ())

    def get_largest(self, key: SubqueueKey) -> tuple[int, int]:
        """Return the most cpus and memory_mb that a task of the partition in the subqueue's size class needs."""
        return self._largest[key.partition_key][key.size]

    def count_ready(self, reactor: PartitionReactor) -> dict[SubqueueKey, int]:
        """Count the partition's launchable tasks by the subqueue that their first attempt joins."""
        if reactor.key not in self._classified:
            self._classified.add(reactor.key)
            reactor.set_size_classifier(partial(self._find_key, reactor.key, PRIMARY, ""))
        return reactor.count_launchable_by_size()

    def grant_memory(self, job_key: int, requirements: Requirements) -> int:
        """A retry gets its preferred memory as far as two domains have it on workers that can or will run it."""
        if requirements.preferred_memory_mb <= requirements.memory_mb:
            return requirements.memory_mb
        mounts = self.merge_mounts(job_key, requirements.mounts)
        size = Size(requirements.cpus, 0, mounts, self._size_classes.select_resources(requirements))
        if (key := (job_key, size)) not in self._memory_limits_mb:
            self._memory_limits_mb[key] = find_pair_memory_mb(self._list_prospective(*key))
        return max(requirements.memory_mb, min(requirements.preferred_memory_mb, self._memory_limits_mb[key]))

    def find_class(self, job_key: int, requirements: Requirements) -> Size:
        mounts = self.merge_mounts(job_key, requirements.mounts)
        return self._size_classes.find_class(requirements, self.grant_memory(job_key, requirements), mounts)

    def merge_mounts(self, job_key: int, mounts: tuple[str, ...]) -> tuple[str, ...]:
        """Return the mounts of the size class of a task with mounts."""
        if mounts and (classes := self._mount_classes.get(job_key)):
            return tuple(sorted({classes.get(name, name) for name in mounts}))
        return mounts

    def _find_key(self, partition_key: PartitionKey, role: int, domain: str, requirements: Requirements) -> SubqueueKey:
        job_key = partition_key.job_key
        size, largest = self.find_class(job_key, requirements), self._largest.setdefault(partition_key, {})
        cpus, memory_mb = largest.get(size, (0, 0))
        largest[size] = max(cpus, requirements.cpus), max(memory_mb, self.grant_memory(job_key, requirements))
        self.version += largest[size] != (cpus, memory_mb)
        stage = URGENT if requirements.urgent else CONTINUING if domain or role != PRIMARY else NEW
        avoided, needs_untried = requirements.avoided, requirements.needs_untried_worker
        return SubqueueKey(stage, partition_key, role, domain, size, avoided, requirements.is_wide, needs_untried)

    def add_executions(self, attempts: list[Attempt], role: int, excluded_domain: str) -> dict[SubqueueKey, None]:
        """Queue one execution for each of attempts, which are of one partition. Returns their subqueues."""
        keys: dict[SubqueueKey, None] = {}
        for requirements, run in groupby(attempts, _get_requirements):
            key = self._find_key(attempts[0].partition_key, role, excluded_domain, requirements)
            self._subqueues[key.stage].setdefault(key, deque()).extend(run)
            keys[key] = None
        return keys

    def find_first(self, key: SubqueueKey) -> Attempt | None:
        """Return the subqueue's first attempt that still awaits the execution."""
        subqueue = self._subqueues[key.stage].get(key)
        while subqueue:
            if subqueue[0].awaits_result(key.role):
                return subqueue[0]
            subqueue.popleft()
        self._subqueues[key.stage].pop(key, None)
        return None

    def list_leading(self, key: SubqueueKey, count: int) -> list[Attempt]:
        """Return up to count attempts with the same requirements from the start of a subqueue."""
        return list(next(groupby(islice(self.get_subqueue(key), count), _get_requirements))[1])

    def take_attempts(self, key: SubqueueKey, count: int) -> list[Attempt]:
        """Remove and return list_leading."""
        subqueues, taken = self._subqueues[key.stage], self.list_leading(key, count)
        subqueue = subqueues.pop(key)
        if len(taken) < len(subqueue):
            for _ in taken:
                subqueue.popleft()
            subqueues[key] = subqueue  # Last, because one that keeps growing would otherwise starve the later ones.
        return taken

    def move_to_front(self, key: SubqueueKey) -> None:
        self._subqueues[key.stage] = {key: self._subqueues[key.stage][key]} | self._subqueues[key.stage]

    def take_subqueue(self, key: SubqueueKey) -> list[Attempt]:
        return list(self._subqueues[key.stage].pop(key, ()))

    def drop_partition(self, partition_key: PartitionKey) -> None:
        for key in self.list_keys():
            if key.partition_key == partition_key:
                self.take_subqueue(key)
        self._largest.pop(partition_key, None)
        self._classified.discard(partition_key)
        job_keys = {key.job_key for key in self._largest} if self._memory_limits_mb else ()
        self._memory_limits_mb = {key: limit for key, limit in self._memory_limits_mb.items() if key[0] in job_keys}

    def set_workers(
        self,
        eligible: list[Worker],
        resource_names: frozenset[str],
        mount_classes: dict[int, MountClasses],
        list_prospective: Callable[[int, Size], list[Worker]],
    ) -> None:
        """Call whenever eligibility has changed. list_prospective takes a job key and a size."""
        size_classes, self._list_prospective = SizeClasses.from_workers(eligible, resource_names), list_prospective
        limits_mb = {key: find_pair_memory_mb(list_prospective(*key)) for key in self._memory_limits_mb}
        has_same_sizes = (size_classes, limits_mb) == (self._size_classes, self._memory_limits_mb)
        previous, self._mount_classes = self._mount_classes, mount_classes
        self._size_classes, self._memory_limits_mb = size_classes, limits_mb
        job_keys = {key for key in {*previous, *mount_classes} if previous.get(key) != mount_classes.get(key)}
        if job_keys or not has_same_sizes:
            self._classify_again(lambda key: not has_same_sizes or key.job_key in job_keys)

    def _classify_again(self, is_outdated: Callable[[PartitionKey], bool]) -> None:
        self._classified = set(filterfalse(is_outdated, self._classified))
        keys = [key for key in self.list_keys() if is_outdated(key.partition_key)]
        for key, attempts in [(key, self.take_subqueue(key)) for key in keys]:
            self.add_executions(attempts, key.role, key.excluded_domain)
