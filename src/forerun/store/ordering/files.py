"""The files in which a store keeps its records and its promised generation. Every function blocks.

A file is a sequence of frames: a marker that is random for each file, the payload's length, the SHA-256 of marker
and payload, and the payload. The record file holds a snapshot, one frame for each later flush, and reserved space.
"""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO

from forerun.formats import StoredFormat
from forerun.spare_files import replace_file
from forerun.store.disk.damage import raise_unless_damage
from forerun.store.ordering.position import Head, LegacyLog
from forerun.store.ordering.table import Changes, DamagedRecordsError, Snapshot, apply_changes, verify_head
from forerun.store.set_aside import set_copy_aside

SNAPSHOT_FORMAT = StoredFormat("record-snapshot", 4, Snapshot, oldest_version=1)
_CHANGES_FORMAT = StoredFormat("record-changes", 4, tuple[Head, Changes, dict[str, int]], oldest_version=1)
_PROMISE_FORMAT = StoredFormat("promised-generation", 1, int)

_MARKER_BYTES = 8
_FRAME_HEADER = struct.Struct(f"<{_MARKER_BYTES}sQ32s")
# These two are part of the format: a file that is shorter than they imply counts as truncated.
_MIN_COMPACTION_BYTES = 8 << 20
_RESERVED_BYTES = 4 << 20  # Beyond the size at which the file is compacted, so that a full disk can record deletions.
_COMPACTION_RETRY_BYTES = 1 << 20


@dataclass(frozen=True)
class StoredCopy:
    """What a store finds on its disk."""

    snapshot: Snapshot | None = None  # The intact part, which is like an older copy.
    damage: str = ""
    may_be_torn: bool = False  # Only the last frame is damaged, which a power loss during a flush explains.
    peer_revisions: dict[str, int] = field(default_factory=dict)  # The last that each other store was seen to flush.
    legacy_log: LegacyLog | None = None

    @property
    def head(self) -> Head | None:
        return self.snapshot.head if self.snapshot else None

    @property
    def is_damaged(self) -> bool:
        """Whether flushed records may follow head, and cannot be read."""
        return bool(self.damage) and not self.may_be_torn


