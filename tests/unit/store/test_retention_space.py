"""A store's reservations for retained outputs."""

from hashlib import sha256
from types import SimpleNamespace

import pytest

from forerun.sink.blob_protocol import ReserveRetainedSpace, get_staging_bucket
from forerun.store.disk.storage import BlobStorage
from forerun.store.retention_space import RetentionSpace
from tests.harness.coroutines import run_async


@pytest.mark.parametrize("unprotected_bytes", [0, 800])
@run_async
async def test_reservation_takes_no_space_of_only_copies(tmp_path, monkeypatch, unprotected_bytes):
    storage = BlobStorage(tmp_path / "blobs")
    await storage.check_disk()
    monkeypatch.setattr("forerun.store.space._measure_space", lambda _: (1000, 200, 50))
    storage.space.set_cache(SimpleNamespace(size_bytes=800, count_unprotected_bytes=lambda: unprotected_bytes))

    has_space = await RetentionSpace(storage).reserve_space(ReserveRetainedSpace({bytes(32): 300}))

    assert has_space == bool(unprotected_bytes)


@run_async
async def test_deletion_of_small_blobs_frees_the_log_of_the_index(tmp_path):
    storage, bucket = BlobStorage(tmp_path / "blobs"), get_staging_bucket("0" * 32)
    await storage.check_disk()
    blobs = {sha256(data := b"%d" % index).digest(): data for index in range(2000)}
    await storage.write_blobs(bucket, blobs)

    await storage.delete_blobs(bucket, blobs)

    assert [path.stat().st_size for path in tmp_path.glob("blobs/*-wal")] == [0]
