"""Reads the records out of legacy etcd directories, by running etcd on copies of them. The originals stay unchanged.

Each member runs alone, so the result depends neither on the other disks nor on the addresses that the members had.
"""

import logging
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.errors import InvalidInputError
from forerun.sink.pool import retry_operation
from forerun.store.etcd.client import EtcdClient, EtcdError
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.etcd.process import EtcdLauncher
from forerun.store.ordering.files import StoredCopy
from forerun.store.ordering.position import LegacyLog, select_newest_log
from forerun.store.ordering.reports import ReportExchange
from forerun.store.ordering.table import Snapshot
from forerun.store.upgrade.conversion import convert_keys
from forerun.store.upgrade.wal import commit_all_entries

logger = logging.getLogger(__name__)

_ETCD_POLL_INTERVAL_S = 0.1
_START_TIMEOUT_S = 60.0
_READ_ERRORS = (EtcdError, InvalidInputError, UnicodeDecodeError, OSError)


async def load_legacy_copy(
    directories: MemberDirectories, launcher: EtcdLauncher, etcd: EtcdClient, exchange: ReportExchange
) -> StoredCopy:
    snapshots: dict[LegacyLog, Snapshot] = {}
    damage = ""
    for directory in await run_blocking(directories.list_legacy_directories):
        exchange.set_wait_reason(f"upgrading: reading {directory}")
        try:
            log, snapshot = await _read_directory(directories, launcher, etcd, directory)
            snapshots[log] = snapshot
        except _READ_ERRORS as error:
            damage = f"cannot read {directory}: {error}"
            logger.warning("%s", damage)
    if not snapshots:
        return StoredCopy(None, damage)
    log = select_newest_log(snapshots)
    return StoredCopy(snapshots[log], legacy_log=log)


async def _read_directory(
    directories: MemberDirectories, launcher: EtcdLauncher, etcd: EtcdClient, directory: Path
) -> tuple[LegacyLog, Snapshot]:
    """The first run, on the unchanged WAL, also has etcd refuse one that is corrupt and not merely torn."""
    copy = await run_blocking(directories.copy_directory, directory)
    committed_revision = await launcher.run_isolated_etcd(copy, lambda: _wait_for_revision(etcd))
    copy = await run_blocking(directories.copy_directory, directory)
    term = await run_blocking(commit_all_entries, copy)
    snapshot = await launcher.run_isolated_etcd(copy, lambda: _read_snapshot(etcd, term))
    revision = snapshot.head.position.revision
    return LegacyLog(term, revision, min(committed_revision, revision)), snapshot


async def _wait_for_revision(etcd: EtcdClient) -> int:
    """Return the member's revision once it has applied its log."""
    return await retry_operation(etcd.probe_quorum, _START_TIMEOUT_S, _ETCD_POLL_INTERVAL_S)


async def _read_snapshot(etcd: EtcdClient, term: int) -> Snapshot:
    await _wait_for_revision(etcd)
    items = await etcd.read_all_keys()
    status = await etcd.get_status()
    # The greatest mod_revision ranks this reading, and etcd's database has no checksums. Its Raft log has them,
    # and has an entry for each revision.
    max_revision = min(status.header.revision, status.raft_index)
    if damaged := [item for item in items if not item.create_revision <= item.mod_revision <= max_revision]:
        raise InvalidInputError(f"key {damaged[0].key!r} has impossible revisions; etcd's last is {max_revision}")
    return await run_blocking(convert_keys, status.header.cluster_id, term, items)
