"""The commits that wait for the copy of their cut, or for the commits of their inputs."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from math import inf

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.partition.commit.copier import OutputCopier
from forerun.partition.commit.rows import MAX_BATCH_FILES, MAX_BATCH_TASKS, add_domains, count_row_files
from forerun.partition.commit.segments import SegmentTable
from forerun.partition.edges.exports import Exports
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.durability import Durability
from forerun.partition.state.outputs import OutputTable

MAX_MERGED_ENTRIES = 8  # The size of a merged commit, in full entries. One request to a store names its whole cut.
MAX_COPY_AGE_S = 10.0  # A store that is short of space deletes an unlogged blob a little later.


@dataclass(eq=False)
class Commit:
    """Revocable attempts that go into one log entry. attempts is empty once it is replaced or taken."""

    attempts: list[Attempt]  # Inputs precede consumers.
    blockers: list[int]  # The inputs outside it that may still be revocable.
    is_forced: bool  # Every revocable ancestor is in a commit.
    cut: list[int] = field(default_factory=list)  # Including the published outputs.
    uncopied: set[int] = field(default_factory=set)
    is_refreshed: bool = False  # Its old copies have been requested again.

    @cached_property
    def entry_share(self) -> float:
        return max(len(self.attempts) / MAX_BATCH_TASKS, sum(map(count_row_files, self.attempts)) / MAX_BATCH_FILES)


class PendingCommits:
    def __init__(
        self,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        segments: SegmentTable,
        exports: Exports,
        copier: OutputCopier,
    ) -> None:
        self.by_vertex: dict[int, Commit] = {}
        self._tasks = tasks
        self._revocable = attempts.verified
        self._outputs = outputs
        self._segments = segments
        self._exports = exports
        self._copier = copier
        self._copy_times: dict[int, float] = {}  # By vertex.
        self._dependents: dict[int, list[Commit]] = {}  # By their last blocker.
        self._unchecked: list[Commit] = []
        self._unmergeable: set[int] = set()

    def add_commit(self, attempts: list[Attempt], is_forced: bool = False) -> None:
        tasks, outputs, members = self._tasks, self._outputs, {attempt.vertex for attempt in attempts}
        inputs = dict.fromkeys(each for attempt in attempts for each in tasks.get_inputs(attempt.vertex))
        commit = Commit(
            attempts, [each for each in inputs if each in self._revocable and each not in members], is_forced
        )
        self.by_vertex |= dict.fromkeys(members, commit)
        consumed: list[int] = []
        for vertex in [attempt.vertex for attempt in attempts if outputs.needs_copy(attempt)]:
            is_internal = not self._is_always_copied(vertex) and members.issuperset(tasks.get_consumers(vertex))
            (consumed if is_internal else commit.cut).append(vertex)
        outputs.mark_consumed(consumed)
        self._copier.cancel_copies(consumed)
        outputs.unmark_consumed(commit.cut)
        commit.uncopied = {vertex for vertex in commit.cut if vertex not in self._copy_times}
        self._copier.request_copies(sorted(commit.uncopied))
        self._unchecked.append(commit)

    def _is_always_copied(self, vertex: int) -> bool:
        return bool(self._tasks.flags[vertex] & PUBLISH_FLAG or self._exports.is_exported[vertex])

    def record_copy(self, vertex: int, now: float) -> None:
        commit, self._copy_times[vertex] = self.by_vertex[vertex], now
        commit.uncopied.discard(vertex)
        if not commit.uncopied:
            self._unchecked.append(commit)

    def take_ready(self, now: float) -> Iterator[list[Attempt]]:
        """Yield the attempts of each commit that can be logged. The caller makes them irrevocable, or revokes one."""
        while self._unchecked:
            commits, self._unchecked = self._unchecked, []
            for commit in commits:
                if commit.attempts and not commit.uncopied and self._is_ready(commit, now):
                    yield commit.attempts

    def _is_ready(self, commit: Commit, now: float) -> bool:
        while commit.blockers and commit.blockers[-1] not in self._revocable:
            commit.blockers.pop()
        if commit.blockers:
            self._dependents.setdefault(commit.blockers[-1], []).append(commit)
            return False
        # The entry would fetch a deleted blob again, but all later entries would wait for that.
        min_copy_time = -inf if commit.is_refreshed else now - MAX_COPY_AGE_S
        for vertex in filter(self._outputs.find_blob, commit.cut):
            if self._copy_times[vertex] < min_copy_time or self._outputs.get_durability(vertex) is Durability.VOLATILE:
                del self._copy_times[vertex]
                commit.uncopied.add(vertex)
        commit.is_refreshed = True
        self._copier.request_copies(sorted(commit.uncopied))
        return not commit.uncopied

    def remove_tasks(self, vertices: list[int]) -> None:
        """Call this once the tasks are no longer revocable. The rest of their commits get a new cut."""
        commits = dict.fromkeys(filter(None, [self.by_vertex.pop(vertex, None) for vertex in vertices]))
        self._copier.cancel_copies(vertices)
        self._unmergeable.difference_update(vertices)
        for vertex in vertices:
            self._copy_times.pop(vertex, None)
            self._unchecked += self._dependents.pop(vertex, ())
        for commit in commits:
            remaining, commit.attempts = [each for each in commit.attempts if each.vertex in self.by_vertex], []
            if remaining:
                self.add_commit(remaining, commit.is_forced)

    def force_commit(self, vertex: int) -> list[int]:
        """Return the blockers of the task's commit, unless an earlier call has."""
        commit = self.by_vertex[vertex]
        was_forced, commit.is_forced = commit.is_forced, True
        return [] if was_forced else commit.blockers

    def collect_awaited_cuts(self, roots: Iterable[int]) -> set[int]:
        """Return the uncopied outputs for which the commits of roots wait."""
        commits = self._collect_ancestry(filter(self.by_vertex.__contains__, roots), {})
        return {vertex for commit in commits for vertex in commit.uncopied}

    def may_avoid_copy(self, vertex: int) -> bool:
        return not (self._is_always_copied(vertex) or vertex in self._unmergeable)

    def avoid_copies(self, vertices: Iterable[int]) -> None:
        """Take outputs out of their cuts where possible, by merging their commits with those of all their consumers."""
        merged: dict[Commit, set[Commit]] = {}  # The sets are disjoint, and closed under blockers.
        for vertex in filter(self.may_avoid_copy, vertices):
            if commits := self._collect_ancestry(self._tasks.get_consumers(vertex), merged):
                if sum(commit.entry_share for commit in commits) > MAX_MERGED_ENTRIES:
                    self._unmergeable.add(vertex)
                else:
                    merged |= dict.fromkeys(commits, commits)
        for commits in {id(each): each for each in merged.values()}.values():
            attempts = [attempt for commit in commits for attempt in commit.attempts]
            domains: dict[str, str] = {}
            if all(add_domains(domains, attempt) for attempt in attempts):
                for commit in commits:
                    commit.attempts = []
                attempts.sort(key=lambda each: (self._segments.get_level(each.vertex), each.vertex))
                self.add_commit(attempts, is_forced=True)
            else:
                self._unmergeable.update(vertex for commit in commits for vertex in commit.cut)

    def _collect_ancestry(self, vertices: Iterable[int], merged: dict[Commit, set[Commit]]) -> set[Commit]:
        """Return the commits of the tasks and of their revocable ancestors, or nothing if one is in no commit."""
        commits: set[Commit] = set()
        queue = list(vertices)
        for vertex in queue:
            if (commit := self.by_vertex.get(vertex)) is None:
                return set()
            if commit not in commits:
                commits |= merged.get(commit, {commit})
                queue += () if commit in merged else filter(self._revocable.__contains__, commit.blockers)
        return commits
