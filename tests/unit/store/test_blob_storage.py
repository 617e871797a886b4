"""One store's disk, with no peers: whatever happens to its files, it serves nothing wrong and reports the damage."""

import asyncio
import errno
import os
import random
import shutil
import threading
from contextlib import ExitStack, asynccontextmanager, suppress
from hashlib import sha256
from unittest.mock import Mock

import pytest

from forerun.blobs.files import DigestMismatchError
from forerun.blobs.protocol import CHUNK_BYTES, SLOW_READ_S, SlowReadError
from forerun.blocking import ThreadPool
from forerun.errors import ClusterUnavailableError
from forerun.store.disk.packs import encode_entries, parse_entries
from forerun.store.disk.storage import DISK_ERRORS, BlobStorage
from tests.harness.blob_files import corrupt_blobs, find_blob_path, list_blobs, make_reads_fail, make_reads_hang
from tests.harness.coroutines import run_async, wait_until

BUCKET, OTHER_BUCKET = "a" * 32, "b" * 32


def create_blobs(*sizes):
    return {sha256(data).digest(): data for data in (random.Random(size).randbytes(size) for size in sizes)}


BLOBS = create_blobs(1, 0, 5000, CHUNK_BYTES, CHUNK_BYTES + 1)
*_, LAST_PACKED, UNPACKED = BLOBS


@asynccontextmanager
async def open_storage(data_dir):
    storage = BlobStorage(data_dir / "blobs")
    try:
        for _ in range(2):  # The first check may find the index corrupt.
            await storage.check_disk()
        yield storage
    finally:
        storage.close()


async def read_blobs(storage, digests=BLOBS):
    return await storage.read_blobs(digests, SLOW_READ_S)


def test_damage_to_one_record_spares_the_rest_of_its_pack():
    content, extents = encode_entries(create_blobs(10, 0, 20))
    for position in range(len(content)):
        complete_count = sum(offset + size <= position for _, offset, size in extents)
        assert parse_entries(content[:position]) == extents[:complete_count]
        for bit in range(8):
            flipped = content[:position] + bytes([content[position] ^ 1 << bit]) + content[position + 1 :]
            assert parse_entries(flipped) == extents[:complete_count] + extents[complete_count + 1 :]


@run_async
async def test_small_writes_share_a_pack_and_a_repeated_write_adds_nothing(tmp_path):
    blobs = create_blobs(*range(50))
    async with open_storage(tmp_path) as storage:
        for digest, data in [*blobs.items()] * 2:
            await storage.write_blobs(BUCKET, {digest: data})
        with pytest.raises(DigestMismatchError):
            await storage.write_blobs(BUCKET, {bytes(32): b"other"})
        assert await read_blobs(storage, blobs) == blobs
    (pack,) = (tmp_path / "blobs/groups" / BUCKET).iterdir()
    assert [digest for digest, _, _ in parse_entries(pack.read_bytes())] == list(blobs)


@run_async
async def test_concurrent_adoptions_share_a_lookup_and_each_returns_its_own_missing_digests(tmp_path, monkeypatch):
    own, other, absent = create_blobs(1), create_blobs(2), create_blobs(*range(3, 23))
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, own)
        await storage.write_blobs(OTHER_BUCKET, other)
        monkeypatch.setattr(storage._index, "find_digests", find_digests := Mock(wraps=storage._index.find_digests))
        requests = [[*own, digest] for digest in absent]
        results = await asyncio.gather(*(storage.adopt_blobs(BUCKET, each) for each in [*requests, list(other)]))

        assert results == [*([digest] for digest in absent), []]
        assert find_digests.call_count == 5  # Two for each of two batches, and one after the adoption.
        assert await storage.find_missing_digests(BUCKET, other) == []


