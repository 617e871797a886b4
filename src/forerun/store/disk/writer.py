"""Writes and deletes a store's blobs. Every method blocks, and several threads may call them at once."""

import os
import secrets
import shutil
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from forerun.atomic import sync_path
from forerun.blobs.files import PartialFile, check_digest
from forerun.blobs.protocol import CHUNK_BYTES
from forerun.blobs.reads import forget_reads
from forerun.store.disk.index import BlobIndex
from forerun.store.disk.layout import NO_PACK, ROOT_BUCKET, Layout
from forerun.store.disk.packs import Extent, append_entries, deallocate_gaps, encode_entries, write_durably

MAX_PACK_BYTES = 64 << 20
_PROBE_BYTES = 64 << 10


class BlobWriter:
    """A blob is durable before it enters the index."""

    def __init__(self, layout: Layout, index: BlobIndex) -> None:
        self.deleted_count = 0
        self.created_bucket_count = 0
        self._layout = layout
        self._index = index
        # By bucket, the number and size of each pack that this process began and that no thread is appending to. The
        # pack of an earlier process may end in a torn entry, so it is never continued.
        self._idle_packs: defaultdict[str, list[tuple[int, int]]] = defaultdict(list)
        self._open_packs: set[int] = set()  # Those, and the ones that a thread is appending to.
        self._sparse_packs: defaultdict[str, set[int]] = defaultdict(set)  # By bucket: those with a deleted blob.

    def write_blobs(self, bucket: str, blobs: Mapping[bytes, bytes], max_packed_bytes: int = CHUNK_BYTES) -> None:
        for digest, data in blobs.items():
            check_digest(digest, sha256(data).digest())
        present = self._index.find_locations(blobs, [bucket])
        small_blobs = {}
        for digest, data in blobs.items():
            if digest in present:
                continue
            if len(data) <= max_packed_bytes:
                small_blobs[digest] = data
                continue
            with PartialFile(self._layout.temporary_directory) as file, open(file.path, "xb") as output:
                write_durably(output.fileno(), memoryview(data), 0, is_aligned=False)
                self.install_files(bucket, {digest: file.path})
        if small_blobs:
            entries, extents = encode_entries(small_blobs)
            self.write_entries(bucket, memoryview(entries), extents, is_aligned=False)

    def write_entries(self, bucket: str, entries: memoryview, extents: list[Extent], is_aligned: bool) -> None:
        """Append the result of encode_entries to a pack. The caller has checked the digests."""
        pack, size = self._take_pack(bucket)
        self._open_packs.add(pack)
        try:
            start = append_entries(self._layout.get_path(bucket, pack), size, entries, is_aligned)
            extents = [(digest, start + offset, blob_size) for digest, offset, blob_size in extents]
            self._index.add_blobs(bucket, pack, extents, start_offset=size)
        except BaseException:
            self._open_packs.discard(pack)
            raise
        if (size := start + len(entries)) < MAX_PACK_BYTES:
            self._idle_packs[bucket].append((pack, size))
        else:
            self._open_packs.discard(pack)

    def install_files(self, bucket: str, paths: Mapping[bytes, Path]) -> None:
        """Take over the flushed file of each digest."""
        directory, extents = self.create_bucket(bucket), []
        for digest, path in paths.items():
            extents.append((digest, 0, path.stat().st_size))
            forget_reads(path.replace(self._layout.get_path(bucket, NO_PACK, digest)))
        sync_path(directory)
        self._index.add_blobs(bucket, NO_PACK, extents)

    def link_files(self, bucket: str, sources: Mapping[bytes, Path]) -> None:
        """Share the durable files of other buckets. The file system frees one with the last of its buckets."""
        directory, extents = self.create_bucket(bucket), []
        for digest, source in sources.items():
            with PartialFile(self._layout.temporary_directory) as file:
                try:
                    os.link(source, file.path)
                except OSError:  # The source was deleted, or it has too many links. The blob is then fetched again.
                    continue
                extents.append((digest, 0, file.path.stat().st_size))
                forget_reads(file.path.replace(self._layout.get_path(bucket, NO_PACK, digest)))
        sync_path(directory)
        self._index.add_blobs(bucket, NO_PACK, extents)

    def create_bucket(self, bucket: str) -> Path:
        directory = self._layout.get_directory(bucket)
        if not directory.is_dir():
            directory.mkdir(exist_ok=True)
            self.created_bucket_count += 1
        sync_path(directory.parent)  # Also if it existed: its creator may not have flushed it yet.
        return directory

    def create_directories(self) -> None:
        layout = self._layout
        for directory in (layout.root, layout.buckets_directory, layout.temporary_directory):
            if not directory.is_dir():
                directory.mkdir(mode=0o700, parents=True)
                sync_path(directory.parent)

    def delete_temporary_files(self) -> None:
        """Their directory stays, because a full disk could not create it again."""
        for path in self._layout.temporary_directory.iterdir():
            (shutil.rmtree if path.is_dir() else os.unlink)(path)

    def probe_disk(self, bucket: str) -> None:
        """Raise OSError unless a file can be written to bucket and read back."""
        self.create_directories()
        directory = self._layout.buckets_directory if bucket == ROOT_BUCKET else self.create_bucket(bucket)
        with PartialFile(self._layout.temporary_directory) as file:
            file.path.write_bytes(bytes(_PROBE_BYTES))
            sync_path(file.path)
            with open(file.path, "rb") as written:
                os.posix_fadvise(written.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                os.pread(written.fileno(), _PROBE_BYTES, 0)
            file.path.replace(directory / "probe").unlink()

    def delete_bucket(self, bucket: str) -> None:
        """No write to bucket may be in progress."""
        self._open_packs.difference_update([pack for pack, _ in self._idle_packs.pop(bucket, ())])
        self._sparse_packs.pop(bucket, None)
        self.deleted_count += self._index.count_blobs(bucket)
        self._index.remove_bucket(bucket)
        shutil.rmtree(self._layout.get_directory(bucket))

    def delete_blobs(self, bucket: str, digests: Collection[bytes]) -> None:
        """A packed blob takes space until its pack is compacted, and returns if the pack is indexed again."""
        by_pack = defaultdict(list)
        for location in self._index.find_locations(digests, [bucket]).values():
            by_pack[location.pack].append(location.digest)
        for pack, deleted in by_pack.items():
            self._index.remove_blobs(bucket, pack, deleted)
            self.deleted_count += len(deleted)
        self._index.flush_log()
        for digest in by_pack.pop(NO_PACK, ()):
            self._layout.get_path(bucket, NO_PACK, digest).unlink(missing_ok=True)
        self._compact_packs(bucket, by_pack)

    def compact_bucket(self, bucket: str) -> None:
        """Free the space of the deleted blobs, including those that an earlier process deleted."""
        self._sparse_packs.pop(bucket, None)
        self._compact_packs(bucket, self._index.list_packs(bucket))

    def has_sparse_packs(self, bucket: str) -> bool:
        """Return whether the last deletion or compaction in bucket has left space to be freed."""
        return bool(self._sparse_packs.get(bucket))

    def _compact_packs(self, bucket: str, packs: Iterable[int]) -> None:
        self._sparse_packs[bucket].update(packs)
        for pack in self._sparse_packs[bucket].copy():
            if self._compact_pack(bucket, pack):
                self._sparse_packs[bucket].remove(pack)
        self._index.truncate_log()

    def _compact_pack(self, bucket: str, pack: int) -> bool:
        """Move the blobs of a pack that is half empty to a new one. Returns False if that has to be tried again."""
        for entry in [entry for entry in self._idle_packs[bucket].copy() if entry[0] == pack]:
            with suppress(ValueError):  # Another thread has taken it.
                self._idle_packs[bucket].remove(entry)
                self._open_packs.discard(pack)
        if pack in self._open_packs:
            return False
        if 0 < self._index.get_indexed_size(bucket, pack) < 2 * self._index.count_packed_bytes(bucket, pack):
            return True
        path, locations = self._layout.get_path(bucket, pack), self._index.list_packed_locations(bucket, pack)
        if not (indexed_size := self._index.get_indexed_size(bucket, pack)):
            return False  # A failed read has removed blobs from locations that were not deleted.
        live_bytes = sum(each.size for each in locations)
        if not self._has_space(live_bytes):
            with suppress(OSError):
                deallocate_gaps(path, [(each.digest, each.offset, each.size) for each in locations], indexed_size)
            if not self._has_space(live_bytes):
                return False
        try:
            content = path.read_bytes() if locations else b""
        except OSError:  # A read or the scrub reports the damage, as it does that of a corrupt blob.
            return True
        blobs = {each.digest: content[each.offset : each.offset + each.size] for each in locations}
        if any(sha256(data).digest() != digest for digest, data in blobs.items()):
            return True
        if blobs:
            entries, extents = encode_entries(blobs)
            self.write_entries(bucket, memoryview(entries), extents, is_aligned=False)
        self._index.remove_pack(bucket, pack)
        self._index.flush_log()
        path.unlink(missing_ok=True)
        return True

    def _has_space(self, byte_count: int) -> bool:
        return 2 * byte_count <= shutil.disk_usage(self._layout.root).free

    def delete_migrated_files(self) -> None:
        """Delete the files of ROOT_BUCKET whose blobs are in another bucket by now."""
        if migrated := self._index.list_duplicated_digests(ROOT_BUCKET):
            self._index.remove_blobs(ROOT_BUCKET, NO_PACK, migrated)
            for digest in migrated:
                self._layout.get_path(ROOT_BUCKET, NO_PACK, digest).unlink(missing_ok=True)

    def _take_pack(self, bucket: str) -> tuple[int, int]:
        """Return the number and size of a pack for this thread alone, so that no flush waits for another."""
        with suppress(IndexError, OSError):
            pack, size = self._idle_packs[bucket].pop()
            if self._layout.get_path(bucket, pack).stat().st_size == size:
                return pack, size
            self._open_packs.discard(pack)
        self.create_bucket(bucket)
        return secrets.randbits(47) + 1, 0
