"""Decides which blobs of earlier backups a backup hashes. Rereading all of them would take longer than a night."""

import time
from collections.abc import Set
from contextlib import suppress

from msgspec import Struct

from forerun.concurrency import run_until_all
from forerun.formats import StoredFormat
from forerun.sink.backup_archive import (
    BackupArchive,
    DamagedBackupError,
    Index,
    JobIdentity,
    add_checksum,
    identify_job,
    remove_checksum,
)
from forerun.sink.backup_job import JobArchive, read_saved_job
from forerun.sink.list_parts import list_object_parts

MIN_REREAD_BYTES = 8 << 30  # For each backup. One that adds more rereads as much as it adds.
CONCURRENT_READS = 16
_RECORD_PATH = "checks"


class _JobCheck(Struct, array_like=True):
    """A pass hashes a job's packs and loose blobs in the order of their digests, and can span several backups."""

    checked_at: float = 0.0  # The start of the last complete pass.
    pass_started_at: float = 0.0
    last_digest: bytes = b""  # Of the current pass, if there is one.
    damaged_digests: set[bytes] = set()  # Until a backup has saved the job again.


_RECORD_FORMAT = StoredFormat("backup-checks", 1, list[tuple[JobIdentity, _JobCheck]])


class BlobChecker:
    def __init__(self, archive: BackupArchive) -> None:
        self._archive = archive
        self._started_at = time.time()
        self._checks: dict[JobIdentity, _JobCheck] = {}
        self._max_hashed_bytes = 0

    async def load_record(self) -> None:
        """Without a readable record, every blob counts as never hashed."""
        if data := remove_checksum(await self._archive.read_file(_RECORD_PATH)):
            self._checks = dict(_RECORD_FORMAT.decode(data))

    async def save_record(self) -> None:
        await self._archive.write_file(_RECORD_PATH, add_checksum(_RECORD_FORMAT.encode(list(self._checks.items()))))

    def get_damaged_digests(self, identity: JobIdentity) -> set[bytes]:
        """The caller clears the set once it has repaired them."""
        return self._checks.get(identity, _JobCheck()).damaged_digests

    def get_oldest_check_time(self) -> float | None:
        """See BackupSummary."""
        oldest_time = min((each.checked_at for each in self._checks.values()), default=self._started_at)
        return None if oldest_time == self._started_at else oldest_time

    async def reread_blobs(self, index: Index, new_jobs: Set[JobIdentity], added_bytes: int) -> set[JobIdentity]:
        """Continue with the jobs whose last pass is the oldest, and return those in which this has found damage.

        Every blob of new_jobs has just been hashed.
        """
        saved_digests = {identify_job(job): digest for job, digest in index}
        earlier = self._checks | {each: _JobCheck(self._started_at) for each in new_jobs}
        self._checks = checks = {each: earlier.get(each) or _JobCheck() for each in saved_digests}
        self._max_hashed_bytes = self._archive.hashed_bytes + max(added_bytes, MIN_REREAD_BYTES)
        damaged_jobs = set()
        for identity in sorted(checks.keys() - new_jobs, key=lambda each: checks[each].checked_at):
            if not self._has_budget():
                break
            try:
                damaged = await self._reread_job(checks[identity], saved_digests[identity])
            except DamagedBackupError:
                damaged = {saved_digests[identity]}
            if damaged:
                checks[identity].damaged_digests |= damaged
                damaged_jobs.add(identity)
        return damaged_jobs

    def _has_budget(self) -> bool:
        return self._archive.hashed_bytes < self._max_hashed_bytes

    async def _reread_job(self, check: _JobCheck, saved_digest: bytes) -> set[bytes]:
        """Return the damaged blobs. The budget excludes the lists that name them, so that each backup advances."""
        start_bytes = self._archive.hashed_bytes
        saved = await read_saved_job(self._archive, saved_digest)
        blobs = await JobArchive.open(self._archive, saved.job)
        digests = (await blobs.list_job_blobs(saved.job, await blobs.load_logs(saved))).list_digests()
        if saved.job.objects:
            digests.add(saved.job.objects.list_digest)
            with suppress(DamagedBackupError):  # The pass finds that damage.
                digests.update(await list_object_parts(saved.job, blobs.read_blobs))
        groups = blobs.packs.group_digests(digests)
        groups |= {digest: {digest} for digest in digests.difference(*groups.values())}
        listing_bytes = self._archive.hashed_bytes - start_bytes
        self._max_hashed_bytes += listing_bytes
        damaged = set[bytes]()
        while self._has_budget() and check.checked_at != self._started_at:
            damaged |= await self._continue_pass(check, blobs, groups)
        self._max_hashed_bytes -= listing_bytes
        return damaged

    async def _continue_pass(self, check: _JobCheck, blobs: JobArchive, groups: dict[bytes, set[bytes]]) -> set[bytes]:
        """groups has the job's blobs by the digest of their file."""
        if not check.last_digest:
            check.pass_started_at = self._started_at
        pending, damaged = sorted((each for each in groups if each > check.last_digest), reverse=True), set()

        async def hash_pending_files() -> None:
            while pending and self._has_budget():
                check.last_digest = pending.pop()
                damaged.update(await blobs.select_damaged(groups[check.last_digest]))

        await run_until_all(*(hash_pending_files() for _ in range(CONCURRENT_READS)))
        if not pending:
            check.checked_at, check.last_digest = check.pass_started_at, b""
        return damaged