@pytest.mark.parametrize("fault", ["old", "deleted", "truncated", "overwritten"])
@run_async
async def test_blobs_survive_the_loss_of_the_index(tmp_path, fault):
    """An old index is what a power loss leaves."""
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, create_blobs(1))
        old_contents = {path: path.read_bytes() for path in tmp_path.glob("blobs/index*")}
        await storage.write_blobs(BUCKET, BLOBS)
        await storage.write_fingerprint(BUCKET, b"complete")
    (index,) = tmp_path.glob("blobs/index*")
    contents = {
        "old": old_contents,
        "truncated": {index: index.read_bytes()[:9000]},
        "overwritten": {index: b"x" * 999},
    }
    index.unlink()
    for path, content in contents.get(fault, {}).items():
        path.write_bytes(content)
    with open(find_blob_path(tmp_path, LAST_PACKED), "ab") as pack:
        pack.write(b"torn record")
    async with open_storage(tmp_path) as storage:
        assert await read_blobs(storage) == BLOBS
        assert not any((await storage.read_fingerprints()).values())


@run_async
async def test_flipped_bits_in_the_index_serve_nothing_wrong_and_lose_nothing(tmp_path):
    blobs = create_blobs(*range(150))
    async with open_storage(tmp_path / "original") as storage:
        await storage.write_blobs(BUCKET, blobs)
    for seed in range(300, 360):
        data_dir = shutil.copytree(tmp_path / "original", tmp_path / "copy")
        (index,) = data_dir.glob("blobs/index*")
        content, generator = bytearray(index.read_bytes()), random.Random(seed)
        for offset in generator.sample([offset for offset, byte in enumerate(content) if byte], 1 + seed % 8):
            content[offset] ^= 1 << generator.randrange(8)
        index.write_bytes(content)
        async with open_storage(data_dir) as storage:
            with suppress(*DISK_ERRORS):
                assert (await read_blobs(storage, blobs)).items() <= blobs.items()
                await storage.rescan_bucket(BUCKET)
            await storage.check_disk()
            assert await read_blobs(storage, blobs) == blobs, f"seed={seed}"
        shutil.rmtree(data_dir)


@pytest.mark.parametrize("digest", [LAST_PACKED, UNPACKED], ids=["packed", "unpacked"])
@pytest.mark.parametrize("fault", ["flip", "truncate", "delete", "delete directory", "EIO"])
@run_async
async def test_damage_is_reported_and_a_new_copy_replaces_it(tmp_path, fault, digest):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        path = find_blob_path(tmp_path, digest)
        {
            "flip": lambda: corrupt_blobs(tmp_path, {digest}),
            "truncate": lambda: os.truncate(path, path.stat().st_size - 1),
            "delete": path.unlink,
            "delete directory": lambda: shutil.rmtree(path.parent),
            "EIO": lambda: make_reads_fail(path),
        }[fault]()
        if fault in ("flip", "EIO") or (fault, digest) == ("truncate", UNPACKED):
            assert digest not in await read_blobs(storage)
        else:
            await storage.check_disk()
        assert storage.damage.take_buckets() == {BUCKET}
        assert digest in await storage.find_missing_digests(BUCKET, BLOBS)
        await storage.write_blobs(BUCKET, BLOBS)
    async with open_storage(tmp_path) as storage:
        assert await read_blobs(storage) == BLOBS
        assert storage.damage.report_count == 0


@pytest.fixture
def short_hang_timeout(monkeypatch):
    for module in ("reader", "storage", "indexer"):
        monkeypatch.setattr(f"forerun.store.disk.{module}.HANG_TIMEOUT_S", 1.5 * SLOW_READ_S)


@pytest.mark.parametrize("digest", [LAST_PACKED, UNPACKED], ids=["pack", "file"])
@run_async
async def test_file_is_served_again_when_its_hanging_read_ends(tmp_path, monkeypatch, short_hang_timeout, digest):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        os.utime(tmp_path / "blobs/groups" / BUCKET, (1, 1))
        await storage.check_disk()
        checks, resumed, pread = asyncio.create_task(storage.run_checks()), threading.Event(), os.pread
        monkeypatch.setattr(os, "pread", lambda *arguments: resumed.wait(60) and pread(*arguments))
        with pytest.raises(SlowReadError):
            await read_blobs(storage, [digest])
        await wait_until(storage.damage.take_buckets)
        resumed.set()
        async with asyncio.timeout(30):
            while await storage.find_missing_digests(BUCKET, BLOBS):
                await storage.check_disk()
        assert await read_blobs(storage) == BLOBS
        checks.cancel()


