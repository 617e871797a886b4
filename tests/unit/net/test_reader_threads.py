"""Reads end with an error while every reader thread hangs."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from forerun.blobs import reads
from forerun.blobs.protocol import SlowReadError
from tests.harness.coroutines import run_async


@run_async
async def test_queued_read_times_out_while_every_thread_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(reads, "_READER_POOL", pool := ThreadPoolExecutor(1))
    os.mkfifo(path := tmp_path / "fifo")
    hanging_read = pool.submit(lambda: os.close(os.open(path, os.O_RDONLY)))
    try:
        with pytest.raises(SlowReadError):
            await asyncio.wait_for(reads.run_reads(lambda: None, 0.2), 10)
    finally:
        descriptor = os.open(path, os.O_RDWR)
        hanging_read.result()
        os.close(descriptor)
        pool.shutdown()
