"""Finds a blob's copies. The index is a cache of what the files hold, so it is not flushed with each write."""

import errno
import sqlite3
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Annotated, Any, ParamSpec, TypeVar

from msgspec import Meta, ValidationError, convert

from forerun.atomic import open_atomically, sync_existing_paths
from forerun.concurrency import split_batches
from forerun.sink.blob_protocol import get_owning_bucket, get_retained_bucket
from forerun.store.disk.damage import BlobDamageLog
from forerun.store.disk.layout import NO_PACK, ROOT_BUCKET, Location
from forerun.store.disk.packs import Extent

T = TypeVar("T")
P = ParamSpec("P")

BLOB_OVERHEAD_BYTES = 160  # About what a blob takes in the index, and for its header in a pack.
_ROWS_PER_STATEMENT = 1024
_MAX_LOG_BYTES = 32 << 20
_PAGE_BYTES = 4096
# With a write-ahead log, a power loss drops only the latest transactions. The exclusive mode needs no shared memory.
# The table named groups has the buckets.
_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA cache_size = -32768;
CREATE TABLE IF NOT EXISTS groups (
    id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE, mtime_ns INTEGER DEFAULT 0, fingerprint BLOB DEFAULT x''
);
CREATE TABLE IF NOT EXISTS packs (
    group_id INTEGER, pack INTEGER, size INTEGER, PRIMARY KEY (group_id, pack)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS blobs (
    digest BLOB, start INTEGER, size INTEGER, group_id INTEGER, pack INTEGER, PRIMARY KEY (digest, group_id)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS blobs_by_pack ON blobs (group_id, pack);
"""
_IN_BUCKET = "group_id = (SELECT id FROM groups WHERE name = ?)"
_UNWRITABLE_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_CANTOPEN)


class _MovedToMemoryError(Exception):
    """The transaction was rolled back, and can be repeated."""


def _repeat_in_memory(method: Callable[P, T]) -> Callable[P, T]:
    def call_method(*arguments: P.args, **keywords: P.kwargs) -> T:
        while True:
            with suppress(_MovedToMemoryError):
                return method(*arguments, **keywords)

    return call_method


class BlobIndex:
    """Thread-safe and blocking. A method that finds the database damaged empties it, and raises OSError.

    While its file cannot be written, as on a full disk, the database is in memory. The file is then merely old.
    """

    def __init__(self, path: Path, damage: BlobDamageLog, get_reserve_bytes: Callable[[], int]) -> None:
        self._get_reserve_bytes = get_reserve_bytes
        self.reset_count = 0
        self._path = path
        self._damage = damage
        self._lock = threading.RLock()
        self._connection: sqlite3.Connection | None = None
        self._directory_id: tuple[int, int] | None = None
        self.is_in_memory = False

    def close(self) -> None:
        with self._lock:
            if self._connection is not None:
                self._connection.close()
            self._connection, self.is_in_memory = None, False

    def wait_until_unlocked(self, timeout_s: float) -> bool:
        """Return False if other threads have held the lock for timeout_s."""
        if is_acquired := self._lock.acquire(timeout=timeout_s):
            self._lock.release()
        return is_acquired

    def move_to_disk(self) -> None:
        """After an OSError, the database stays in memory."""
        with self._lock:
            self._check_directory()
            if self._connection and self.is_in_memory:
                with open_atomically(self._path, is_only_writer=True) as file:
                    file.write(self._connection.serialize())
                    Path(f"{self._path}-wal").unlink(missing_ok=True)
                self.close()

    def find_locations(self, digests: Collection[bytes], buckets: Sequence[str] = ()) -> dict[bytes, Location]:
        """Return one location of each digest that has any, or any in buckets if those are given. Files come first."""
        condition = _build_bucket_condition(buckets)
        locations = {}
        for batch in split_batches(digests, _ROWS_PER_STATEMENT):
            query = (
                "SELECT digest, name, min(pack), start, size FROM blobs CROSS JOIN groups ON id = group_id "
                f"WHERE digest IN ({_repeat_text('?', batch)}) {condition} GROUP BY digest"
            )
            locations.update({each.digest: each for each in self._select_rows(list[Location], query, *batch, *buckets)})
        return locations

    def find_digests(self, digests: Collection[bytes], buckets: Sequence[str]) -> set[bytes]:
        """Return the keys of find_locations. They are selected as one row, because each row releases the GIL."""
        found: set[bytes] = set()
        for batch in split_batches(digests, _ROWS_PER_STATEMENT):
            query = (
                "SELECT coalesce(group_concat(hex(digest), ' '), '') FROM blobs CROSS JOIN groups ON id = group_id "
                f"WHERE digest IN ({_repeat_text('?', batch)}) {_build_bucket_condition(buckets)}"
            )
            found.update(map(bytes.fromhex, self._select_rows(list[tuple[str]], query, *batch, *buckets)[0][0].split()))
        return found

    def list_buckets(self) -> dict[str, int]:
        """Return each bucket with the modification time at which its directory's entries matched the index."""
        return dict(self._select_rows(list[tuple[str, int]], "SELECT name, mtime_ns FROM groups"))

    def list_fingerprints(self) -> dict[str, bytes]:
        return dict(self._select_rows(list[tuple[str, bytes]], "SELECT name, fingerprint FROM groups"))

    def list_packs(self, bucket: str) -> dict[int, int]:
        """Return each pack's number and the offset up to which all of its entries were indexed."""
        query = f"SELECT pack, size FROM packs WHERE {_IN_BUCKET}"
        return dict(self._select_rows(list[tuple[int, Annotated[int, Meta(ge=0)]]], query, bucket))

    def get_indexed_size(self, bucket: str, pack: int) -> int:
        """Return the value that list_packs has for pack, or 0."""
        query = f"SELECT coalesce(max(size), 0) FROM packs WHERE {_IN_BUCKET} AND pack = ?"
        return self._select_rows(list[tuple[Annotated[int, Meta(ge=0)]]], query, bucket, pack)[0][0]

    def list_unpacked_digests(self, bucket: str) -> set[bytes]:
        query = f"SELECT digest FROM blobs WHERE {_IN_BUCKET} AND pack = {NO_PACK}"
        return {digest for (digest,) in self._select_rows(list[tuple[bytes]], query, bucket)}

    def list_digests(self, bucket: str) -> set[bytes]:
        query = f"SELECT digest FROM blobs WHERE {_IN_BUCKET}"
        return {digest for (digest,) in self._select_rows(list[tuple[bytes]], query, bucket)}

    def list_packed_locations(self, bucket: str, pack: int) -> list[Location]:
        query = f"SELECT digest, ?, pack, start, size FROM blobs WHERE {_IN_BUCKET} AND pack = ?"
        return self._select_rows(list[Location], query, bucket, bucket, pack)

    def count_packed_bytes(self, bucket: str, pack: int) -> int:
        query = f"SELECT coalesce(sum(size), 0) FROM blobs WHERE {_IN_BUCKET} AND pack = ?"
        return self._select_rows(list[tuple[int]], query, bucket, pack)[0][0]

    def count_retained_bytes(self) -> dict[str, int]:
        """Return the space that the blobs of each retained bucket take."""
        total = f"SELECT coalesce(sum(size + {BLOB_OVERHEAD_BYTES}), 0) FROM blobs WHERE group_id = groups.id"
        query = f"SELECT name, ({total}) FROM groups WHERE name LIKE ?"
        return dict(self._select_rows(list[tuple[str, int]], query, get_retained_bucket("%")))

    def count_blobs(self, bucket: str) -> int:
        return self._select_rows(list[tuple[int]], f"SELECT count(*) FROM blobs WHERE {_IN_BUCKET}", bucket)[0][0]

    def list_duplicated_digests(self, bucket: str) -> set[bytes]:
        """Return the digests of bucket that another bucket has too."""
        query = (
            f"SELECT digest FROM blobs AS own WHERE {_IN_BUCKET} "
            "AND EXISTS (SELECT 1 FROM blobs WHERE digest = own.digest AND group_id != own.group_id)"
        )
        return {digest for (digest,) in self._select_rows(list[tuple[bytes]], query, bucket)}

    @_repeat_in_memory
    def add_blobs(self, bucket: str, pack: int, extents: Sequence[Extent], start_offset: int = 0) -> None:
        """Record durable blobs. The extents of a pack are all of its entries from start_offset on, in order."""
        if not extents:
            return
        with self._open_transaction() as connection:
            group_id = _add_bucket(connection, bucket)
            # executemany would release and take the GIL for each row.
            for batch in split_batches(extents, _ROWS_PER_STATEMENT):
                rows = _repeat_text(f"(?, ?, ?, {group_id}, {pack})", batch)
                connection.execute(f"REPLACE INTO blobs VALUES {rows}", [value for row in batch for value in row])
                _check_rows(connection, group_id, {digest for digest, _, _ in batch})
            if pack != NO_PACK:
                connection.execute("INSERT OR IGNORE INTO packs VALUES (?, ?, 0)", (group_id, pack))
                connection.execute(  # A smaller size means that the pack was discarded, so the indexer must scan it.
                    "UPDATE packs SET size = max(size, ?) WHERE group_id = ? AND pack = ? AND size >= ?",
                    (sum(extents[-1][1:]), group_id, pack, start_offset),
                )

    @_repeat_in_memory
    def set_mtime(self, bucket: str, mtime_ns: int) -> None:
        with self._open_transaction() as connection:
            connection.execute(
                "UPDATE groups SET mtime_ns = ? WHERE id = ?", (mtime_ns, _add_bucket(connection, bucket))
            )

    @_repeat_in_memory
    def set_fingerprint(self, bucket: str, fingerprint: bytes) -> None:
        with self._open_transaction() as connection:
            group_id = _add_bucket(connection, bucket)
            connection.execute("UPDATE groups SET fingerprint = ? WHERE id = ?", (fingerprint, group_id))

    def discard_copy(self, location: Location, is_file_damaged: bool) -> bool:
        """Remove a copy, or every blob in its file. Return False if the index did not list it."""

        def is_listed() -> bool:
            scopes = (), [location.bucket]
            return any(location in self.find_locations([location.digest], buckets).values() for buckets in scopes)

        with self._lock:
            if not is_listed():
                return False
            if is_file_damaged and location.pack != NO_PACK:
                self.remove_pack(location.bucket, location.pack)
            else:
                self.remove_blobs(location.bucket, location.pack, [location.digest])
            if is_listed():
                self._reset_database("a row that was just deleted is still found")
        return True

    @_repeat_in_memory
    def remove_blobs(self, bucket: str, pack: int, digests: Collection[bytes]) -> None:
        with self._open_transaction() as connection:
            for batch in split_batches(digests, _ROWS_PER_STATEMENT):  # The "+" keeps it from scanning the pack.
                query = f"DELETE FROM blobs WHERE digest IN ({_repeat_text('?', batch)}) AND {_IN_BUCKET} AND +pack = ?"
                connection.execute(query, [*batch, bucket, pack])
            _clear_fingerprints(connection, bucket)

    @_repeat_in_memory
    def remove_pack(self, bucket: str, pack: int) -> None:
        with self._open_transaction() as connection:
            for table in ("blobs", "packs"):
                connection.execute(f"DELETE FROM {table} WHERE {_IN_BUCKET} AND pack = ?", (bucket, pack))
            _clear_fingerprints(connection, bucket)

    @_repeat_in_memory
    def remove_bucket(self, bucket: str) -> None:
        for pack in (*self.list_packs(bucket), NO_PACK):  # Separate transactions let other jobs' writes proceed.
            self.remove_pack(bucket, pack)
        with self._open_transaction() as connection:
            connection.execute("DELETE FROM groups WHERE name = ?", (bucket,))
        self.flush_log()

    @_repeat_in_memory
    def truncate_log(self) -> None:
        """Free the write-ahead log, which the rows of many small blobs can make larger than those blobs."""
        with self._open_transaction() as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def flush_log(self) -> None:
        """An index that listed a deleted file after a power loss would report it as damage."""
        sync_existing_paths([Path(f"{self._path}-wal")])

    def _check_directory(self) -> None:
        """Raise OSError once after a disk is mounted over the directory, because the database lacks its files."""
        previous_id = self._directory_id
        with suppress(OSError):
            status = self._path.parent.stat()
            self._directory_id = status.st_dev, status.st_ino
        if self._directory_id != previous_id and (previous_id or self._connection):
            self.close()
            self.reset_count += 1
            self._damage.request_repair(ROOT_BUCKET)
            raise OSError(errno.ESTALE, "the directory was replaced", str(self._path.parent))

    def _reset_database(self, reason: str) -> None:
        with self._lock:
            self.close()
            self.reset_count += 1
            for suffix in ("-wal", ""):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)
            self._damage.report_damage(ROOT_BUCKET, f"{self._path} is corrupt: {reason}")

    @_repeat_in_memory
    def _select_rows(self, result_type: type[T], query: str, *parameters: object) -> T:
        with self._open_transaction() as connection:
            return convert(connection.execute(query, parameters).fetchall(), result_type)

    def _move_to_memory(self) -> None:
        connection = sqlite3.connect(":memory:", check_same_thread=False)
        if self._connection is None and self._path.exists():  # An immutable database needs no write-ahead log.
            self._connection = sqlite3.connect(f"{self._path.absolute().as_uri()}?immutable=1", uri=True)
        try:
            if self._connection:
                self._connection.backup(connection)
        finally:
            self.close()
        connection.executescript(_SCHEMA)
        self._connection, self.is_in_memory = connection, True

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._reset_if_damaged():
            self._check_directory()
            try:
                self._connection = self._connection or _open_database(self._path, self._get_reserve_bytes())
                with self._connection:
                    yield self._connection
            except sqlite3.Error as error:
                if self.is_in_memory or _get_error_code(error) not in _UNWRITABLE_CODES:
                    raise
                self._move_to_memory()
                raise _MovedToMemoryError from error

    @contextmanager
    def _reset_if_damaged(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, ValidationError, UnicodeDecodeError, MemoryError) as error:
            if _get_error_code(error) not in (sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_BUSY):
                self._reset_database(str(error))
            raise OSError(errno.EIO, str(error), str(self._path)) from error


def _get_error_code(error: Exception) -> int | None:
    return getattr(error, "sqlite_errorcode", None)


def _open_database(path: Path, reserve_bytes: int) -> sqlite3.Connection:
    """The write-ahead log keeps its size when it is reused, so it may take only a quarter of the disk's reserve."""
    log_bytes = max(min(reserve_bytes // 4, _MAX_LOG_BYTES), _PAGE_BYTES)
    connection = sqlite3.connect(path, check_same_thread=False, cached_statements=32)
    try:
        connection.executescript(_SCHEMA)
        connection.execute(f"PRAGMA wal_autocheckpoint = {log_bytes // _PAGE_BYTES}")
        connection.execute(f"PRAGMA journal_size_limit = {log_bytes}")
    except BaseException:
        connection.close()
        raise
    return connection


def _add_bucket(connection: sqlite3.Connection, bucket: str) -> int:
    rows = connection.execute("SELECT id FROM groups WHERE name = ?", (bucket,)).fetchall()
    return convert(
        rows[0][0] if rows else connection.execute("INSERT INTO groups (name) VALUES (?)", (bucket,)).lastrowid, int
    )


def _clear_fingerprints(connection: sqlite3.Connection, bucket: str) -> None:
    """Make the need for a repair as durable as the loss. A result bucket also depends on its submission bucket."""
    bucket = get_owning_bucket(bucket)
    query = "UPDATE groups SET fingerprint = x'' WHERE name >= ? AND name < ? AND fingerprint != x''"
    connection.execute(query, (bucket, f"{bucket}."))  # "." follows the "-" in the name of a result bucket.


def _check_rows(connection: sqlite3.Connection, group_id: int, digests: set[bytes]) -> None:
    """A flipped bit can put a page's keys out of order. SQLite then accepts rows that it does not find again."""
    query = f"SELECT count(*) FROM blobs WHERE digest IN ({_repeat_text('?', digests)}) AND +group_id = {group_id}"
    if connection.execute(query, list(digests)).fetchall() != [(len(digests),)]:
        raise sqlite3.DatabaseError("a row that was just written cannot be found")


def _build_bucket_condition(buckets: Sequence[str]) -> str:
    return f"AND group_id IN (SELECT id FROM groups WHERE name IN ({_repeat_text('?', buckets)}))" if buckets else ""


def _repeat_text(placeholder: str, values: Collection[Any]) -> str:
    return ", ".join([placeholder] * len(values))
