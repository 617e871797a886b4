"""The one queue of executions that are due and have no worker yet."""

from collections import deque
from collections.abc import Collection
from itertools import chain, groupby, islice
from operator import attrgetter
from typing import NamedTuple

from forerun.messages.worker import PRIMARY, PartitionKey
from forerun.partition.failures.retries import Site
from forerun.partition.state.attempts import Attempt
from forerun.placement.registry import Size
from forerun.placement.sizes import SizeClasses

URGENT, CONTINUING, NEW = PRIORITIES = range(3)

_get_requirements = attrgetter("requirements")


class GroupKey(NamedTuple):
    """Everything that decides which workers may run an execution."""

    priority: int
    partition_key: PartitionKey
    role: int
    excluded_domain: str  # Of the attempt's other execution, or "".
    size: Size
    avoided: tuple[Site, ...]
    is_wide: bool


class WaitingQueue:
    """Entries are validated when they are taken, so a rollback need not find them, and a repeated one does no harm."""

    def __init__(self) -> None:
        self.execution_count = 0
        self.size_classes = SizeClasses.from_workers([])
        self._groups: list[dict[GroupKey, deque[Attempt]]] = [{} for _ in PRIORITIES]

    def list_keys(self) -> list[GroupKey]:
        """Return the groups in order of priority, and then least recently served first."""
        return list(chain(*self._groups))

    def get_group(self, key: GroupKey) -> Collection[Attempt]:
        return self._groups[key.priority].get(key, ())

    def add_executions(self, attempts: list[Attempt], role: int, excluded_domain: str) -> dict[GroupKey, None]:
        """Queue one execution for each of attempts, which are of one partition. Returns their groups."""
        keys: dict[GroupKey, None] = {}
        usual_priority = CONTINUING if excluded_domain or role != PRIMARY else NEW
        for requirements, run in groupby(attempts, _get_requirements):
            priority = URGENT if requirements.urgent else usual_priority
            size = self.size_classes.find_class(requirements)
            key = GroupKey(
                priority,
                attempts[0].partition_key,
                role,
                excluded_domain,
                size,
                requirements.avoided,
                requirements.is_wide,
            )
            self._groups[priority].setdefault(key, deque()).extend(run)
            keys[key] = None
        self.execution_count += len(attempts)
        return keys

    def find_first(self, key: GroupKey) -> Attempt | None:
        """Return the group's first attempt that still awaits the execution."""
        group = self._groups[key.priority].get(key)
        while group:
            if group[0].awaits_result(key.role):
                return group[0]
            group.popleft()
            self.execution_count -= 1
        self._groups[key.priority].pop(key, None)
        return None

    def take_attempts(self, key: GroupKey, count: int) -> list[Attempt]:
        """Remove up to count attempts with the same requirements from the start of a group."""
        groups = self._groups[key.priority]
        group = groups.pop(key)
        taken = list(next(groupby(islice(group, count), _get_requirements))[1])
        if len(taken) < len(group):
            for _ in taken:
                group.popleft()
            groups[key] = group  # Last, because a group that keeps growing would otherwise starve the later ones.
        self.execution_count -= len(taken)
        return taken

    def take_group(self, key: GroupKey) -> list[Attempt]:
        attempts = list(self._groups[key.priority].pop(key, ()))
        self.execution_count -= len(attempts)
        return attempts

    def set_size_classes(self, size_classes: SizeClasses) -> None:
        if size_classes != self.size_classes:
            self.size_classes = size_classes
            for key, attempts in [(key, self.take_group(key)) for key in self.list_keys()]:
                self.add_executions(attempts, key.role, key.excluded_domain)