class RecordFile:
    def __init__(self, data_dir: Path) -> None:
        self.path = data_dir / "records"
        self._flushed_head: Head | None = None
        self._marker = b""
        self._inode = 0
        self._length = 0
        self._compaction_length = 0
        self._content_hash = sha256()

    @property
    def written_bytes(self) -> int:
        return self._length

    @property
    def is_compaction_due(self) -> bool:
        return self._length > self._compaction_length

    def is_current(self, head: Head | None) -> bool:
        """Return whether this object has written the file, and head, as loaded from it, includes the last flush."""
        flushed = self._flushed_head
        if head is None or flushed is None:
            return False
        return head.generation_id == flushed.generation_id and head.position.revision >= flushed.position.revision

    def load_copy(self) -> StoredCopy:
        try:
            data = self.path.read_bytes()
        except FileNotFoundError:
            return StoredCopy()
        except OSError as error:
            raise_unless_damage(error)
            return StoredCopy(None, f"cannot read {self.path}: {error.strerror}")
        snapshot, end_offset, allocated_bytes = None, 0, 0
        peer_revisions: dict[str, int] = {}
        for payload in _parse_frames(data):
            end_offset += _FRAME_HEADER.size + len(payload)
            if snapshot is None:
                snapshot = SNAPSHOT_FORMAT.decode(payload)
                allocated_bytes = _compute_compaction_length(end_offset) + _RESERVED_BYTES
            else:
                head, changes, peer_revisions = _CHANGES_FORMAT.decode(payload)
                apply_changes(snapshot.tables, changes)
                snapshot = Snapshot(head, snapshot.tables)
        damage = f"{self.path} has an invalid frame at offset {end_offset}"
        if snapshot is None:
            return StoredCopy(None, damage)
        try:
            snapshot.verify_records()
        except DamagedRecordsError as error:
            return StoredCopy(None, f"{self.path}: {error}")
        if len(data) < allocated_bytes:
            return StoredCopy(snapshot, f"{self.path} was truncated to {len(data)} bytes")
        if data.count(0, end_offset) == len(data) - end_offset:
            return StoredCopy(snapshot, peer_revisions=peer_revisions)
        may_be_torn = data.find(data[:_MARKER_BYTES], end_offset + 1) < 0
        return StoredCopy(snapshot, damage, may_be_torn, peer_revisions)

    def write_snapshot(self, snapshot: Snapshot) -> None:
        """Verify snapshot, and then replace the file with it. After an error, the previous file remains.

        The file is first set aside unless snapshot contains its changes, whichever disk is mounted by now.
        """
        self._compaction_length = self._length + _COMPACTION_RETRY_BYTES
        marker = os.urandom(_MARKER_BYTES)
        frame = _build_frame(marker, SNAPSHOT_FORMAT.encode(snapshot))
        snapshot.verify_records()
        self._preserve_file(snapshot.head)
        compaction_length = _compute_compaction_length(len(frame))
        replace_file(self.path, frame, compaction_length + _RESERVED_BYTES)
        self._marker, self._inode, self._content_hash = marker, self.path.stat().st_ino, sha256(frame)
        self._length, self._compaction_length = len(frame), compaction_length
        self._flushed_head = snapshot.head

    def append_changes(self, head: Head, changes: Changes, peer_revisions: dict[str, int]) -> None:
        """Flush the changes since the last write. After an error, only write_snapshot may follow."""
        verify_head(head)
        frame = _build_frame(self._marker, _CHANGES_FORMAT.encode((head, changes, peer_revisions)))
        with open(self.path, "r+b") as file:
            status = os.fstat(file.fileno())
            if status.st_ino != self._inode or status.st_size < self._length or not self._has_marker(file):
                raise OSError(f"{self.path} was replaced or truncated")
            file.seek(self._length)
            file.write(frame)
            file.flush()
            os.fdatasync(file)
        self._length += len(frame)
        self._content_hash.update(frame)
        self._flushed_head = head

    def verify_content(self) -> None:
        """Raise OSError unless the disk returns what was written."""
        with open(self.path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            if sha256(file.read(self._length)).digest() != self._content_hash.digest():
                raise OSError(f"{self.path} differs from what was written")

    def _has_marker(self, file: BinaryIO) -> bool:
        return os.pread(file.fileno(), _MARKER_BYTES, 0) == self._marker

    def _preserve_file(self, successor: Head) -> None:
        is_own_file = False
        with suppress(OSError), open(self.path, "rb") as file:
            is_own_file = self._has_marker(file)
        head = self._flushed_head
        if not is_own_file:
            copy = self.load_copy()
            head = copy.head
            if head and head.is_used and head.sink_id != successor.sink_id:
                raise OSError(f"{self.path} belongs to another cluster")
            if copy.is_damaged:  # Its unreadable part cannot be compared.
                with suppress(OSError):
                    (damaged_path := self.path.with_suffix(".damaged")).unlink(missing_ok=True)
                    os.link(self.path, damaged_path)
        if head and not successor.contains_changes(head):
            set_copy_aside(self.path.parent, head.position, lambda target: os.link(self.path, RecordFile(target).path))


def read_promise(data_dir: Path) -> int:
    """Return the promised generation, or 0 if its file is missing or damaged, as it would be on an empty disk."""
    try:
        for payload in _parse_frames((data_dir / "generation").read_bytes()):
            return _PROMISE_FORMAT.decode(payload)
    except OSError as error:
        raise_unless_damage(error)
    return 0


def write_promise(data_dir: Path, generation: int) -> None:
    replace_file(data_dir / "generation", _build_frame(os.urandom(_MARKER_BYTES), _PROMISE_FORMAT.encode(generation)))


def _compute_compaction_length(snapshot_bytes: int) -> int:
    return snapshot_bytes + max(snapshot_bytes, _MIN_COMPACTION_BYTES)


def _build_frame(marker: bytes, payload: bytes) -> bytes:
    return _FRAME_HEADER.pack(marker, len(payload), sha256(marker + payload).digest()) + payload


def _parse_frames(data: bytes) -> Iterator[bytes]:
    """Yield the payloads before the first invalid frame."""
    offset = 0
    while offset + _FRAME_HEADER.size <= len(data):
        marker, length, digest = _FRAME_HEADER.unpack_from(data, offset)
        offset += _FRAME_HEADER.size + length
        payload = data[offset - length : offset]
        if not data.startswith(marker) or offset > len(data) or sha256(marker + payload).digest() != digest:
            return
        yield payload
