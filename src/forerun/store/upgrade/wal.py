"""Makes etcd apply the whole write-ahead log (WAL) in a copy of a legacy directory.

etcd's --force-new-cluster discards the entries after the commit index on disk, which trails the acknowledged writes.

A segment is a sequence of frames: an 8-byte length, a record, and padding to 8 bytes. The fields used here:

    Record     1 type, 2 CRC-32C of all data so far, 3 data      Entry     2 term, 3 index
    HardState  1 term, 3 commit index                            Snapshot  1 index, 2 term
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from forerun.errors import InvalidInputError
from forerun.store.upgrade.protobuf import decode_fields, encode_fields

_ENTRY, _HARD_STATE, _CRC, _SNAPSHOT = range(2, 6)


class _Record(NamedTuple):
    type: int
    crc: int
    data: bytes
    end_offset: int


def commit_all_entries(directory: Path) -> int:
    """Set the commit index to the last intact entry, and return that entry's term. Blocks."""
    segments = sorted(directory.glob("member/wal/*.wal"))
    last_entry = snapshot = (0, 0)  # Term and index.
    current_term, record = 0, None
    for segment in segments:
        record = None
        for record in _read_records(segment):
            fields = dict(decode_fields(record.data))
            if record.type == _ENTRY:  # It replaces any earlier entries from its index on.
                last_entry = fields[2], fields[3]
            elif record.type == _SNAPSHOT:
                snapshot = max(snapshot, (fields.get(2, 0), fields.get(1, 0)))
            elif record.type == _HARD_STATE:
                current_term = fields.get(1, 0)
    if record is None:
        raise InvalidInputError("the last segment of etcd's WAL is missing or has no intact record")
    term, index = max(last_entry, snapshot)
    state = encode_fields({1: max(term, current_term), 3: index})
    data = encode_fields({1: _HARD_STATE, 2: google_crc32c.extend(record.crc, state), 3: state})
    padding = -len(data) % 8
    with open(segments[-1], "ab") as file:
        file.truncate(record.end_offset)
        file.write(len(data).to_bytes(7, "little") + bytes([padding and 0x80 | padding]) + data + bytes(padding))
    return term


def _read_records(segment: Path) -> Iterator[_Record]:
    """Yield the records before the first torn one."""
    content, offset, crc = segment.read_bytes(), 0, 0
    while length := int.from_bytes(content[offset : offset + 7], "little"):
        try:
            fields = dict(decode_fields(content[offset + 8 : offset + 8 + length]))
            offset += 8 + length + -length % 8
            record = _Record(fields[1], fields.get(2, 0), fields.get(3, b""), offset)
            crc = record.crc if record.type == _CRC else google_crc32c.extend(crc, record.data)
        except (ValueError, KeyError, TypeError):
            return
        if crc != record.crc or offset > len(content):
            return
        yield record
