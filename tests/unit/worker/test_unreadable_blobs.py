"""A read error does not prove that a worker's copy is corrupt, and the copy may be the last one."""

from hashlib import sha256

import pytest

from forerun.blobs.protocol import MAX_READ_S
from forerun.blobs.reads import run_reads
from forerun.blocking import run_blocking
from forerun.worker.cache.blobs import BlobCache
from tests.harness.blob_files import make_reads_fail, make_reads_fail_temporarily
from tests.harness.coroutines import run_async

DIGEST = sha256(b"data").digest()


@pytest.fixture
def cache(tmp_path):
    cache = BlobCache(tmp_path, None)
    cache.directory.write_file(DIGEST, b"data")
    cache.suspect_blobs([DIGEST])
    return cache


async def read_entries(cache):
    return await run_reads(lambda: cache.blobs.read_entries([DIGEST]), MAX_READ_S)


@run_async
async def test_copy_is_used_again_after_a_read_error(cache):
    with make_reads_fail_temporarily(cache.directory.get_path(DIGEST)):
        assert await read_entries(cache) == [None]
        await cache.hash_suspect_blobs([DIGEST])
        assert not cache.contains_blobs([DIGEST])

    assert await read_entries(cache) == [b"data"]
    await cache.hash_suspect_blobs([DIGEST])
    assert cache.contains_blobs([DIGEST])


@run_async
async def test_fetch_replaces_an_unreadable_copy(cache):
    make_reads_fail(cache.directory.get_path(DIGEST))
    await cache.hash_suspect_blobs([DIGEST])

    await cache.fetch_blobs([DIGEST], lambda _: cache.directory.write_blobs({DIGEST: b"data"}))

    assert cache.contains_blobs([DIGEST]) and await read_entries(cache) == [b"data"]


@run_async
async def test_copy_that_is_readable_again_is_not_deleted_for_its_replacement(cache):
    with make_reads_fail_temporarily(cache.directory.get_path(DIGEST)):
        await cache.hash_suspect_blobs([DIGEST])

    await run_blocking(cache.directory.delete_if_unreadable, DIGEST)

    assert cache.contains_blobs([DIGEST]) and await read_entries(cache) == [b"data"]
