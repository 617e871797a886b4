"""Concurrent writes share a flush, and none returns before its own blobs are durable."""

import asyncio
from hashlib import sha256

import pytest

from forerun.blobs.files import DigestMismatchError
from forerun.store.disk.batcher import WriteBatcher
from tests.harness.coroutines import run_async


@pytest.mark.parametrize("fault", ["error", "cancellation"])
@run_async
async def test_next_caller_repeats_a_batch_that_did_not_become_durable(fault):
    flushes = asyncio.Queue()

    async def flush_blobs(bucket, blobs):
        flushes.put_nowait((set(blobs.values()), outcome := asyncio.Future()))
        await outcome

    def start_write(data):
        return asyncio.create_task(batcher.write_blobs("bucket", {sha256(data).digest(): data}))

    batcher = WriteBatcher(flush_blobs)
    first, second, third = map(start_write, [b"a", b"b", b"c"])
    contents, outcome = await flushes.get()
    assert contents == {b"a"}
    with pytest.raises(DigestMismatchError):
        await batcher.write_blobs("bucket", {bytes(32): b"corrupt"})
    outcome.set_result(None)
    await first

    contents, outcome = await flushes.get()
    assert contents == {b"b", b"c"}
    fourth = start_write(b"d")
    if fault == "error":
        outcome.set_exception(OSError())
    else:
        second.cancel()
    with pytest.raises(OSError if fault == "error" else asyncio.CancelledError):
        await second

    for write, expected in ((third, {b"b", b"c"}), (fourth, {b"d"})):
        contents, outcome = await flushes.get()
        assert contents == expected and not write.done()
        outcome.set_result(None)
        await write
