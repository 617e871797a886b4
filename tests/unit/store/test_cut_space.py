"""A store's reservations for cuts."""

import random
from hashlib import sha256
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from forerun.sink.blob_protocol import ReleaseCutSpace, ReserveCutSpace, get_retained_bucket, get_staging_bucket
from forerun.store.cut_space import CutSpace
from forerun.store.disk.index import BLOB_OVERHEAD_BYTES
from forerun.store.disk.storage import BlobStorage
from tests.harness.coroutines import run_async

KILOBYTE = 1000
CAPACITY_BYTES = 1000 * KILOBYTE


class Store:
    def __init__(self, directory, monkeypatch):
        self.storage, self.ended_keys, self.free_bytes = BlobStorage(directory / "blobs"), set(), CAPACITY_BYTES
        monkeypatch.setattr("forerun.store.space._measure_space", lambda _: (CAPACITY_BYTES, self.free_bytes, 0))
        self.space = CutSpace(self.storage, self.ended_keys.__contains__)

    async def reserve_kilobytes(self, job_key, kilobytes, is_required=True, digest=None):
        sizes = {digest or random.randbytes(32): kilobytes * KILOBYTE - BLOB_OVERHEAD_BYTES}
        return await self.space.reserve_space(ReserveCutSpace(job_key, sizes, is_required))

    async def store_cut(self, job_key, kilobytes):
        data = random.randbytes(kilobytes * KILOBYTE - BLOB_OVERHEAD_BYTES)
        await self.storage.write_blobs(get_retained_bucket(f"{0:032}-{job_key}"), {sha256(data).digest(): data})
        self.free_bytes -= kilobytes * KILOBYTE


@pytest.fixture
def store(tmp_path, monkeypatch):
    return Store(tmp_path, monkeypatch)


@pytest.mark.parametrize("unprotected_bytes", [0, 800 * KILOBYTE])
@run_async
async def test_optional_cut_takes_no_space_of_only_copies(store, unprotected_bytes):
    await store.storage.check_disk()
    store.free_bytes = 200 * KILOBYTE
    store.storage.space.set_cache(
        SimpleNamespace(size_bytes=800 * KILOBYTE, count_unprotected_bytes=lambda: unprotected_bytes)
    )

    assert await store.reserve_kilobytes(1, 300, is_required=False) == bool(unprotected_bytes)
    assert await store.reserve_kilobytes(1, 300)


@run_async
async def test_optional_cuts_leave_half_of_the_space(store):
    await store.storage.check_disk()
    await store.store_cut(1, 300)

    assert not await store.reserve_kilobytes(1, 201, is_required=False)
    assert await store.reserve_kilobytes(2, 200, is_required=False)
    assert await store.reserve_kilobytes(1, 500)
    assert not await store.reserve_kilobytes(1, 1)


@run_async
async def test_cuts_are_counted_again_only_near_a_limit(store, monkeypatch):
    await store.storage.check_disk()
    monkeypatch.setattr(store.storage, "count_retained_bytes", AsyncMock(wraps=store.storage.count_retained_bytes))
    for now, kilobytes, expected_count in (0, 100, 1), (2, 100, 1), (4, 100, 2):
        monkeypatch.setattr("forerun.store.cut_space.time", SimpleNamespace(monotonic=lambda now=now: now))
        assert await store.reserve_kilobytes(1, kilobytes)
        assert store.storage.count_retained_bytes.call_count == expected_count


@pytest.mark.parametrize("change", ["ended", "blocked", "released"])
@run_async
async def test_other_jobs_share_a_quarter_while_the_largest_can_continue(store, change, monkeypatch):
    await store.storage.check_disk()
    assert await store.reserve_kilobytes(1, 400, digest=bytes(32))
    assert await store.reserve_kilobytes(2, 200)
    assert await store.reserve_kilobytes(3, 50)
    assert not await store.reserve_kilobytes(2, 100)

    if change == "ended":
        store.ended_keys.add(1)
    elif change == "blocked":
        assert not await store.reserve_kilobytes(1, 700)
        assert not await store.reserve_kilobytes(2, 100)  # Deletions may be under way.
        monkeypatch.setattr("forerun.store.cut_shares.STALL_TIMEOUT_S", 1e-9)
        assert not await store.reserve_kilobytes(1, 700)
    else:
        await store.space.release_space(ReleaseCutSpace(1, [bytes(32)]))

    assert await store.reserve_kilobytes(2, 100)


@run_async
async def test_deletion_of_small_blobs_frees_the_log_of_the_index(tmp_path):
    storage, bucket = BlobStorage(tmp_path / "blobs"), get_staging_bucket("0" * 32)
    await storage.check_disk()
    blobs = {sha256(data := b"%d" % index).digest(): data for index in range(2000)}
    await storage.write_blobs(bucket, blobs)

    await storage.delete_blobs(bucket, blobs)

    assert [path.stat().st_size for path in tmp_path.glob("blobs/*-wal")] == [0]


@run_async
async def test_log_of_the_index_stays_within_the_reserve(tmp_path, monkeypatch):
    reserve_bytes = 4 << 20
    monkeypatch.setattr("forerun.store.space._measure_space", lambda _: (1 << 30, 1 << 30, reserve_bytes))
    storage = BlobStorage(tmp_path / "blobs")
    await storage.check_disk()

    for _ in range(60):
        blobs = {sha256(data := random.randbytes(8)).digest(): data for _ in range(200)}
        await storage.write_blobs("0" * 32, blobs)

    assert next(tmp_path.glob("blobs/*-wal")).stat().st_size < reserve_bytes
