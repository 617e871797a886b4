"""A store's records in memory: the durable ones, and the changes that no majority has flushed yet. Performs no I/O.

Every stored value starts with a checksum of its table, key and content, which each read verifies.
"""

from collections import ChainMap, deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from hashlib import sha256
from typing import Any, Generic, TypeVar, cast

from msgspec import Raw, Struct, msgpack

from forerun.errors import ClusterUnavailableError
from forerun.store.ordering.position import Head, Position

T = TypeVar("T")

Tables = dict[str, dict[str, bytes]]  # Table name -> key -> checksum and content.
Changes = dict[tuple[str, str], bytes | None]  # (table name, key) -> the new value, or None for a deletion.

_RECORD_CHECKSUM_BYTES = 16


class DamagedRecordsError(ClusterUnavailableError):
    """A copy of the records does not match its checksums, or the other stores' copies."""


class Table(Generic[T]):
    """The name of a table and the type of its records."""

    def __init__(self, name: str, record_type: type[T]) -> None:
        self.name = name
        self._decoder = msgpack.Decoder(record_type)

    def encode_record(self, key: str, record: T) -> bytes:
        content = msgpack.encode(record)
        return _compute_checksum(self.name, key, content) + content

    def decode_record(self, key: str, value: bytes) -> T:
        return self._decoder.decode(_verify_value(self.name, key, value))


class Snapshot(Struct, frozen=True):
    """Every record at one position."""

    head: Head
    tables: Tables = {}

    def verify_records(self) -> None:
        """Raise DamagedRecordsError if a record is altered, missing or extra."""
        verify_head(self.head)
        records_hash = 0
        for name, table in self.tables.items():
            for key, value in table.items():
                _verify_value(name, key, value)
                records_hash ^= _get_checksum(value)
        if records_hash != int.from_bytes(self.head.records_hash):
            raise DamagedRecordsError(f"the records do not match the hash of revision {self.head.position.revision}")


class RecordReader:
    def __init__(self, tables: Tables, changes: Mapping[tuple[str, str], bytes | None]) -> None:
        self._tables = tables
        self._changes = changes

    def get_record(self, table: Table[T], key: str) -> T | None:
        value = self._get_value(table.name, key)
        return None if value is None else table.decode_record(key, value)

    def require_record(self, table: Table[T], key: str) -> T:
        """Return a record that another one refers to."""
        return table.decode_record(key, self._require_value(table.name, key))

    def require_encoded(self, table: Table[T], key: str) -> T:
        """Like require_record, for a record that is only sent on. The result is verified, and encodes as a T."""
        return cast(T, Raw(_verify_value(table.name, key, self._require_value(table.name, key))))

    def list_keys(self, table: Table[Any]) -> list[str]:
        return sorted(self.copy_values(table))

    def copy_values(self, table: Table[Any]) -> dict[str, bytes]:
        """Return the encoded records, unverified."""
        tables = {table.name: self._tables.get(table.name, {}).copy()}
        apply_changes(tables, dict(self._changes))
        return tables[table.name]

    def read_table(self, table: Table[T]) -> dict[str, T]:
        return {key: self.require_record(table, key) for key in self.list_keys(table)}

    def _require_value(self, name: str, key: str) -> bytes:
        if (value := self._get_value(name, key)) is None:
            raise DamagedRecordsError(f"record {key!r} is missing from table {name}")
        return value

    def _get_value(self, name: str, key: str) -> bytes | None:
        if (name, key) in self._changes:
            return self._changes[name, key]
        return self._tables.get(name, {}).get(key)


