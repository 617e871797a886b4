"""A directory of backups: blobs by digest, and one numbered index for each backup. Every method blocks."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from hashlib import file_digest, sha256
from pathlib import Path

from msgspec import Struct
from msgspec.structs import astuple

from forerun.atomic import open_atomically, sync_paths
from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.job.format.manifest import MANIFEST_FORMAT
from forerun.locks import hold_lock_file
from forerun.sink.formats import SEGMENT_FORMAT, decode_published_list
from forerun.sink.protocol import JobImage, LogEntry, Segment
from forerun.sink.records import JobRecord
from forerun.sink.retained import RetainedBlobs

_CHECKSUM_BYTES = 32
_STAGING_PREFIX = ".unflushed-"


class DamagedBackupError(InvalidInputError):
    """A file of a backup is missing, unreadable or altered."""


class SavedJob(Struct, frozen=True):
    image: JobImage
    segments: list[list[Segment]]  # By partition.


Index = list[tuple[JobRecord, bytes]]  # Each job, and the digest of its SavedJob.

SAVED_JOB_FORMAT = StoredFormat("backup-job", 1, SavedJob)
_INDEX_FORMAT = StoredFormat("backup-index", 1, Index)


class BackupDirectory:
    def __init__(self, root: Path) -> None:
        self.root = root
        self._checked_digests: set[bytes] = set()  # A backup checks every blob that its index will refer to.

    @contextmanager
    def lock_for_writing(self) -> Iterator[None]:
        """Create the directory if necessary. Refuses one that holds anything else, or that another backup writes."""
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (self.root / "indexes").is_dir() and set(os.listdir(self.root)) - {"lost+found"}:
            raise InvalidInputError(f"{self.root} is neither empty nor a backup directory")
        for name in ("indexes", "blobs"):
            (self.root / name).mkdir(mode=0o700, exist_ok=True)
        with hold_lock_file(self.root / "lock", f"another backup is writing to {self.root}"):
            for prefix in range(256):
                self.get_path(bytes([prefix])).parent.mkdir(exist_ok=True)
            for path in [*self.root.glob("blobs/*/.partial-*"), *self.root.glob("indexes/.forerun-*.partial")]:
                path.unlink()  # Left by a backup that was killed.
            staged_paths = self.root.glob(f"blobs/*/{_STAGING_PREFIX}*")  # That backup's finished downloads.
            self.install_blobs({path: bytes.fromhex(path.name.removeprefix(_STAGING_PREFIX)) for path in staged_paths})
            yield

    def list_numbers(self) -> list[int]:
        return sorted(int(path.name) for path in self.root.glob("indexes/*") if path.name.isdecimal())

    def read_index(self, number: int) -> Index:
        path = self.root / "indexes" / str(number)
        try:
            data = path.read_bytes()
        except OSError as error:
            raise DamagedBackupError(f"cannot read {path}: {error.strerror}") from error
        if sha256(data[_CHECKSUM_BYTES:]).digest() != data[:_CHECKSUM_BYTES]:
            raise DamagedBackupError(f"{path} does not match its checksum")
        return _INDEX_FORMAT.decode(data[_CHECKSUM_BYTES:])

    def write_index(self, number: int, index: Index) -> None:
        # The blobs must precede the index, including those that a killed backup of an earlier release left unflushed.
        paths = list(filter(Path.is_file, map(self.get_path, self._checked_digests)))
        sync_paths({*paths, *(path.parent for path in paths), self.root / "blobs", self.root})
        data = _INDEX_FORMAT.encode(index)
        with open_atomically(self.root / "indexes" / str(number)) as file:
            file.write(sha256(data).digest() + data)

    def get_path(self, digest: bytes) -> Path:
        return self.root / "blobs" / digest[:1].hex() / digest.hex()

    def get_staging_path(self, digest: bytes) -> Path:
        return self.get_path(digest).with_name(f"{_STAGING_PREFIX}{digest.hex()}")

    def install_blobs(self, digests: Mapping[Path, bytes]) -> None:
        """Flush staged blobs, and then name them. After a failed flush, only the page cache may have their content."""
        try:
            sync_paths(digests)
        except OSError:
            for path in digests:
                path.unlink(missing_ok=True)
            raise
        for path, digest in digests.items():
            path.replace(self.get_path(digest))

    def is_blob_intact(self, digest: bytes) -> bool:
        self._checked_digests.add(digest)
        try:
            with open(self.get_path(digest), "rb") as file:
                return file_digest(file, sha256).digest() == digest
        except OSError:
            return False

    def check_blob(self, digest: bytes) -> Path:
        """Return the path of an intact blob."""
        if not self.is_blob_intact(digest):
            raise DamagedBackupError(f"{self.get_path(digest)} is missing or damaged")
        return self.get_path(digest)

    def write_blob(self, data: bytes) -> bytes:
        if not self.is_blob_intact(digest := sha256(data).digest()):
            self.get_staging_path(digest).write_bytes(data)
            self.install_blobs({self.get_staging_path(digest): digest})
        return digest

    def list_indirect_digests(self, job: JobRecord, entries: list[LogEntry]) -> set[bytes]:
        """Return the digests in the job's manifest, and the published ones. Their lists must be present."""
        manifest = MANIFEST_FORMAT.decode(self._read_blob(job.manifest_digest))
        digests = set(manifest.list_blob_digests())
        for entry in entries:
            if entry.published_list_digest:
                digests.update(decode_published_list(self._read_blob(entry.published_list_digest), job).published)
        return digests

    def load_retained_blobs(self, job: JobRecord, logs: list[list[LogEntry]]) -> RetainedBlobs:
        retained = RetainedBlobs()
        for partition, log in enumerate(logs if job.state != "succeeded" else ()):
            for digest in filter(None, (entry.published_list_digest for entry in log)):
                retained.apply_list(partition, decode_published_list(self._read_blob(digest), job))
        return retained

    def load_logs(self, digest: bytes) -> tuple[SavedJob, list[list[LogEntry]]]:
        """Return a job and the log of each partition. Raises DamagedBackupError."""
        saved = SAVED_JOB_FORMAT.decode(self._read_blob(digest))
        return saved, [
            [entry for segment in segments for entry in SEGMENT_FORMAT.decode(self._read_blob(segment.digest))]
            for segments in saved.segments
        ]

    def load_job(self, digest: bytes) -> tuple[SavedJob, dict[bytes, Path]]:
        """Return a job and every blob that it refers to, after hashing each. Raises DamagedBackupError."""
        saved, logs = self.load_logs(digest)
        job = saved.image.assignment.job
        digests = {segment.digest for segments in saved.segments for segment in segments}
        entries = [entry for log in logs for entry in log]
        digests |= list_direct_digests(job, entries) | self.list_indirect_digests(job, entries)
        retained = self.load_retained_blobs(job, logs)
        digests.update(
            each for each in retained.partitions if not retained.is_optional(each) or self.get_path(each).exists()
        )
        return saved, {each: self.check_blob(each) for each in digests}

    def _read_blob(self, digest: bytes) -> bytes:
        return self.check_blob(digest).read_bytes()


def list_direct_digests(job: JobRecord, entries: list[LogEntry]) -> set[bytes]:
    digests = (digest for entry in entries for digest in astuple(entry))
    return {job.manifest_digest, *filter(None, digests)}


def identify_job(job: JobRecord) -> tuple[str, float]:
    """Return what identifies a job across clusters. Its key does not, because a restored job gets a new one."""
    return job.id, job.submitted_at
