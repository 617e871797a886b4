"""Applies the commands that etcd orders to this store's records, and learns when a majority has flushed them."""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from typing import NoReturn, Protocol, TypeVar, cast

from msgspec import msgpack

from forerun.concurrency import run_until_first
from forerun.errors import ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.sink.pool import STORE_RETRY_INTERVAL_S, StoreLink, StorePool
from forerun.store.etcd.client import MAX_VALUE_BYTES, EtcdClient, EtcdError
from forerun.store.ordering import protocol
from forerun.store.ordering.damage import RecordDamageLog
from forerun.store.ordering.entries import REQUEST_ID_BYTES, DamagedMemberError, Entry, append_entry, watch_entries
from forerun.store.ordering.groups import CommandGrouper
from forerun.store.ordering.notifier import Notifier
from forerun.store.ordering.position import HISTORY_LENGTH, Position, PositionTracker
from forerun.store.ordering.table import (
    AppliedCommand,
    DamagedRecordsError,
    RecordCopy,
    RecordReader,
    Snapshot,
    Transaction,
    verify_head,
)
from forerun.store.ordering.transfer import fetch_snapshot
from forerun.store.ordering.watchdog import DISK_STALL_TIMEOUT_S
from forerun.store.ordering.writer import RecordWriter

T = TypeVar("T")
Result_co = TypeVar("Result_co", covariant=True)

logger = logging.getLogger(__name__)

# Executes an encoded command, deterministically. If it raises, its changes are discarded.
CommandExecutor = Callable[[Transaction, bytes], object]

FLUSH_TIMEOUT_S = 2 * DISK_STALL_TIMEOUT_S  # A command may wait for the flush in progress, and then for its own.
_MAJORITY_TIMEOUT_S = 5.0
_PEER_TIMEOUT_S = 1.0
_DISPUTE_TIMEOUT_S = 1.0
_COMPACTION_INTERVAL_S = 10.0
# Commands in flight on every store can add to this, and a cold start compares only HISTORY_LENGTH positions.
_MAX_PENDING_COMMANDS = HISTORY_LENGTH // 4
_MAX_CONCURRENT_COMMANDS = HISTORY_LENGTH // 8


class Command(Protocol[Result_co]):
    def execute(self, transaction: Transaction) -> Result_co: ...


