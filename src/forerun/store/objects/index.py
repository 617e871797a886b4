"""Finds objects by digest. The index is a cache of the logs on the store's disk, and no deletion depends on it."""

import asyncio
import logging
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec import msgpack

from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.blocking import ThreadPool
from forerun.concurrency import split_batches
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, InvalidInputError
from forerun.sink.objects.names import parse_name, try_parse_name
from forerun.sink.records import JobRecord
from forerun.sink.retained import BlobLoader
from forerun.store import tables
from forerun.store.catalog import Catalog
from forerun.store.job_follower import JobFollower
from forerun.store.objects.references import ObjectFollower
from forerun.store.ordering.replication import ReplicatedRecords

T = TypeVar("T")

logger = logging.getLogger(__name__)

_DISK_TIMEOUT_S = 30.0
_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA journal_size_limit = 8388608;
CREATE TABLE IF NOT EXISTS jobs (job_key INTEGER PRIMARY KEY, fingerprint BLOB);
CREATE TABLE IF NOT EXISTS objects (job_key INTEGER, digest_prefix INTEGER, name TEXT);
CREATE TABLE IF NOT EXISTS owners (job_key INTEGER, owner TEXT, PRIMARY KEY (job_key, owner));
CREATE INDEX IF NOT EXISTS objects_by_job ON objects (job_key);
CREATE INDEX IF NOT EXISTS objects_by_digest ON objects (digest_prefix);
"""


class IndexedObject(NamedTuple):
    job_key: int  # Of a job that names it.
    name: str


class ObjectIndex:
    """Methods raise ClusterUnavailableError."""

    def __init__(self, path: Path, records: ReplicatedRecords, catalog: Catalog, read_blobs: BlobLoader) -> None:
        self._path = path
        self._records = records
        self._catalog = catalog
        self._read_blobs = read_blobs
        self._thread = ThreadPool("object-index", 1)
        self._connection: sqlite3.Connection | None = None
        self._failure_count = 0  # Since the last complete update.
        self._update_lock = asyncio.Lock()
        self._started_update_count = 0
        self._complete_update_count = 0
        self._progress = _Progress(0)

    def has_job(self, job_key: int) -> bool:
        """Return whether the index has the objects of the job's submission."""
        return job_key in self._progress.fingerprints and self._progress.is_loaded

    async def find_objects(self, digests: Collection[bytes]) -> dict[bytes, list[IndexedObject]]:
        """Return the objects as of the last update. Newer jobs come first."""

        def select_rows(connection: sqlite3.Connection) -> dict[bytes, list[IndexedObject]]:
            objects = defaultdict(list)
            for batch in split_batches(map(_get_prefix, digests), MAX_BATCH_BLOBS):
                query = f"SELECT job_key, name FROM objects WHERE digest_prefix IN ({', '.join('?' * len(batch))})"
                for job_key, name in sorted(set(connection.execute(query, batch).fetchall()), reverse=True):
                    if parsed := try_parse_name(name):
                        objects[parsed.digest].append(IndexedObject(job_key, name))
            return {digest: objects[digest] for digest in digests if digest in objects}

        return await self._run_transaction(select_rows)

    async def list_owners(self) -> set[str]:
        """Return the owners of the objects that any job has named, as of the last update."""
        query = "SELECT DISTINCT owner FROM owners"
        return await self._run_transaction(lambda connection: {owner for (owner,) in connection.execute(query)})

    async def update_index(self) -> None:
        """Include every write that was acknowledged before the call. Concurrent calls share the work."""
        required_count = self._started_update_count + 1
        async with self._update_lock:
            if self._complete_update_count < required_count:
                self._started_update_count += 1
                await self._apply_changes()
                self._complete_update_count, self._failure_count = self._started_update_count, 0

    async def _apply_changes(self) -> None:
        await self._records.read_records()
        if self._progress.generation != (generation := self._records.get_start_revision()):
            self._progress = _Progress(generation)  # Only within a generation do logs only grow.
        progress = self._progress
        if not progress.is_loaded:
            query = "SELECT job_key, fingerprint FROM jobs"
            progress.fingerprints = dict(await self._run_transaction(lambda each: each.execute(query).fetchall()))
            progress.pending_jobs = dict.fromkeys(progress.fingerprints)
        records = self._records.get_records()
        changes = progress.job_follower.read_changes(records)
        progress.pending_jobs.update((key, each and each.job) for key, each in changes.items())
        progress.is_loaded = True
        fingerprints = {
            key: sha256(msgpack.encode((job, _list_positions(tables.list_log_states(records, job))))).digest()
            for key, job in progress.pending_jobs.items()
            if job
        }
        for key, job in sorted(progress.pending_jobs.items(), reverse=True):
            with suppress(BlobUnavailableError, InvalidInputError):  # A lost list must not hide the other jobs.
                if job is None:
                    await self._remove_job(progress, key)
                elif progress.fingerprints.get(key) != fingerprints[key]:
                    await self._update_job(progress, job, fingerprints[key])
                if job is None or job.state != "running":
                    del progress.pending_jobs[key]
                    progress.followers.pop(key, None)

    async def _update_job(self, progress: "_Progress", job: JobRecord, fingerprint: bytes) -> None:
        previous = progress.followers.pop(job.key, None)  # After an error or a cancellation, the job starts over.
        follower = previous if previous and not job.has_expired_files else None
        follower = follower or ObjectFollower(job.key, self._catalog.read_logs, self._read_blobs)
        await follower.read_changes(job)
        added, freed = follower.take_changes()

        def build_row(name: str) -> tuple[int, int, str]:
            return job.key, _get_prefix(parse_name(name).digest), name

        def write_rows(connection: sqlite3.Connection) -> None:
            if follower is not previous:
                _delete_job(connection, job.key)
            owners = {(job.key, name.partition("/")[0]) for name in added}
            connection.executemany("INSERT OR IGNORE INTO owners VALUES (?, ?)", owners)
            for batch in split_batches(added, MAX_BATCH_BLOBS):  # executemany would take the GIL for each row.
                values = [value for name in batch for value in build_row(name)]
                connection.execute(f"INSERT INTO objects VALUES {', '.join(['(?, ?, ?)'] * len(batch))}", values)
            query = "DELETE FROM objects WHERE +job_key = ? AND digest_prefix = ? AND name = ?"
            connection.executemany(query, map(build_row, freed))
            connection.execute("REPLACE INTO jobs VALUES (?, ?)", (job.key, fingerprint))

        await self._run_transaction(write_rows, progress)
        progress.followers[job.key], progress.fingerprints[job.key] = follower, fingerprint

    async def _remove_job(self, progress: "_Progress", job_key: int) -> None:
        await self._run_transaction(lambda connection: _delete_job(connection, job_key), progress)
        progress.fingerprints.pop(job_key, None)

    async def _run_transaction(
        self, function: Callable[[sqlite3.Connection], T], progress: "_Progress | None" = None
    ) -> T:
        """A failed index is built again: first in a new file and, if that fails too, in memory."""

        def run_function() -> T:
            if progress not in (None, self._progress):
                raise ClusterUnavailableError("the index of the objects is being rebuilt")
            try:
                if self._connection is None:
                    self._connection = sqlite3.connect(":memory:" if self._failure_count > 1 else self._path)
                    self._connection.executescript(_SCHEMA)
                with self._connection:
                    return function(self._connection)
            except (sqlite3.Error, TypeError, UnicodeDecodeError) as error:
                self._discard_database()
                logger.warning("rebuilding %s: %s", self._path, error)
                raise ClusterUnavailableError(f"cannot use {self._path}: {error}") from None

        try:
            return await asyncio.wait_for(self._thread.start_call(run_function), _DISK_TIMEOUT_S)
        except TimeoutError:
            raise ClusterUnavailableError(f"an access to {self._path} has taken {_DISK_TIMEOUT_S:g} s") from None

    def _discard_database(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection, self._progress = None, _Progress(0)
        self._failure_count += 1
        with suppress(OSError):
            for suffix in ("-wal", ""):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)


class _Progress:
    """What is known about one database in one generation."""

    def __init__(self, generation: int) -> None:
        self.generation = generation
        self.is_loaded = False
        self.job_follower = JobFollower()
        # By job key.
        self.fingerprints: dict[int, bytes] = {}
        self.pending_jobs: dict[int, JobRecord | None] = {}  # Those that run or have changed. None if deleted.
        self.followers: dict[int, ObjectFollower] = {}


def _delete_job(connection: sqlite3.Connection, job_key: int) -> None:
    for table in ("objects", "owners", "jobs"):
        connection.execute(f"DELETE FROM {table} WHERE job_key = ?", (job_key,))


def _get_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:6])


def _list_positions(logs: list[tables.LogState]) -> list[tuple[int, float]]:
    """The time tells logs of equal length in two histories apart."""
    return [(log.length, log.summary.committed_at) for log in logs]