class Transaction(RecordReader):
    """Collects the changes of the commands that have this revision."""

    def __init__(self, head: Head, tables: Tables, earlier_changes: Changes) -> None:
        self.revision = head.position.revision + 1
        self.start_revision = head.start_revision
        self.changes: Changes = {}
        self._records_hash = int.from_bytes(head.records_hash)
        super().__init__(tables, ChainMap(self.changes, earlier_changes))

    @property
    def records_hash(self) -> bytes:
        return self._records_hash.to_bytes(_RECORD_CHECKSUM_BYTES)

    def put_record(self, table: Table[T], key: str, record: T | None) -> None:
        """Write record, or delete key if record is None."""
        value = None if record is None else table.encode_record(key, record)
        if value != (previous := self._get_value(table.name, key)):
            self._records_hash ^= _get_checksum(previous) ^ _get_checksum(value)
            self.changes[table.name, key] = value

    def delete_records(self, key: str, *tables: Table[Any]) -> None:
        for table in tables:
            self.put_record(table, key, None)

    @contextmanager
    def roll_back_on_error(self) -> Iterator[None]:
        """Discard the changes of the context if it raises."""
        changes, records_hash = self.changes.copy(), self._records_hash
        try:
            yield
        except Exception:
            self.changes.clear()
            self.changes.update(changes)
            self._records_hash = records_hash
            raise


@dataclass(frozen=True)
class AppliedCommand:
    head: Head
    changes: Changes
    request_id: bytes
    result: object


class RecordCopy:
    def __init__(self, snapshot: Snapshot) -> None:
        """Take ownership of snapshot, which must be durable or the start of its generation."""
        self.durable_head = self.applied_head = snapshot.head
        self.durable_records = RecordReader(snapshot.tables, {})
        self.pending_positions: dict[int, Position] = {}
        self._tables = snapshot.tables
        self._pending: deque[AppliedCommand] = deque()
        self._pending_changes: Changes = {}
        self._change_revisions: dict[tuple[str, str], int] = {}  # Of the last change to each of _pending_changes.

    def begin_transaction(self) -> Transaction:
        verify_head(self.applied_head)
        return Transaction(self.applied_head, self._tables, self._pending_changes)

    def add_command(self, command: AppliedCommand) -> None:
        position = command.head.position
        self.applied_head = command.head
        self.pending_positions[position.revision] = position
        self._pending.append(command)
        self._pending_changes.update(command.changes)
        self._change_revisions.update(dict.fromkeys(command.changes, position.revision))

    def mark_durable(self, revision: int) -> list[AppliedCommand]:
        """Show the commands up to revision in durable_records, and return them."""
        commands = []
        while self.durable_head.position.revision < revision:
            verify_head(self._pending[0].head)
            commands.append(command := self._pending.popleft())
            self.durable_head = command.head
            del self.pending_positions[command.head.position.revision]
            apply_changes(self._tables, command.changes)
            for key in command.changes:
                if self._change_revisions[key] == command.head.position.revision:
                    del self._change_revisions[key], self._pending_changes[key]
        return commands

    def take_durable_snapshot(self) -> Snapshot:
        return Snapshot(self.durable_head, {name: dict(table) for name, table in self._tables.items()})

    def take_applied_snapshot(self) -> Snapshot:
        tables = self.take_durable_snapshot().tables
        apply_changes(tables, self._pending_changes)
        return Snapshot(self.applied_head, tables)


def apply_changes(tables: Tables, changes: Changes) -> None:
    for (name, key), value in changes.items():
        if value is None:
            tables.get(name, {}).pop(key, None)
        else:
            tables.setdefault(name, {})[key] = value


def _compute_checksum(name: str, key: str, content: bytes) -> bytes:
    return sha256(msgpack.encode((name, key, content))).digest()[:_RECORD_CHECKSUM_BYTES]


def _get_checksum(value: bytes | None) -> int:
    return int.from_bytes(value[:_RECORD_CHECKSUM_BYTES]) if value else 0


def verify_head(head: Head) -> None:
    if not head.is_intact:
        raise DamagedRecordsError(f"the position at revision {head.position.revision} does not match its checksum")


def _verify_value(name: str, key: str, value: bytes) -> bytes:
    """Return the content of value."""
    content = value[_RECORD_CHECKSUM_BYTES:]
    if not value.startswith(_compute_checksum(name, key, content)):
        raise DamagedRecordsError(f"record {key!r} of table {name!r} does not match its checksum")
    return content