class ReplicatedRecords:
    """Results and reads come only from a position that a majority of the configured stores has flushed."""

    def __init__(
        self,
        name: str,
        etcd: EtcdClient,
        pool: StorePool,
        writer: RecordWriter,
        damage_log: RecordDamageLog,
        execute: CommandExecutor,
    ) -> None:
        self.last_error = ""  # Why the file does not hold the current records.
        self.loading_revision: int | None = None  # The reply to GetLoadingRevision.
        self.applied_at = -math.inf  # The time.monotonic() at which it last applied entries, after catching up.
        self.ordered_at = -math.inf  # Likewise, for the last of this store's own entries that etcd has ordered.
        self._name = name
        self._etcd = etcd
        self._pool = pool
        self._peers = [link for link in pool.links.values() if link.name != name]
        self._writer = writer
        self._damage_log = damage_log
        self._execute = execute
        self._copy: RecordCopy | None = None
        self._is_caught_up = False  # _copy has every entry from before it was loaded.
        self._tracker = PositionTracker(pool.links)
        self._flushed_position: Position | None = None
        self._results: dict[bytes, asyncio.Future[object]] = {}  # By request id.
        self._command_limit = asyncio.Semaphore(_MAX_CONCURRENT_COMMANDS)
        self._grouper = CommandGrouper(self._run_entry)
        self._copy_notifier = Notifier()
        self._flush_notifier = Notifier()

    async def run_command(self, command: Command[T]) -> T:
        """Return or raise the command's result once it is durable. The command may be executed more than once."""
        (result,) = await self._run_entry([_encode_command(command)], asyncio.Event())
        return cast(T, _raise_if_error(result))

    async def run_grouped_command(self, command: Command[T]) -> T:
        """Like run_command, for a command that can share Transaction.revision with others: it names nothing by it."""
        return cast(T, _raise_if_error(await self._grouper.run_command(_encode_command(command))))

    async def _run_entry(self, commands: list[bytes], ordered: asyncio.Event) -> list[object]:
        """An EntryRunner."""
        request_id = os.urandom(REQUEST_ID_BYTES)
        future = self._results[request_id] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(FLUSH_TIMEOUT_S), self._command_limit:
                await self._copy_notifier.wait_until(
                    lambda: len(self._get_current_copy().pending_positions) < _MAX_PENDING_COMMANDS
                )
                await append_entry(self._etcd, request_id, *commands)
                self.ordered_at = time.monotonic()
                ordered.set()
                results = await future
        except TimeoutError:
            raise _create_majority_error() from None
        finally:
            self._results.pop(request_id, None)
        return cast(list[object], _raise_if_error(results))

    async def read_records(self) -> RecordReader:
        """Return records that include every write acknowledged before the call. They change at the next await."""
        if not await self.wait_until_durable(await self.fetch_applied_revision(), FLUSH_TIMEOUT_S):
            raise _create_majority_error()
        return self.get_records()

    async def fetch_applied_revision(self) -> int:
        """Ask a majority for a revision that includes every write acknowledged before the call."""
        copy = self._get_current_copy()
        request = protocol.GetAppliedRevision(copy.applied_head.position.generation)

        async def fetch_revision(link: StoreLink) -> int:
            if link.name == self._name:
                return self.get_applied_revision(request.generation)
            return await link.client.call(request, int, _MAJORITY_TIMEOUT_S)

        return max((await self._pool.run_on_majority(fetch_revision)).values())

    async def wait_until_durable(self, revision: int, timeout_s: float) -> bool:
        return await self._copy_notifier.wait_until(
            lambda: self._get_current_copy().durable_head.position.revision >= revision, timeout_s
        )

    def get_records(self) -> RecordReader:
        """Return durable records, which may be outdated."""
        return self._get_copy().durable_records

    def get_start_revision(self) -> int:
        return self._get_copy().durable_head.start_revision

    async def wait_for_records(self, condition: Callable[[RecordReader], bool], timeout_s: float | None) -> bool:
        return await self._copy_notifier.wait_until(lambda: condition(self.get_records()), timeout_s)

    async def wait_for_entry(self, etcd_revision: int) -> None:
        """Return once this store has caught up and applied the entry with etcd_revision."""
        await self._copy_notifier.wait_until(
            lambda: self._is_caught_up and self._get_copy().applied_head.etcd_revision >= etcd_revision
        )

    async def watch_flushed_position(self, known: Position | None) -> Position | None:
        await self._flush_notifier.wait_until(lambda: self._flushed_position != known, protocol.POSITION_POLL_S)
        return self._flushed_position

    def get_applied_revision(self, generation: int) -> int:
        verify_head(self._get_current_copy().applied_head)
        return self._get_copy(generation).applied_head.position.revision

    def get_durable_revision(self, request: protocol.GetDurableRevision) -> tuple[int, int]:
        revision = self._get_copy(request.generation).durable_head.position.revision
        return revision, self._damage_log.get_peer_revisions().get(request.caller, 0)

    def take_snapshot(self, generation: int) -> Snapshot:
        return self._get_copy(generation).take_durable_snapshot()

    async def follow_generation(self, generation: int, first_snapshot: Snapshot | None) -> NoReturn:
        """Follow the running etcd member. Only the generation's proposer has first_snapshot.

        Raises DamagedMemberError. After any other fault, the records are loaded again from a durable position.
        """
        self._copy = RecordCopy(first_snapshot) if first_snapshot else None
        self.last_error = "writing the records"
        try:
            while True:
                try:
                    self._copy = RecordCopy(await self._fetch_newest_snapshot(generation))
                    await self._follow_entries(self._copy)
                except DamagedMemberError as error:
                    self._damage_log.record_damage(str(error))
                    raise
                except DamagedRecordsError as error:
                    self._damage_log.record_damage(str(error))
                except ClusterUnavailableError as error:
                    if str(error) != self.last_error:
                        logger.info("loading the records again: %s", error)
                    self.last_error = str(error)
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
        finally:
            self._copy = self._flushed_position = self.loading_revision = None
            self._copy_notifier.notify_all()

    async def _fetch_newest_snapshot(self, generation: int) -> Snapshot:
        async def fetch_revision(link: StoreLink) -> tuple[int, str]:
            with suppress(ForerunError):
                request = protocol.GetDurableRevision(generation, self._name)
                revision, flushed_revision = await link.client.call(request, tuple[int, int], _PEER_TIMEOUT_S)
                if self._flushed_position is None:
                    self._damage_log.check_loaded_revision(flushed_revision)
                return revision, link.name
            return 0, link.name

        own_revision = self._copy.durable_head.position.revision if self._copy else 1
        for revision, name in sorted(await asyncio.gather(*map(fetch_revision, self._peers)), reverse=True):
            if revision >= own_revision:
                self.loading_revision = revision
                with suppress(ForerunError):
                    return await fetch_snapshot(self._pool.links[name], self._name, generation)
        self.loading_revision = None
        snapshot = self.take_snapshot(generation)
        await asyncio.to_thread(snapshot.verify_records)
        return snapshot

    async def _follow_entries(self, copy: RecordCopy) -> NoReturn:
        self._tracker = PositionTracker(self._pool.links)
        try:
            await run_until_first(
                self._apply_entries(copy),
                self._catch_up_and_flush(copy),
                self._detect_divergence(copy),
                self._compact_entries(copy),
                *(self._watch_peer(copy, link) for link in self._peers),
            )
        finally:
            self._is_caught_up = False
            self._copy_notifier.notify_all()
            for request_id in list(self._results):
                self._set_result(request_id, ClusterUnavailableError("the store is reloading its records"))

    async def _apply_entries(self, copy: RecordCopy) -> NoReturn:
        async with aclosing(watch_entries(self._etcd, copy.applied_head)) as watch:
            while True:
                for entry in await anext(watch):
                    command = self._execute_entry(copy, entry)
                    copy.add_command(command)
                    self._writer.add_changes(command.changes)
                    if self._is_caught_up:
                        self.applied_at = time.monotonic()
                self._advance_durable_position(copy)

    def _execute_entry(self, copy: RecordCopy, entry: Entry) -> AppliedCommand:
        transaction = copy.begin_transaction()
        results, encoded_results = [], []
        for command in entry.commands:
            try:
                with transaction.roll_back_on_error():
                    encoded_result = msgpack.encode(result := self._execute(transaction, command))
            except DamagedRecordsError:
                raise
            except Exception as error:  # Even a bug must not stop every store. The caller gets the exception.
                result, encoded_result = error, type(error).__name__.encode()
            results.append(result)
            encoded_results.append(encoded_result)
        head = copy.applied_head.advance(entry.checksum, msgpack.encode(encoded_results), transaction.records_hash)
        return AppliedCommand(head, transaction.changes, entry.request_id, results)

    async def _catch_up_and_flush(self, copy: RecordCopy) -> NoReturn:
        # The file may hold acknowledged writes that copy lacks. All of them precede this empty entry.
        etcd_revision = await append_entry(self._etcd, os.urandom(REQUEST_ID_BYTES))
        await self._copy_notifier.wait_until(lambda: copy.applied_head.etcd_revision >= etcd_revision)
        self._is_caught_up, self.loading_revision = True, None
        self._copy_notifier.notify_all()

        def handle_flush(position: Position) -> None:
            self._flushed_position, self.last_error = position, ""
            self._flush_notifier.notify_all()
            self._tracker.record_flush(self._name, position)
            self._advance_durable_position(copy)

        await self._writer.flush_continuously(copy, handle_flush)

    async def _watch_peer(self, copy: RecordCopy, link: StoreLink) -> NoReturn:
        known: Position | None = None
        while True:
            try:
                known = await link.client.call(
                    protocol.WatchFlushedPosition(known), Position | None, _MAJORITY_TIMEOUT_S
                )
            except ForerunError:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
                continue
            if known and known.generation == copy.applied_head.position.generation:
                self._damage_log.record_peer_revision(link.name, known.revision)
                self._tracker.record_flush(link.name, known)
                self._advance_durable_position(copy)

    def _advance_durable_position(self, copy: RecordCopy) -> None:
        revision = self._tracker.find_durable_revision(copy.applied_head.position.revision, copy.pending_positions)
        for command in copy.mark_durable(revision):
            self._set_result(command.request_id, command.result)
        self._copy_notifier.notify_all()

    def _set_result(self, request_id: bytes, result: object) -> None:
        future = self._results.pop(request_id, None)
        if future is not None and not future.done():
            future.set_result(result)

    async def _detect_divergence(self, copy: RecordCopy) -> NoReturn:
        """Raise if another store disputes a position and no majority confirms it. Both sides may then reload."""
        while True:
            durable_head = copy.durable_head
            names = self._tracker.list_disputing_stores(durable_head.position.revision)
            await asyncio.sleep(_DISPUTE_TIMEOUT_S)
            if names and copy.durable_head is durable_head:
                raise DamagedRecordsError(
                    f"the records differ from those of {', '.join(names)} "
                    f"after revision {durable_head.position.revision}"
                )

    async def _compact_entries(self, copy: RecordCopy) -> NoReturn:
        """Discard etcd's entries a while after they are durable. A store that is further behind fetches a snapshot.

        The entries after that snapshot stay until it has applied them, however long the transfer takes.
        """

        async def fetch_loading_revision(link: StoreLink) -> int | None:
            revision: int | None = None
            with suppress(ForerunError):
                revision = await link.client.call(protocol.GetLoadingRevision(), int | None, _MAJORITY_TIMEOUT_S)
            return revision

        compacted_revision = 1
        while True:
            head = copy.durable_head
            await asyncio.sleep(_COMPACTION_INTERVAL_S)
            with suppress(EtcdError):
                if head.etcd_revision <= compacted_revision or not (await self._etcd.get_status()).is_leader:
                    continue
                revisions = [head.position.revision, *await asyncio.gather(*map(fetch_loading_revision, self._peers))]
                if (etcd_revision := min(filter(None, revisions)) - head.start_revision + 1) > compacted_revision:
                    compacted_revision = etcd_revision
                    await self._etcd.compact_history(etcd_revision)

    def _get_copy(self, generation: int | None = None) -> RecordCopy:
        if self._copy is None or generation not in (None, self._copy.applied_head.position.generation):
            raise ClusterUnavailableError(f"{self._name} has not loaded the current records")
        return self._copy

    def _get_current_copy(self) -> RecordCopy:
        if not self._is_caught_up:
            raise ClusterUnavailableError(f"{self._name} has not caught up with the records")
        return self._get_copy()


def _encode_command(command: Command[object]) -> bytes:
    if len(data := msgpack.encode(command)) > MAX_VALUE_BYTES:
        raise InvalidInputError(f"{type(command).__name__} has {len(data)} bytes; the limit is {MAX_VALUE_BYTES}")
    return data


def _raise_if_error(result: object) -> object:
    if isinstance(result, Exception):
        raise result
    return result


def _create_majority_error() -> ClusterUnavailableError:
    return ClusterUnavailableError(f"no majority of stores flushed the records within {FLUSH_TIMEOUT_S:g} s")
