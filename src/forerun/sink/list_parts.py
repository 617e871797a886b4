"""The two lists of a job that grow with each append: of its manifests, and of its objects (journal/many-appends.md).

The job's record names a list's *head*, which has the latest items and the digests of the earlier *parts*. A head
becomes the next part once its items outweigh those digests, so an append writes about the square root of the whole.
"""

from collections.abc import Iterable

from msgspec import Struct

from forerun.formats import StoredFormat
from forerun.job.format.manifest import APPEND_LIST_FORMAT, AppendList, JobManifest
from forerun.outputs import DIGEST_BYTES
from forerun.sink.records import JobRecord
from forerun.sink.retained import BlobLoader


class ObjectList(Struct, frozen=True):
    names: list[str]
    part_digests: list[bytes] = []


# A list without earlier parts is written in version 1.
_WHOLE_APPEND_LIST_FORMAT = StoredFormat("append-list", 1, AppendList)
_WHOLE_OBJECT_LIST_FORMAT = StoredFormat("object-list", 1, list[str])
_OBJECT_LIST_FORMAT: StoredFormat[ObjectList | list[str]]
_OBJECT_LIST_FORMAT = StoredFormat("object-list", 2, ObjectList | list[str], 1)  # type: ignore[arg-type]


def _is_head_full(item_bytes: int, part_digests: list[bytes]) -> bool:
    return item_bytes > DIGEST_BYTES * len(part_digests)


# Appends


def encode_append_list(part: AppendList) -> bytes:
    return (APPEND_LIST_FORMAT if part.part_digests else _WHOLE_APPEND_LIST_FORMAT).encode(part)


async def list_append_parts(job: JobRecord, read_blobs: BlobLoader) -> list[bytes]:
    """Reads only the head."""
    if not job.appends_digest:
        return []
    return APPEND_LIST_FORMAT.decode((await read_blobs([job.appends_digest]))[0]).part_digests


async def read_append_parts(job: JobRecord, read_blobs: BlobLoader) -> list[AppendList]:
    """Return the parts, and then the head."""
    if not job.appends_digest:
        return []
    head = APPEND_LIST_FORMAT.decode((await read_blobs([job.appends_digest]))[0])
    return [*map(APPEND_LIST_FORMAT.decode, await read_blobs(head.part_digests) if head.part_digests else ()), head]


def extend_append_list(job: JobRecord, head: AppendList, manifest_digest: bytes, manifest: JobManifest) -> bytes:
    """Return the next head. Without appends, head must have the partition_starts of the first submission."""
    if _is_head_full(DIGEST_BYTES * len(head.manifest_digests), head.part_digests):
        head = AppendList([], [], [], [*head.part_digests, job.appends_digest])
    return encode_append_list(
        AppendList(
            [*head.manifest_digests, manifest_digest],
            [*head.first_partitions, manifest.first_partition],
            head.partition_starts + manifest.partition_starts[1:],
            head.part_digests,
        )
    )


def rebuild_earlier_head(parts: list[AppendList], job: JobRecord) -> bytes:
    """Return the head that job has if parts belong to a later state of it, and b"" if they have too few appends."""
    count, start_count = job.append_count, job.partition_count + 1
    for part in parts:
        if count <= len(part.manifest_digests):
            columns = part.manifest_digests[:count], part.first_partitions[:count], part.partition_starts[:start_count]
            return encode_append_list(AppendList(*columns, part.part_digests))
        count, start_count = count - len(part.manifest_digests), start_count - len(part.partition_starts)
    return b""


# Objects


def decode_object_list(data: bytes) -> ObjectList:
    head = _OBJECT_LIST_FORMAT.decode(data)
    return head if isinstance(head, ObjectList) else ObjectList(head)


async def list_object_parts(job: JobRecord, read_blobs: BlobLoader) -> list[bytes]:
    """Reads only the head. Nothing reads the objects of a job whose files have expired, so it needs no part."""
    if job.objects is None or job.has_expired_files or not job.append_count:
        return []
    return decode_object_list((await read_blobs([job.objects.list_digest]))[0]).part_digests


def encode_object_list(names: Iterable[str], previous: tuple[bytes, bytes] | None = None) -> bytes:
    """Return the next head. previous is the digest and the content of the job's head, if it has one."""
    head = decode_object_list(previous[1]) if previous else ObjectList([])
    if previous and _is_head_full(sum(map(len, head.names)), head.part_digests):
        head = ObjectList([], [*head.part_digests, previous[0]])
    names = sorted({*head.names, *names})
    if head.part_digests:
        return _OBJECT_LIST_FORMAT.encode(ObjectList(names, head.part_digests))
    return _WHOLE_OBJECT_LIST_FORMAT.encode(names)
