"""Brings the index in line with the files. Everything here runs within run_reads, concurrently with writes."""

import time
from hashlib import sha256

from forerun.atomic import sync_path
from forerun.blobs.protocol import SlowReadError
from forerun.blobs.reads import iterate_chunks, list_hanging_paths
from forerun.store.disk.damage import BlobDamageLog, raise_unless_damage
from forerun.store.disk.index import BlobIndex
from forerun.store.disk.layout import NO_PACK, ROOT_BUCKET, Layout
from forerun.store.disk.packs import scan_pack
from forerun.store.disk.reader import HANG_TIMEOUT_S

_MTIME_RESOLUTION_NS = 2 * 10**9  # A directory that is younger may change again and keep its modification time.


class Indexer:
    """Indexes the files and entries that a crash left out, and finds deleted and truncated files."""

    def __init__(self, layout: Layout, index: BlobIndex, damage: BlobDamageLog) -> None:
        self.bucket_count = 0
        self._layout = layout
        self._index = index
        self._damage = damage

    def update_index(self, is_rescan: bool) -> None:
        """Without is_rescan, an unchanged bucket costs one stat for its directory and one for each pack."""
        mtimes = self._index.list_buckets()
        self.bucket_count = len(mtimes)
        for bucket in {ROOT_BUCKET, *mtimes, *self._layout.list_buckets()}:
            self.update_bucket(bucket, None if is_rescan else mtimes.get(bucket, 0))

    def update_bucket(self, bucket: str, known_mtime_ns: int | None) -> None:
        """If known_mtime_ns is None, read all of the bucket's packs again."""
        directory = self._layout.get_directory(bucket)
        # The index is read before the files, and written after them, so a concurrent write never looks like damage.
        pack_sizes = self._index.list_packs(bucket)
        if not directory.is_dir():
            has_blobs = self._index.count_blobs(bucket) > 0
            if not directory.is_dir():
                self._index.remove_bucket(bucket)
                self._damage.request_repair(bucket)
                if has_blobs:
                    self._damage.report_damage(bucket, f"{directory} is missing")
            return
        mtime_ns = directory.stat().st_mtime_ns
        is_settled = time.time_ns() - mtime_ns > _MTIME_RESOLUTION_NS
        if mtime_ns != known_mtime_ns:
            indexed_digests = self._index.list_unpacked_digests(bucket)
            packs, digests = self._layout.list_files(bucket)
            if packs - pack_sizes.keys() or digests - indexed_digests:
                sync_path(directory)
                sync_path(directory.parent)
            self._update_unpacked_blobs(bucket, indexed_digests, digests)
            pack_sizes = dict.fromkeys(packs, 0) | pack_sizes
        for pack, size in pack_sizes.items():
            self._update_pack(bucket, pack, size, known_mtime_ns is None)
        if is_settled and mtime_ns != known_mtime_ns:
            self._index.set_mtime(bucket, mtime_ns)

    def _update_unpacked_blobs(self, bucket: str, indexed_digests: set[bytes], digests: set[bytes]) -> None:
        for digest in indexed_digests - digests:
            self._index.remove_blobs(bucket, NO_PACK, [digest])
            self._damage.report_damage(bucket, f"{self._layout.get_path(bucket, NO_PACK, digest)} is missing")
        extents = []
        for digest in digests - indexed_digests:
            path, hasher, size = self._layout.get_path(bucket, NO_PACK, digest), sha256(), 0
            try:
                for chunk in iterate_chunks(path):  # The file may have left the index because it is corrupt.
                    hasher.update(chunk)
                    size += len(chunk)
                if hasher.digest() == digest:
                    extents.append((digest, 0, size))
            except SlowReadError:
                if path not in list_hanging_paths(HANG_TIMEOUT_S):
                    raise
            except OSError as error:
                raise_unless_damage(error)
                self._damage.report_damage(bucket, f"blob {digest.hex()} is unreadable: {error}")
        self._index.add_blobs(bucket, NO_PACK, extents)

    def _update_pack(self, bucket: str, pack: int, indexed_size: int, is_rescan: bool) -> None:
        path = self._layout.get_path(bucket, pack)
        extents = []
        problem, start_offset = "", 0
        try:
            size = path.stat().st_size
            if size < indexed_size:
                problem = f"{path} is truncated from {indexed_size} to {size} bytes"
            if size != indexed_size or is_rescan:
                start_offset = 0 if is_rescan or problem else indexed_size
                extents = scan_pack(path, start_offset)
        except SlowReadError as error:
            if path not in list_hanging_paths(HANG_TIMEOUT_S):
                raise
            problem = str(error)
        except OSError as error:
            raise_unless_damage(error)
            problem = f"{path} is unreadable: {error.strerror}"
        if problem and indexed_size:
            self._index.remove_pack(bucket, pack)
        self._index.add_blobs(bucket, pack, extents, start_offset)
        if problem and indexed_size:
            self._damage.report_damage(bucket, problem)
