"""The files of a series of backups: blobs by digest, each job's packs, and one numbered index for each backup."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable
from contextlib import AbstractAsyncContextManager
from hashlib import sha256
from pathlib import Path

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.sink.downloads import BlobDownloader, CopyRecorder
from forerun.sink.records import JobRecord

_CHECKSUM_BYTES = 32

Index = list[tuple[JobRecord, bytes]]  # Each job, and the digest of its SavedJob.

JobIdentity = tuple[str, float]

_INDEX_FORMAT = StoredFormat("backup-index", 1, Index)


class DamagedBackupError(InvalidInputError):
    """A file of a backup is missing, unreadable or altered."""


class BackupArchive(ABC):
    """A directory or a prefix in a bucket. Its blob methods cover *loose* blobs, each of which has its own file."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.is_writing = False
        self.hashed_bytes = 0  # Read by select_damaged and read_file.
        self.intact_digests: set[bytes] = set()  # This object has hashed or written them.

    @abstractmethod
    def open_for_writing(self) -> AbstractAsyncContextManager[None]:
        """Refuses a location that holds anything else."""

    @abstractmethod
    async def list_numbers(self) -> list[int]: ...

    @abstractmethod
    async def list_files(self, directory: str) -> list[str]:
        """Return their names, newest first."""

    @abstractmethod
    async def read_file(self, path: str, is_required: bool = True) -> bytes:
        """Return the content, which may be damaged, or no bytes if the file is missing or unreadable.

        Unless is_required, a reader of the archive does not retry a file that the server fails to serve.
        """

    @abstractmethod
    async def write_file(self, path: str, data: bytes) -> None:
        """Create or replace a file atomically. It is durable when the next index is."""

    @abstractmethod
    async def measure_blobs(self, digests: Collection[bytes]) -> dict[bytes, int]:
        """Return the size of each blob that exists."""

    @abstractmethod
    async def copy_blobs(
        self, digests: Collection[bytes], download_blobs: BlobDownloader, record: CopyRecorder
    ) -> None:
        """Add blobs from the sink."""

    @abstractmethod
    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]:
        """Raises DamagedBackupError."""

    @abstractmethod
    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        """Return at least one batch. open_blobs needs little disk space for each."""

    @abstractmethod
    def open_blobs(self, digests: Collection[bytes]) -> AbstractAsyncContextManager[dict[bytes, Path]]:
        """Yield a local file for each digest, after hashing it. Raises DamagedBackupError."""

    @abstractmethod
    async def _hash_blobs(self, digests: Collection[bytes]) -> set[bytes]:
        """Return the intact ones."""

    @abstractmethod
    async def _read_index_file(self, path: str) -> bytes: ...

    @abstractmethod
    async def _write_index_file(self, path: str, data: bytes) -> None:
        """The blobs must be durable first."""

    def format_path(self, path: str) -> str:
        return f"{self.name.removesuffix('/')}/{path}"

    async def select_damaged(self, digests: Iterable[bytes]) -> set[bytes]:
        """Hash the blobs, and return those of digests that are missing or damaged."""
        if unknown := set(digests) - self.intact_digests:
            intact = await self._hash_blobs(unknown)
            self.intact_digests |= intact
            unknown -= intact
        return unknown

    async def write_blob(self, data: bytes) -> bytes:
        """Return the digest."""
        if await self.select_damaged([digest := sha256(data).digest()]):
            await self.write_file(get_blob_path(digest), data)
            self.intact_digests.add(digest)
        return digest

    async def read_index(self, number: int) -> Index:
        if (data := remove_checksum(await self._read_index_file(path := f"indexes/{number}"))) is None:
            raise DamagedBackupError(f"{self.format_path(path)} does not match its checksum")
        return _INDEX_FORMAT.decode(data)

    async def write_index(self, number: int, index: Index) -> None:
        await self._write_index_file(f"indexes/{number}", add_checksum(_INDEX_FORMAT.encode(index)))

    def _create_damage_error(self, digest: bytes) -> DamagedBackupError:
        return DamagedBackupError(f"{self.format_path(get_blob_path(digest))} is missing or damaged")


def add_checksum(data: bytes) -> bytes:
    return sha256(data).digest() + data


def remove_checksum(data: bytes) -> bytes | None:
    """Return None unless data is a result of add_checksum."""
    content = data[_CHECKSUM_BYTES:]
    return content if sha256(content).digest() == data[:_CHECKSUM_BYTES] else None


def get_blob_path(digest: bytes) -> str:
    return f"blobs/{digest[:1].hex()}/{digest.hex()}"


def identify_job(job: JobRecord) -> JobIdentity:
    """Return what identifies a job across clusters. Its key does not, because a restored job gets a new one."""
    return job.id, job.submitted_at
