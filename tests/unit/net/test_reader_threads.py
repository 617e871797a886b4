"""Reads end with an error while every reader thread hangs."""

import asyncio
import math
import os

import pytest

from forerun.blobs import reads
from forerun.blobs.protocol import SlowReadError
from forerun.blocking import ThreadPool
from tests.harness.coroutines import run_async


@run_async
async def test_queued_read_times_out_while_every_thread_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(reads, "_READER_POOL", pool := ThreadPool("reader", 1))
    os.mkfifo(path := tmp_path / "fifo")
    hanging_read = pool.start_call(lambda: os.close(os.open(path, os.O_RDONLY)))
    calls = []
    try:
        with pytest.raises(SlowReadError):
            await asyncio.wait_for(reads.run_reads(lambda: calls.append(None), 0.2), 10)
    finally:
        descriptor = os.open(path, os.O_RDWR)
        await hanging_read
        os.close(descriptor)
    assert await reads.run_reads(calls.copy, math.inf) == []  # The abandoned read has left the queue without running.
