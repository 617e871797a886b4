import asyncio
import socket
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import pytest

from forerun.net.reader_set import ReaderSet
from tests.harness.coroutines import run_async, wait_until


@run_async
async def test_bytes_that_arrive_during_a_pause_are_read_together_although_pauses_repeat():
    receiver, sender = socket.socketpair()
    with receiver, sender, closing(ReaderSet()) as readers:
        received = []
        readers.add_reader(receiver.fileno(), lambda: received.append(receiver.recv(10)))
        readers.pause_reading(0.5)
        for data in b"a", b"b":
            sender.send(data)
            for _ in range(3):
                await asyncio.sleep(0)
        await wait_until(lambda: readers.pause_reading(0.5) or received)
        assert received == [b"ab"]


@pytest.mark.parametrize("is_scheduled", [False, True])
@run_async
async def test_coroutine_wakes_many_times_between_two_long_rounds(monkeypatch, is_scheduled):
    """The reader is always ready. A round takes a second, in the reader or in the callback that it schedules."""
    clock, loop, wake_up_times = SimpleNamespace(now=1), asyncio.get_running_loop(), []
    monkeypatch.setattr("forerun.net.reader_set.monotonic", lambda: clock.now)

    def advance_clock():
        clock.now += 1

    receiver, sender = socket.socketpair()
    with receiver, sender, closing(ReaderSet()) as readers:
        sender.send(b"never read")
        readers.add_reader(receiver.fileno(), partial(loop.call_soon, advance_clock) if is_scheduled else advance_clock)
        while clock.now < 6:
            await asyncio.sleep(0)
            wake_up_times.append(clock.now)

    assert all(wake_up_times.count(time) >= 6 for time in range(2, 6))
