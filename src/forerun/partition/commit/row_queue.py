"""The verified attempts whose rows wait for a log entry."""

from collections.abc import Callable
from typing import Any

from forerun.partition.commit.rows import MAX_BATCH_TASKS, count_fitting_rows
from forerun.partition.edges.exports import Exports
from forerun.partition.state.attempts import Attempt, AttemptTable


class RowQueue:
    def __init__(self, attempts: AttemptTable, exports: Exports) -> None:
        self.committing: list[Attempt | int] = []  # An int is the vertex of a reused result that has no attempt yet.
        self.vertex_count = 0  # The ints in committing.
        self.has_exports = False  # Some attempt that was added since committing was last empty is exported.
        self.unlogged: list[Attempt] = []  # Revocable when they were added.
        self._revocable = attempts.verified
        self._exports = exports
        self._continued: set[Attempt] = set()  # Those of committing that must share an entry with the next one.
        self._create_attempts: Callable[[list[int]], list[Attempt]] | None = None

    def set_attempt_factory(self, create_attempts: Callable[[list[int]], list[Attempt]]) -> None:
        self._create_attempts = create_attempts

    def add_irrevocable(self, attempts: list[Attempt], is_atomic: bool) -> None:
        is_exported = self._exports.is_exported
        self.committing += attempts
        self._continued.update(attempts[:-1] if is_atomic else ())
        self.has_exports = self.has_exports or any([is_exported[attempt.vertex] for attempt in attempts])  # noqa: C419

    def add_revocable(self, attempts: list[Attempt]) -> None:
        self.unlogged += [attempt for attempt in attempts if not attempt.is_logged]

    def add_reused(self, vertices: list[int]) -> None:
        self.committing += vertices
        self.vertex_count += len(vertices)

    def list_unlogged_attempts(self) -> list[Attempt]:
        return [each for each in self.committing if isinstance(each, Attempt) and not each.is_logged] + self.unlogged

    def take_committing(self) -> list[Attempt]:
        """Remove and return the prefix of committing that fits an entry."""
        end = min(MAX_BATCH_TASKS, len(self.committing))
        while self._continued and self.committing[end - 1] in self._continued:
            end += 1
        entries: list[Any] = self.committing[:end]
        if self.vertex_count and (vertices := [each for each in entries if type(each) is int]):
            assert self._create_attempts
            created = iter(self._create_attempts(vertices))
            entries = self.committing[:end] = [next(created) if type(each) is int else each for each in entries]
            self.vertex_count -= len(vertices)
        attempts = entries[: count_fitting_rows(entries, self._continued)]
        del self.committing[: len(attempts)]
        self._continued.difference_update(attempts if self._continued else ())
        self.has_exports = self.has_exports and bool(self.committing)
        return attempts

    def take_revocable(self) -> list[Attempt]:
        """Revocable rows follow every queued commit, so that the log has each row's inputs."""
        self.unlogged = [each for each in self.unlogged if self._revocable.get(each.vertex) is each]
        row_count = 0 if self.committing else count_fitting_rows(self.unlogged[:MAX_BATCH_TASKS], ())
        attempts, self.unlogged = self.unlogged[:row_count], self.unlogged[row_count:]
        return attempts
