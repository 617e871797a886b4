import asyncio
import socket
from contextlib import closing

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