@run_async
async def test_deletion_returns_after_a_concurrent_read_has_closed_the_file(tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.store.disk.storage.SLOW_READ_S", 60)
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        started, resumed, pread = threading.Event(), threading.Event(), os.pread
        monkeypatch.setattr(os, "pread", lambda *arguments: started.set() or (resumed.wait(60) and pread(*arguments)))
        scrub = asyncio.create_task(storage.verify_blob(UNPACKED))
        await wait_until(started.is_set)
        asyncio.get_running_loop().call_later(1, resumed.set)
        await storage.delete_blobs(BUCKET, [UNPACKED])
        has_waited = resumed.is_set()
        await scrub
        assert has_waited


@run_async
async def test_compaction_keeps_a_blob_whose_pack_was_unreadable(tmp_path, monkeypatch):
    earlier, later = create_blobs(100), create_blobs(1000)
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, earlier)
        with monkeypatch.context() as patch:
            patch.setattr(os, "pread", Mock(side_effect=OSError(errno.EIO, "I/O error")))
            assert await read_blobs(storage, earlier) == {}
        await storage.write_blobs(BUCKET, later)
        await storage.delete_blobs(BUCKET, later)
        await storage.check_disk()
        assert await read_blobs(storage, earlier) == earlier


@run_async
async def test_file_whose_read_hangs_counts_as_damaged(tmp_path, short_hang_timeout):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        checks = asyncio.create_task(storage.run_checks())
        with make_reads_hang(find_blob_path(tmp_path, UNPACKED)):
            with pytest.raises(SlowReadError):
                await read_blobs(storage)
            assert await wait_until(storage.damage.take_buckets) == {BUCKET}
            await storage.write_blobs(BUCKET, BLOBS)
            assert await read_blobs(storage) == BLOBS
        checks.cancel()


@run_async
async def test_rescan_recovers_a_file_that_was_unreadable_for_a_while(tmp_path):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        contents = {path: path.read_bytes() for path in (tmp_path / "blobs/groups" / BUCKET).iterdir()}
        for path in contents:
            make_reads_fail(path)
        assert await read_blobs(storage) == {}
        for path, content in contents.items():
            path.unlink()
            path.write_bytes(content)
        await storage.rescan_bucket(BUCKET)
        assert await read_blobs(storage) == BLOBS


@run_async
async def test_failed_flush_is_not_acknowledged_and_spares_earlier_records(tmp_path, monkeypatch):
    def fail_flush(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, create_blobs(1))
        with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError):
            patch.setattr(os, "fdatasync", fail_flush)
            await storage.write_blobs(BUCKET, create_blobs(5000))
        assert "cannot write blobs" in storage.describe_problem()
        await storage.check_disk()
        assert storage.describe_problem() == ""
        assert await read_blobs(storage) == create_blobs(1)


@run_async
async def test_bucket_adopts_only_intact_blobs_and_keeps_them_when_their_origin_is_deleted(tmp_path):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS | create_blobs(77))
        corrupt_blobs(tmp_path, {LAST_PACKED})
        assert await storage.adopt_blobs(OTHER_BUCKET, BLOBS) == [LAST_PACKED]
        assert find_blob_path(tmp_path, UNPACKED).stat().st_nlink == 2
        await storage.delete_bucket(BUCKET)
        assert list_blobs(tmp_path) == (await read_blobs(storage)).keys() == BLOBS.keys() - {LAST_PACKED}


@run_async
async def test_power_loss_after_a_deletion_is_not_reported_as_damage(tmp_path, monkeypatch):
    """The directory's removal survives, and the index's log survives as of its last flush."""
    data_dir, restarted_dir, fsync = tmp_path / "running", tmp_path / "restarted", os.fsync
    async with open_storage(data_dir) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        (log_path,) = (data_dir / "blobs").glob("*-wal")
        flushed_logs = [log_path.read_bytes()]

        def record_flush(descriptor):
            fsync(descriptor)
            if os.path.samestat(os.fstat(descriptor), log_path.stat()):
                flushed_logs.append(log_path.read_bytes())

        monkeypatch.setattr(os, "fsync", record_flush)
        await storage.delete_bucket(BUCKET)
        monkeypatch.undo()
        shutil.copytree(data_dir, restarted_dir)
    (restarted_dir / log_path.relative_to(data_dir)).write_bytes(flushed_logs[-1])

    async with open_storage(restarted_dir) as storage:
        assert storage.damage.report_count == 0


