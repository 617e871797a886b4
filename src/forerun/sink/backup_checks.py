"""Decides which blobs a backup in a bucket hashes. Rereading all of them would take longer than a night."""

import io
import time
from collections.abc import Collection, Set
from contextlib import suppress

from msgspec import Struct

from forerun.concurrency import run_for_each, run_until_all
from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.s3.errors import TransientS3Error
from forerun.s3.prefix import CONCURRENT_REQUESTS, UNREADABLE_TIMEOUT_S, S3Prefix
from forerun.sink.backup_archive import (
    BackupArchive,
    DamagedBackupError,
    Index,
    JobIdentity,
    RereadResult,
    get_blob_path,
    identify_job,
)

MIN_REREAD_BYTES = 8 << 30  # For each backup. One that adds more rereads as much as it adds.
_RECORD_PATH = "checks"


class _JobCheck(Struct, array_like=True):
    """A pass hashes a job's blobs in the order of their digests, and can span several backups."""

    checked_at: float = 0.0  # The start of the last complete pass.
    pass_started_at: float = 0.0
    last_digest: bytes = b""  # Of the current pass, if there is one.


class _CheckRecord(Struct):
    jobs: list[tuple[JobIdentity, _JobCheck]] = []
    damaged_digests: set[bytes] = set()  # Later backups hash them until they are intact.


_RECORD_FORMAT = StoredFormat("backup-checks", 1, _CheckRecord)


class BlobChecker:
    def __init__(self, prefix: S3Prefix, archive: BackupArchive) -> None:
        self._prefix = prefix
        self._archive = archive
        self._started_at = time.time()
        self._record = _CheckRecord()
        self._remaining_bytes = 0
        # As this backup has found them.
        self._intact_digests: set[bytes] = set()
        self._damaged_digests: set[bytes] = set()

    async def load_record(self) -> None:
        """Without a readable record, every blob counts as never hashed."""
        if info := await self._prefix.find_file(_RECORD_PATH):
            with suppress(InvalidInputError, TransientS3Error):
                digest = await self._prefix.read_file(info, buffer := io.BytesIO(), UNREADABLE_TIMEOUT_S)
                self._record = _RECORD_FORMAT.decode(buffer.getvalue()) if digest.hex() == info.sha256 else self._record

    def mark_intact(self, digest: bytes) -> None:
        self._intact_digests.add(digest)
        self._damaged_digests.discard(digest)

    async def select_damaged(self, digests: Collection[bytes]) -> set[bytes]:
        await run_for_each(self._hash_blob, set(digests) - self._intact_digests, CONCURRENT_REQUESTS)
        return set(digests) - self._intact_digests

    async def select_missing(self, digests: Collection[bytes]) -> set[bytes]:
        """Hashes only the blobs that are known to have been damaged, or lack their metadata."""
        unknown = set(digests) - self._intact_digests
        suspects = (unknown & self._record.damaged_digests) | (unknown & self._damaged_digests)
        missing = set[bytes]()

        async def find_blob(digest: bytes) -> None:
            if (info := await self._prefix.find_file(get_blob_path(digest))) is None:
                missing.add(digest)
            elif info.sha256 != digest.hex():
                suspects.add(digest)

        await run_for_each(find_blob, unknown - suspects, CONCURRENT_REQUESTS)
        return missing | await self.select_damaged(suspects)

    async def reread_blobs(self, index: Index, new_jobs: Set[JobIdentity], added_bytes: int) -> RereadResult:
        """Continue with the jobs whose last pass is the oldest, and save the progress."""
        saved_digests = {identify_job(job): digest for job, digest in index}
        earlier = dict(self._record.jobs) | {each: _JobCheck(self._started_at) for each in new_jobs}
        checks = {each: earlier.get(each) or _JobCheck() for each in saved_digests}
        self._remaining_bytes, damaged_jobs = max(added_bytes, MIN_REREAD_BYTES), set()
        for identity in sorted(checks.keys() - new_jobs, key=lambda each: checks[each].checked_at):
            if self._remaining_bytes <= 0:
                break
            try:
                digests = (await self._archive.load_job_blobs(saved_digests[identity]))[1].list_digests()
            except DamagedBackupError:
                damaged_jobs.add(identity)
                continue
            while self._remaining_bytes > 0 and checks[identity].checked_at != self._started_at:
                await self._continue_pass(checks[identity], digests)
            if not self._damaged_digests.isdisjoint(digests):
                damaged_jobs.add(identity)
        record = _CheckRecord(list(checks.items()), self._damaged_digests)
        await self._prefix.write_bytes(_RECORD_PATH, _RECORD_FORMAT.encode(record))
        oldest_time = min((each.checked_at for each in checks.values()), default=self._started_at)
        return RereadResult(damaged_jobs, None if oldest_time == self._started_at else oldest_time)

    async def _continue_pass(self, check: _JobCheck, digests: Set[bytes]) -> None:
        if not check.last_digest:
            check.pass_started_at = self._started_at
        pending = sorted((each for each in digests - self._intact_digests if each > check.last_digest), reverse=True)

        async def hash_pending_blobs() -> None:
            while pending and self._remaining_bytes > 0:
                check.last_digest = pending.pop()
                await self._hash_blob(check.last_digest)

        await run_until_all(*(hash_pending_blobs() for _ in range(CONCURRENT_REQUESTS)))
        if not pending:
            check.checked_at, check.last_digest = check.pass_started_at, b""

    async def _hash_blob(self, digest: bytes) -> None:
        if info := await self._prefix.find_file(get_blob_path(digest)):
            self._remaining_bytes -= info.size
            if await self._prefix.has_content(info, digest):
                self.mark_intact(digest)
            else:
                self._damaged_digests.add(digest)
