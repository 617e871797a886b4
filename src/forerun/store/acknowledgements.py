"""The acknowledgements of this store with which a command may still commit. Performs no I/O.

A store deletes no blob that one of them covers. See maintenance/fence.py.
"""

import itertools
from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from forerun.sink.blob_protocol import BlobSet, LogPosition, get_owning_bucket, get_staging_bucket, is_result_bucket


@dataclass
class _Writes:
    """The writes for one log position. A repetition adds to them, so that retries take no memory."""

    last_sequence: int = 0
    digests: set[bytes] = field(default_factory=set)
    covers_bucket: bool = False  # digests is incomplete.


def get_scope(bucket: str) -> str:
    """Return the bucket under which the acknowledgements that cover the blobs of bucket are listed and revoked."""
    return get_owning_bucket(bucket) if is_result_bucket(bucket) else bucket


class PendingAcknowledgements:
    def __init__(self) -> None:
        self._sequences = itertools.count(1)
        self._writes: dict[str, dict[LogPosition | None, _Writes]] = {}  # By scope.
        self._revoked_sequences: dict[str, int] = {}  # Likewise.

    def add_write(self, bucket: str, blobs: BlobSet) -> int:
        """Return the sequence number of a write's acknowledgement. Call this before any of blobs is looked up."""
        sequence = next(self._sequences)
        for scope in (get_scope(bucket), *([get_staging_bucket(bucket)] if blobs.staging else ())):
            writes = self._writes.setdefault(scope, {}).setdefault(blobs.log_position, _Writes())
            writes.last_sequence = sequence
            if is_result_bucket(scope) and not blobs.upload_lists:
                writes.digests.update(blobs.inline, blobs.uploaded, blobs.published, blobs.retained)
            else:  # A submission can have millions of blobs.
                writes.covers_bucket = True
        return sequence

    def select_uncovered(self, bucket: str, digests: Set[bytes]) -> set[bytes]:
        """A revoked acknowledgement counts, because it may have committed after the caller read the logs."""
        uncovered = set(digests)
        for writes in self._writes.get(get_scope(bucket), {}).values():
            uncovered -= digests if writes.covers_bucket else writes.digests
        return uncovered

    def find_last_sequence(self, bucket: str, digests: Set[bytes] | None) -> int:
        """Return the last unrevoked sequence number that covers one of digests, or 0. None stands for every blob."""
        sequence = max(
            (
                writes.last_sequence
                for writes in self._writes.get(get_scope(bucket), {}).values()
                if digests is None or writes.covers_bucket or not writes.digests.isdisjoint(digests)
            ),
            default=0,
        )
        return sequence if sequence > self._revoked_sequences.get(get_scope(bucket), 0) else 0

    def remove_logged(self, bucket: str, log_lengths: Mapping[int, int]) -> None:
        """Forget the writes for log positions that are taken. log_lengths are durable, and by partition."""
        by_position = self._writes.get(get_scope(bucket), {})
        for position in list(by_position):
            if position is not None and position.log_index < log_lengths.get(position.partition, 0):
                del by_position[position]

    def record_revocation(self, bucket: str, sequence: int) -> None:
        scope = get_scope(bucket)
        self._revoked_sequences[scope] = max(sequence, self._revoked_sequences.get(scope, 0))

    def remove_bucket(self, bucket: str) -> None:
        """Forget the writes of a bucket that is being deleted. Those of a retained bucket go with its owner."""
        if is_result_bucket(bucket) or not self.find_last_sequence(bucket, None):
            self._writes.pop(bucket, None)
            self._revoked_sequences.pop(bucket, None)

    def clear(self) -> None:
        self._writes.clear()
        self._revoked_sequences.clear()
