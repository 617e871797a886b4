"""Brings the index in line with the files. Everything here runs within run_reads, concurrently with writes."""

import time

from forerun.atomic import sync_path
from forerun.blobs.protocol import SlowReadError
from forerun.blobs.reads import list_hanging_paths
from forerun.store.disk.damage import BlobDamageLog, raise_unless_damage
from forerun.store.disk.index import BlobIndex
from forerun.store.disk.layout import NO_PACK, UNGROUPED, Layout
from forerun.store.disk.packs import scan_pack
from forerun.store.disk.reader import HANG_TIMEOUT_S

_MTIME_RESOLUTION_NS = 2 * 10**9  # A directory that is younger may change again and keep its modification time.


class Indexer:
    """Indexes the files and records that a crash left out, and finds deleted and truncated files."""

    def __init__(self, layout: Layout, index: BlobIndex, damage: BlobDamageLog) -> None:
        self.group_count = 0
        self._layout = layout
        self._index = index
        self._damage = damage

    def update_index(self, is_rescan: bool) -> None:
        """Without is_rescan, an unchanged group costs one stat for its directory and one for each pack."""
        mtimes = self._index.list_groups()
        self.group_count = len(mtimes)
        for group in {UNGROUPED, *mtimes, *self._layout.list_groups()}:
            self.update_group(group, None if is_rescan else mtimes.get(group, 0))

    def update_group(self, group: str, known_mtime_ns: int | None) -> None:
        """If known_mtime_ns is None, read all of the group's packs again."""
        directory = self._layout.get_directory(group)
        # The index is read before the files, and written after them, so a concurrent write never looks like damage.
        pack_sizes = self._index.list_packs(group)
        if not directory.is_dir():
            has_blobs = self._index.count_blobs(group) > 0
            if not directory.is_dir():
                self._index.remove_group(group)
                self._damage.request_repair(group)
                if has_blobs:
                    self._damage.report_damage(group, f"{directory} is missing")
            return
        mtime_ns = directory.stat().st_mtime_ns
        is_settled = time.time_ns() - mtime_ns > _MTIME_RESOLUTION_NS
        if mtime_ns != known_mtime_ns:
            indexed_digests = self._index.list_unpacked_digests(group)
            packs, digests = self._layout.list_files(group)
            if packs - pack_sizes.keys() or digests - indexed_digests:
                sync_path(directory)
                sync_path(directory.parent)
            self._update_unpacked_blobs(group, indexed_digests, digests)
            pack_sizes = dict.fromkeys(packs, 0) | pack_sizes
        for pack, size in pack_sizes.items():
            self._update_pack(group, pack, size, known_mtime_ns is None)
        if is_settled and mtime_ns != known_mtime_ns:
            self._index.set_mtime(group, mtime_ns)

    def _update_unpacked_blobs(self, group: str, indexed_digests: set[bytes], digests: set[bytes]) -> None:
        for digest in indexed_digests - digests:
            self._index.remove_blobs(group, NO_PACK, [digest])
            self._damage.report_damage(group, f"{self._layout.get_path(group, NO_PACK, digest)} is missing")
        extents = []
        for digest in digests - indexed_digests:
            try:
                extents.append((digest, 0, self._layout.get_path(group, NO_PACK, digest).stat().st_size))
            except OSError as error:
                self._damage.report_damage(group, f"blob {digest.hex()} is unreadable: {error}")
        self._index.add_blobs(group, NO_PACK, extents)

    def _update_pack(self, group: str, pack: int, indexed_size: int, is_rescan: bool) -> None:
        path = self._layout.get_path(group, pack)
        extents = []
        problem = ""
        try:
            size = path.stat().st_size
            if size < indexed_size:
                problem = f"{path} is truncated from {indexed_size} to {size} bytes"
            if size != indexed_size or is_rescan:
                extents = scan_pack(path, 0 if is_rescan or problem else indexed_size)
        except SlowReadError as error:
            if path not in list_hanging_paths(HANG_TIMEOUT_S):
                raise
            problem = str(error)
        except OSError as error:
            raise_unless_damage(error)
            problem = f"{path} is unreadable: {error.strerror}"
        if problem and indexed_size:
            self._index.remove_pack(group, pack)
        self._index.add_blobs(group, pack, extents)
        if problem and indexed_size:
            self._damage.report_damage(group, problem)
