"""The order in which writes enter a store's window, and the flushes within a large one."""

import asyncio
import io
import os
from hashlib import sha256
from types import SimpleNamespace

from forerun.sink.upload_stream import FILE_HEADER
from forerun.store.disk.packs import append_entries
from forerun.store.disk.window import SEGMENT_BYTES, WINDOW_BYTES, WriteWindow
from forerun.store.receivers.process import _Receiver
from tests.harness.coroutines import run_async


@run_async
async def test_small_write_passes_waiting_segments_and_a_cancelled_one_frees_its_share():
    window, order, finish = WriteWindow(), [], asyncio.Event()

    async def write_bytes(name, byte_count):
        async with window.admit_write(byte_count):
            order.append(name)
            await finish.wait()

    segment_count = WINDOW_BYTES // SEGMENT_BYTES
    tasks = [asyncio.create_task(write_bytes(index, SEGMENT_BYTES)) for index in range(segment_count + 3)]
    tasks.append(asyncio.create_task(write_bytes("small", 100)))
    await asyncio.sleep(0.01)
    assert order == [*range(segment_count)]

    for index in (segment_count, 0):
        tasks.pop(index).cancel()
    await asyncio.sleep(0.01)
    assert order[segment_count:] == ["small", segment_count + 1]
    finish.set()
    await asyncio.gather(*tasks)


@run_async
async def test_stream_of_small_writes_does_not_starve_a_segment():
    window, admitted_bytes = WriteWindow(), 0

    async def write_continuously():
        nonlocal admitted_bytes
        while True:
            async with window.admit_write(1 << 20):
                admitted_bytes += 1 << 20
                await asyncio.sleep(0)

    writers = [asyncio.create_task(write_continuously()) for _ in range(20)]
    await asyncio.sleep(0)
    async with asyncio.timeout(10), window.admit_write(SEGMENT_BYTES):
        assert admitted_bytes <= 2 * len(writers) * SEGMENT_BYTES
    for writer in writers:
        writer.cancel()


def test_large_append_to_a_pack_is_flushed_in_segments(tmp_path, monkeypatch):
    flushed_sizes = []
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: flushed_sizes.append(os.fstat(descriptor).st_size))

    append_entries(tmp_path / "pack", 0, memoryview(bytes(2 * SEGMENT_BYTES + 1)), is_aligned=False)

    assert flushed_sizes == [SEGMENT_BYTES, 2 * SEGMENT_BYTES, 2 * SEGMENT_BYTES + 1]


def test_receiver_flushes_each_segment_of_a_file(tmp_path, monkeypatch):
    flushed_sizes, data = [], bytes(2 * SEGMENT_BYTES + 1)
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: flushed_sizes.append(os.fstat(descriptor).st_size))
    stream = io.BytesIO(FILE_HEADER.pack(sha256(data).digest(), len(data)) + data)
    connection = SimpleNamespace(recv_into=lambda buffer, size: stream.readinto(buffer))

    _Receiver(SimpleNamespace(directory=tmp_path, next_address=None), connection).receive_file()

    assert flushed_sizes == [SEGMENT_BYTES, 2 * SEGMENT_BYTES]
