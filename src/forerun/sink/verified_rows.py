"""Finds the revocable rows of a log that still apply. They are no results: a later entry can supersede them."""

from collections.abc import Sequence
from typing import TypeVar

from msgspec.structs import replace

from forerun.lineage.tags import make_attempt_id
from forerun.outputs import DIGEST_BYTES
from forerun.sink.records import CommitBatch

T = TypeVar("T")


class VerifiedRowFilter:
    """Must see the entries of one partition's log from the last to the first."""

    def __init__(self) -> None:
        self._later_tasks: set[int] = set()
        self._superseded_ids: set[int] = set()

    def filter_rows(self, batch: CommitBatch) -> CommitBatch | None:
        """Return batch.verified without the rows that a later entry commits or supersedes, or None if none is left."""
        self._later_tasks.update(batch.tasks)
        self._superseded_ids.update(batch.superseded)
        if (verified := batch.verified) is None:
            return None
        rows = [
            row
            for row, (task, number) in enumerate(zip(verified.tasks, verified.attempts, strict=True))
            if task not in self._later_tasks and make_attempt_id(task, number) not in self._superseded_ids
        ]
        self._later_tasks.update(verified.tasks)
        return select_rows(verified, rows) if rows else None


def collect_verified_rows(batches: Sequence[CommitBatch]) -> list[CommitBatch]:
    """Return the revocable rows that apply at the end of one partition's log, inputs before consumers."""
    if not any(batch.verified for batch in batches):
        return []
    return list(filter(None, map(VerifiedRowFilter().filter_rows, reversed(batches))))[::-1]


def select_rows(batch: CommitBatch, rows: list[int]) -> CommitBatch:
    tasks = {batch.tasks[row] for row in rows}

    def select_column(column: list[T]) -> list[T]:
        return [column[row] for row in rows]

    def select_digests(digests: bytes) -> bytes:
        return b"".join(digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES] for row in rows)

    def select_keys(values: dict[int, T]) -> dict[int, T]:
        return {task: value for task, value in values.items() if task in tasks}

    def select_members(groups: dict[T, list[int]]) -> dict[T, list[int]]:
        return {key: members for key, group in groups.items() if (members := list(filter(tasks.__contains__, group)))}

    return replace(
        batch,
        tasks=select_column(batch.tasks),
        attempts=select_column(batch.attempts),
        digests=select_digests(batch.digests),
        input_digests=select_digests(batch.input_digests),
        workers=select_column(batch.workers),
        auditors=select_column(batch.auditors),
        outputs=select_column(batch.outputs),
        commands=select_keys(batch.commands),
        original_attempts=select_keys(batch.original_attempts),
        omitted_inputs=select_keys(batch.omitted_inputs),
        reused_from=select_members(batch.reused_from),
        tool_sets=select_members(batch.tool_sets),
    )
