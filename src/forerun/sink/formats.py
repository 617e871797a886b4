"""The formats of the blobs that logs refer to. docs/sink.md describes them."""

from collections.abc import Container
from typing import Any

from msgspec import Raw, Struct, field, msgpack
from msgspec.structs import asdict, replace

from forerun.formats import StoredFormat
from forerun.job.format.manifest import MANIFEST_FORMAT, JobManifest
from forerun.outputs import Output
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommandRecord, CommitBatch, JobRecord


class _EncodedBatch(CommitBatch):
    outputs: list[Raw] = field(default_factory=list)  # type: ignore[assignment]
    commands: dict[int, Raw] = field(default_factory=dict)  # type: ignore[assignment]
    verified: "_EncodedBatch | None" = None


class PublishedList(Struct):
    """The blobs that one log entry has the stores keep. Version 1 is only the list of the published ones."""

    published: list[bytes]
    retained: list[bytes]
    freed: list[bytes] = []  # The partition no longer retains these, even if retained has them. Version 2 has none.
    # Written only by 2a12099, whose stores could evict the other retained blobs. None means all of retained.
    pinned: list[bytes] | None = None
    # The objects that hold some of published and retained, which the stores then lack. From version 5 on.
    objects: list[str] = []
    job_key: int = 0  # Of the writer, if it or its submission has objects.

    def list_objects(self, job_key: int) -> list[str]:
        """A restored job has another key, and its submission names the objects of its earlier entries."""
        return self.objects if job_key == self.job_key else []


BATCH_FORMAT = StoredFormat("commit-batch", 8, CommitBatch, oldest_version=1)
_ANY_PUBLISHED_LIST: Any = PublishedList | list[bytes]
PUBLISHED_LIST_FORMAT = StoredFormat[PublishedList | list[bytes]]("published-list", 5, _ANY_PUBLISHED_LIST, 1)
SEGMENT_FORMAT = StoredFormat("log-segment", 2, list[LogEntry], oldest_version=1)

_ENCODED_BATCH_FORMAT = BATCH_FORMAT.change_type(_EncodedBatch)
_decode_output = msgpack.Decoder(Output | None).decode
_decode_command = msgpack.Decoder(CommandRecord).decode


def decode_published_list(data: bytes, job: JobRecord) -> PublishedList:
    """Return the blobs that job still refers to. One that has succeeded no longer needs its retained ones."""
    value = [] if job.has_expired_files else PUBLISHED_LIST_FORMAT.decode(data)
    if isinstance(value, list):
        return PublishedList(value, [])
    return replace(value, retained=[], freed=[], pinned=None) if job.state == "succeeded" else value


def decode_kept_manifest(data: bytes, job: JobRecord) -> JobManifest:
    """Return a manifest with the blobs that job still refers to."""
    manifest = MANIFEST_FORMAT.decode(data)
    return replace(manifest, file_digests=[]) if job.has_expired_files else manifest


def decode_batch_in_part(data: bytes, tasks: Container[int]) -> CommitBatch:
    """Return a batch that has the outputs and commands only of tasks. Those take most of the time to decode."""
    return _decode_rows(_ENCODED_BATCH_FORMAT.decode(data), tasks)


def _decode_rows(batch: _EncodedBatch, tasks: Container[int]) -> CommitBatch:
    rows = zip(batch.tasks, batch.outputs, strict=True)
    fields: dict[str, Any] = {
        "outputs": [_decode_output(output) if task in tasks else None for task, output in rows],
        "commands": {task: _decode_command(record) for task, record in batch.commands.items() if task in tasks},
        "tool_sets": {data: [task for task in users if task in tasks] for data, users in batch.tool_sets.items()},
        "verified": batch.verified and _decode_rows(batch.verified, tasks),
    }
    return CommitBatch(**asdict(batch) | fields)