@run_async
async def test_root_files_are_served_and_deleted_only_once_a_bucket_has_them(tmp_path):
    (tmp_path / "blobs").mkdir()
    unreferenced = create_blobs(77)
    for digest, data in (BLOBS | unreferenced).items():
        (tmp_path / "blobs" / digest.hex()).write_bytes(data)
    async with open_storage(tmp_path) as storage:
        assert await read_blobs(storage) == BLOBS
        assert await storage.adopt_blobs(BUCKET, BLOBS) == []
        await storage.delete_migrated_files()
    assert [path.name for path in tmp_path.glob("blobs/" + "?" * 64)] == [digest.hex() for digest in unreferenced]
    async with open_storage(tmp_path) as storage:
        assert await read_blobs(storage) == BLOBS
        assert storage.damage.report_count == 0


@run_async
async def test_corrupt_file_is_not_indexed_again(tmp_path):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
        corrupt_blobs(tmp_path, [UNPACKED])
        assert await storage.verify_blobs(BUCKET, BLOBS) == {UNPACKED}
        await storage.rescan_bucket(BUCKET)
        assert await storage.find_missing_digests(BUCKET, BLOBS) == [UNPACKED]


@pytest.mark.parametrize("digest", [LAST_PACKED, UNPACKED], ids=["packed", "unpacked"])
@pytest.mark.parametrize("damaged_bucket", [BUCKET, f"{BUCKET}-1"])
@run_async
async def test_lost_file_durably_clears_the_fingerprint_of_its_job(tmp_path, damaged_bucket, digest):
    async with open_storage(tmp_path) as storage:
        await storage.write_blobs(damaged_bucket, BLOBS)
        for bucket in (f"{BUCKET}-1", OTHER_BUCKET):
            await storage.create_bucket(bucket)
            await storage.write_fingerprint(bucket, b"complete")
    find_blob_path(tmp_path, digest).unlink()
    for _ in range(2):
        async with open_storage(tmp_path) as storage:
            assert [bucket for bucket, value in (await storage.read_fingerprints()).items() if value] == [OTHER_BUCKET]


@run_async
async def test_files_of_a_disk_that_is_mounted_late_are_never_reported_missing(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    async with open_storage(disk) as storage:
        await storage.write_blobs(BUCKET, BLOBS)
    async with open_storage(tmp_path) as storage:
        (tmp_path / "blobs").rename(tmp_path / "hidden")
        (disk / "blobs").rename(tmp_path / "blobs")
        with suppress(*DISK_ERRORS):
            assert await storage.find_missing_digests(None, BLOBS) == []
        await storage.check_disk()
        assert await read_blobs(storage) == BLOBS


@run_async
async def test_disk_has_a_problem_while_every_read_fails(tmp_path, monkeypatch):
    async with open_storage(tmp_path) as storage:
        with monkeypatch.context() as patch:
            patch.setattr(os, "pread", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
            await storage.check_disk()
            assert "input/output error" in storage.describe_problem().lower()
        await storage.check_disk()
        assert not storage.describe_problem()


@pytest.mark.parametrize("blocked", ["index", "readers"])
@run_async
async def test_disk_has_a_problem_while_every_read_hangs(tmp_path, monkeypatch, blocked):
    monkeypatch.setattr("forerun.store.disk.storage.WRITE_TIMEOUT_S", 0.2)
    monkeypatch.setattr("forerun.blobs.reads._READER_POOL", readers := ThreadPool("reader", 2))
    released = threading.Event()
    async with open_storage(tmp_path) as storage:
        with ExitStack() as stack:
            if blocked == "index":
                stack.enter_context(storage._index._lock)
            else:
                stack.callback(released.set)
                for _ in range(2):
                    readers.start_call(released.wait)
            checks = asyncio.create_task(storage.run_checks())
            await wait_until(lambda: "cannot read blobs" in storage.describe_problem())
        await wait_until(lambda: not storage.describe_problem())
        checks.cancel()
