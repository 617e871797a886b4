"""Reads the records out of legacy etcd directories, by running etcd on copies of them. The originals stay unchanged.

A member that runs alone shows what it knew to be committed, which an old disk elsewhere cannot affect. After a crash
that can lack the last acknowledged writes, so the members also run together, and each store keeps its newer reading.
"""

import asyncio
import logging
import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from forerun.blocking import run_blocking
from forerun.errors import InvalidInputError
from forerun.sink.tasks import run_until_first
from forerun.store.etcd.client import EtcdClient, EtcdError
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.etcd.process import EtcdLauncher
from forerun.store.ordering import startup
from forerun.store.ordering.files import StoredCopy
from forerun.store.ordering.reports import ReportExchange
from forerun.store.ordering.table import Snapshot
from forerun.store.upgrade.conversion import convert_keys

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S = 0.1
_START_TIMEOUT_S = 60.0
_QUORUM_TIMEOUT_S = 60.0
_READ_ERRORS = (EtcdError, InvalidInputError, UnicodeDecodeError, OSError)


async def load_legacy_copy(
    directories: MemberDirectories, launcher: EtcdLauncher, etcd: EtcdClient, exchange: ReportExchange
) -> StoredCopy:
    reader = _LegacyReader(directories, launcher, etcd, exchange)
    readings, damage = [], ""
    for directory in await run_blocking(directories.list_legacy_directories):
        exchange.set_wait_reason(f"upgrading: reading {directory}")
        try:
            readings.append((*await reader.read_alone(directory), directory))
        except _READ_ERRORS as error:
            damage = f"cannot read {directory}: {error}"
            logger.warning("%s", damage)
    if not readings:
        return StoredCopy(None, damage)
    snapshot, has_same_address, directory = max(readings, key=lambda reading: _get_revision(reading[0]))
    if has_same_address and (joint_snapshot := await reader.read_with_others(directory)):
        snapshot = max(snapshot, joint_snapshot, key=_get_revision)
    else:
        logger.warning("read %s without the other stores; it may lack the last writes before a crash", directory)
    return StoredCopy(snapshot)


class _LegacyReader:
    def __init__(
        self, directories: MemberDirectories, launcher: EtcdLauncher, etcd: EtcdClient, exchange: ReportExchange
    ) -> None:
        self._directories = directories
        self._launcher = launcher
        self._etcd = etcd
        self._exchange = exchange
        self._joint_snapshot: Snapshot | None = None
        self._is_reading = False

    async def read_alone(self, directory: Path) -> tuple[Snapshot, bool]:
        """Return the records, and whether the member's address is still the configured one."""

        async def read_member() -> tuple[Snapshot, bool]:
            async with asyncio.timeout(_START_TIMEOUT_S):
                await self._wait_for_quorum()
            urls = [url for member in await self._etcd.list_members() for url in member.peer_urls]
            return await self._read_snapshot(), self._launcher.peer_url in urls

        copy = await run_blocking(self._directories.copy_directory, directory)
        return await self._launcher.run_isolated_etcd(copy, read_member)

    async def read_with_others(self, directory: Path) -> Snapshot | None:
        """Return the records that the legacy cluster commits, or None if it reaches no quorum."""
        self._exchange.update_report(phase="upgrading")
        try:
            copy = await run_blocking(self._directories.copy_directory, directory)
            await self._launcher.run_etcd(
                {"data-dir": copy}, lambda: run_until_first(self._read_joint_snapshot(), self._wait_for_others())
            )
        except _READ_ERRORS as error:
            logger.warning("cannot run %s with the other stores: %s", directory, error)
        return self._joint_snapshot

    async def _read_joint_snapshot(self) -> NoReturn:
        while self._joint_snapshot is None:
            await self._wait_for_quorum()
            self._is_reading = True
            with suppress(EtcdError):
                self._joint_snapshot = await self._read_snapshot()
            self._is_reading = False
        self._exchange.update_report(phase="upgraded")
        while True:
            await asyncio.sleep(_QUORUM_TIMEOUT_S)

    async def _wait_for_others(self) -> None:
        """Return once no store needs this member for a quorum, or a quorum has failed to form."""
        deadline = time.monotonic() + _QUORUM_TIMEOUT_S
        while time.monotonic() < deadline:
            reports = await self._exchange.collect_reports()
            phases = {report.phase for report in reports.values() if report}
            absent = startup.list_required_absent_stores(reports, self._exchange.excluded_stores)
            heads = [report.head for report in reports.values() if report and report.head]
            has_newer_generation = "running" in phases or any(head.position.generation for head in heads)
            if has_newer_generation or not (absent or phases & {"inspecting", "upgrading"}):
                return
            if absent or "inspecting" in phases or self._is_reading:
                deadline = time.monotonic() + _QUORUM_TIMEOUT_S
            reason = startup.describe_absence(absent) if absent else "upgrading: reading etcd with the other stores"
            self._exchange.set_wait_reason(reason)
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _wait_for_quorum(self) -> None:
        while True:
            with suppress(EtcdError):
                await self._etcd.probe_quorum()
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _read_snapshot(self) -> Snapshot:
        items = await self._etcd.read_all_keys()
        status = await self._etcd.get_status()
        # The greatest mod_revision ranks this reading, and etcd's database has no checksums. Its Raft log has them,
        # and has an entry for each revision.
        max_revision = min(status.header.revision, status.raft_index)
        if damaged := [item for item in items if not item.create_revision <= item.mod_revision <= max_revision]:
            raise InvalidInputError(f"key {damaged[0].key!r} has impossible revisions; etcd's last is {max_revision}")
        return await run_blocking(convert_keys, status.header.cluster_id, items)


def _get_revision(snapshot: Snapshot) -> int:
    return snapshot.head.position.revision
