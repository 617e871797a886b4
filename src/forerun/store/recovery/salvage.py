"""Reads jobs from the files of a set-aside copy, or of a stopped store, as the source of a backup."""

import shutil
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from hashlib import file_digest, sha256
from pathlib import Path

from forerun.blobs.client import SmallBlobSaver
from forerun.blobs.files import PartialFile
from forerun.concurrency import run_for_each
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.s3.errors import ObjectNotFoundError
from forerun.sink.blob_protocol import get_parent_bucket, get_result_bucket, get_retained_bucket, get_staging_bucket
from forerun.sink.objects.chunks import read_chunks
from forerun.sink.objects.names import parse_name
from forerun.sink.pool import OUTAGE_TIMEOUT_S
from forerun.sink.protocol import JobImage, LogEntry
from forerun.sink.records import JobRecord
from forerun.store.disk.layout import ROOT_BUCKET, Layout
from forerun.store.disk.packs import parse_entries
from forerun.store.metadata import JobReader
from forerun.store.objects.bucket import Bucket
from forerun.store.objects.references import ObjectFollower
from forerun.store.ordering.files import RecordFile
from forerun.store.ordering.table import RecordReader

_MAX_LOG_ENTRIES = 1 << 62
_CONCURRENT_OBJECTS = 16


class _BlobFiles:
    """Finds one job's blobs without the index, which a set-aside copy lacks."""

    def __init__(self, directories: Sequence[Path], bucket: Bucket | None) -> None:
        self._bucket = bucket
        self._object_names: dict[bytes, str] = {}
        self._layouts = [Layout(directory / "blobs") for directory in directories]
        self._buckets: list[str] = []
        self._extents: dict[bytes, tuple[Path, int, int]] = {}  # Of packed blobs: the pack, offset and size.

    def select_job(self, job: JobRecord) -> None:
        self._buckets = [bucket := get_result_bucket(job), get_parent_bucket(bucket), ROOT_BUCKET]
        self._buckets += [get_retained_bucket(bucket), get_staging_bucket(bucket)]
        self._extents.clear()
        for path in (path for directory in self._list_directories() for path in directory.glob("*.pack")):
            with suppress(OSError):
                for digest, offset, size in parse_entries(path.read_bytes()):
                    self._extents[digest] = path, offset, size

    def select_objects(self, names: Iterable[str]) -> None:
        self._object_names = {parse_name(name).digest: name for name in names}

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]:
        return [blob if isinstance(blob, bytes) else blob.read_bytes() for blob in map(self._find_blob, digests)]

    async def read_small_blobs(self, digests: Sequence[bytes], save: SmallBlobSaver) -> None:
        for digest in digests:
            if (content := self._read_packed_blob(digest)) is not None:
                await save({digest: content})

    async def download_blobs(self, digests: Mapping[Path, bytes]) -> None:
        """Copy every intact blob. A BlobUnavailableError lists the others."""
        errors = {}
        for path, digest in digests.items():
            try:
                if isinstance(blob := self._find_blob(digest), bytes):
                    path.write_bytes(blob)
                else:
                    shutil.copyfile(blob, path)
            except InvalidInputError as error:
                errors[digest] = str(error)

        async def download_object(path: Path) -> None:
            if problem := await self._download_object(self._object_names[digests[path]], path):
                errors[digests[path]] = problem

        paths = [path for path, digest in digests.items() if digest in errors and digest in self._object_names]
        errors = {digest: error for digest, error in errors.items() if digest not in self._object_names}
        await run_for_each(download_object, paths, _CONCURRENT_OBJECTS)
        if errors:
            raise BlobUnavailableError(min(errors.values()), digests=errors)

    def hold_freed_blobs(self, job: JobRecord) -> AbstractContextManager[None]:
        return nullcontext()  # Nothing deletes from this copy.

    async def _download_object(self, name: str, path: Path) -> str:
        """Return why path was not written, or an empty string."""
        if self._bucket is None:
            return f"the object {name} is in the cluster's bucket; add --cluster"
        (_, digest, size), sign_reads = parse_name(name), partial(self._bucket.sign_reads, name)
        with PartialFile(path.parent) as file:
            try:
                await read_chunks(await sign_reads(), size, file.append_chunk, OUTAGE_TIMEOUT_S, sign_reads)
            except ObjectNotFoundError as error:
                return str(error)
            if file.get_digest() != digest:
                return f"the object {name} was read with other bytes"
            file.path.replace(path)
        return ""

    def _list_directories(self) -> Iterator[Path]:
        return (layout.get_directory(bucket) for layout in self._layouts for bucket in self._buckets)

    def _read_packed_blob(self, digest: bytes) -> bytes | None:
        with suppress(KeyError, OSError):
            path, offset, size = self._extents[digest]
            with open(path, "rb") as file:
                file.seek(offset)
                if sha256(content := file.read(size)).digest() == digest:
                    return content
        return None

    def _find_blob(self, digest: bytes) -> bytes | Path:
        """Return the content of a packed blob, or the path of another, after checking it."""
        if (content := self._read_packed_blob(digest)) is not None:
            return content
        for directory in self._list_directories():
            with suppress(OSError), open(directory / digest.hex(), "rb") as file:
                if file_digest(file, sha256).digest() == digest:
                    return directory / digest.hex()
        raise InvalidInputError(
            f"blob {digest.hex()} is missing or damaged; add another store's copy with --blobs-from"
        )


class SalvagedSink:
    """Implements BackupSource. Its methods block, and change no file of the copy."""

    def __init__(
        self, directory: Path, job_ids: Collection[str], blob_directories: Sequence[Path], bucket: Bucket | None = None
    ) -> None:
        copy = RecordFile(directory).load_copy()
        if copy.snapshot is None:
            raise InvalidInputError(copy.damage or f"{directory} holds no file named records")
        for each in blob_directories:
            if not (each / "blobs").is_dir():
                raise InvalidInputError(f"{each} holds no directory named blobs")
        self.damage = copy.damage
        self.blobs = _BlobFiles([directory, *blob_directories], bucket)
        self._job_ids = set(job_ids)
        self._records = RecordReader(copy.snapshot.tables, {})
        self._reader = JobReader(self._read_records, self.blobs.read_blobs)

    async def list_jobs(self, deleted: bool = False) -> list[JobRecord]:
        if deleted:
            return await self._reader.list_tombstones()
        jobs = await self._reader.list_jobs()
        if unknown := self._job_ids - {job.id for job in jobs}:
            raise InvalidInputError(f"the copy has no job with the id {min(unknown)!r}")
        return [job for job in jobs if job.id in self._job_ids or not self._job_ids]

    async def count_results(self, job: JobRecord) -> int:
        return sum(summary.committed_count for summary in (await self._reader.get_job_image(job.id)).summaries)

    async def get_job_image(self, job_id: str, has_pin_sets: bool = True) -> JobImage:
        return await self._reader.get_job_image(job_id, has_pin_sets)

    async def read_log_entries(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]:
        self.blobs.select_job(job)
        follower = ObjectFollower(job.key, self._reader.read_logs, self.blobs.read_blobs)
        await follower.read_changes(job)
        self.blobs.select_objects(follower.added_names)
        return (await self._reader.read_log_page(job, start_indices, _MAX_LOG_ENTRIES))[0]

    async def _read_records(self) -> RecordReader:
        return self._records
