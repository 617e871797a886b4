"""Stores the stdout and stderr of committed commands apart from their batch, so that only `logs` has to read them.

A job that reuses a command refers to the same blob.
"""

import zlib
from hashlib import sha256

from msgspec import msgpack
from msgspec.structs import replace

from forerun.formats import StoredFormat
from forerun.sink.records import CommandRecord, Commands

_LOGS_FORMAT = StoredFormat("command-logs", 1, bytes)  # A zlib-compressed list of (stdout, stderr).


def has_inline_logs(record: CommandRecord) -> bool:
    return bool(record.stdout or record.stderr)


def split_logs(commands: Commands) -> tuple[Commands, bytes]:
    """Return commands with references in place of their inline logs, and the blob that those refer to."""
    records = {task: record for task, record in commands.items() if has_inline_logs(record)}
    streams = msgpack.encode([(record.stdout, record.stderr) for record in records.values()])
    digest = sha256(blob := _LOGS_FORMAT.encode(zlib.compress(streams, zlib.Z_BEST_SPEED))).digest()
    references = {
        task: replace(record, stdout=b"", stderr=b"", logs_digest=digest, logs_index=index)
        for index, (task, record) in enumerate(records.items())
    }
    return commands | references, blob


def join_logs(record: CommandRecord, blob: bytes) -> CommandRecord:
    """Return record with its logs inline. blob has the digest record.logs_digest."""
    streams = msgpack.decode(zlib.decompress(_LOGS_FORMAT.decode(blob)), type=list[tuple[bytes, bytes]])
    stdout, stderr = streams[record.logs_index]
    return replace(record, stdout=stdout, stderr=stderr, logs_digest=b"", logs_index=0)
