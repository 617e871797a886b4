from hashlib import sha256

import pytest

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.worker.cache import page_cache
from forerun.worker.cache.blob_files import BlobFiles
from forerun.worker.cache.local_blobs import LocalBlobs
from forerun.worker.cache.packs import MAX_PACKED_BLOB_BYTES, PackStore
from forerun.worker.cache.page_cache import read_cached_file
from tests.harness.coroutines import run_async


@pytest.mark.parametrize(("size", "expected"), [(2, b"ab"), (10, b"abcd"), (0, b"")])
def test_cached_file_is_read_only_if_libc_can_avoid_blocking(tmp_path, monkeypatch, size, expected):
    (path := tmp_path / "file").write_bytes(b"abcd")
    assert read_cached_file(path, size) == expected
    monkeypatch.setattr(page_cache, "_preadv2", None)
    assert read_cached_file(path, size) is None


@run_async
async def test_cached_reply_is_bounded_and_ends_before_a_blob_that_needs_a_thread(tmp_path):
    blobs = LocalBlobs(BlobFiles(tmp_path), packs := PackStore(tmp_path))
    contents = [bytes([index]) * MAX_PACKED_BLOB_BYTES for index in range(20)]
    digests = [sha256(data).digest() for data in contents]
    await blobs.write_blobs(dict(zip(digests, contents, strict=True)))
    for _ in ("in memory", "in packs"):
        assert blobs.read_cached_entries(digests, CHUNK_BYTES) == contents[: CHUNK_BYTES // MAX_PACKED_BLOB_BYTES]
        assert blobs.read_cached_entries([digests[0], bytes(32), digests[1]], CHUNK_BYTES) == contents[:1]
        await packs.write_changes()
    packs.locate_blob(digests[0])[0].write_bytes(bytes(1000))
    assert blobs.read_cached_entries(digests, CHUNK_BYTES) == []
