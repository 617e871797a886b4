"""Lets a reader find the entry of one task without reading the batches of the others.

Some entries of a log refer to an *index*. It lists, for that entry and for some that precede it directly, the tasks
that each commits or fails. A reader scans the entries that no index covers: the last few of each epoch, and all those
of an earlier release.
"""

import struct

from forerun.formats import StoredFormat
from forerun.sink.records import CommitBatch

INDEX_FORMAT = StoredFormat("log-index", 1, list[bytes])  # For each entry, little-endian 32-bit task indices.
MAX_UNINDEXED_ENTRIES = 64
MAX_UNINDEXED_TASKS = 4096


class LogIndexer:
    """Sees every entry that one owner appends, in order."""

    def __init__(self) -> None:
        self._entries: list[bytes] = []
        self._task_count = 0

    def add_batch(self, batch: CommitBatch) -> bytes:
        """Return the index to append with batch, or nothing if none is due."""
        tasks = batch.tasks + [failure.task for failure in batch.failures]
        self._entries.append(struct.pack(f"<{len(tasks)}i", *tasks))
        self._task_count += len(tasks)
        if len(self._entries) < MAX_UNINDEXED_ENTRIES and self._task_count < MAX_UNINDEXED_TASKS:
            return b""
        entries, self._entries, self._task_count = self._entries, [], 0
        return INDEX_FORMAT.encode(entries)
