"""Receives large bodies in child processes, which pass them on through sockets.

Python takes the GIL for each TLS record of 16 KiB. The threads of one process therefore receive only about 270 MB/s
together, and delay its event loop. See journal/s3-client.md.
"""

import atexit
import os
import pickle
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import contextmanager, suppress

from forerun.machine import get_core_count

MAX_PROCESS_COUNT = 16
IDLE_TIMEOUT_S = 30.0

_MAX_MESSAGE_BYTES = 1 << 16
# Each chunk takes the GIL three times: after it is received, hashed and written.
_MIN_CHUNK_BYTES, _MAX_CHUNK_BYTES = 1 << 20, 4 << 20


class _Receiver:
    def __init__(self) -> None:
        self.call_count = 0
        self.control, child_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with child_control:
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__],
                stdin=child_control.fileno(),
                stdout=subprocess.DEVNULL,
                env={**os.environ, "PYTHONPATH": os.pathsep.join(map(str, sys.path))},
                process_group=0,  # Ctrl-C reaches only the parent.
            )

    def close(self) -> None:
        self.control.close()
        self.process.kill()
        self.process.wait()


_receivers: list[_Receiver] = []
_lock = threading.Lock()


def receive_chunks(
    produce_chunks: Callable[[], Iterable[memoryview]], size: int, on_start: Callable[[socket.socket], object]
) -> Generator[memoryview, None, None]:
    """Yield the size bytes of produce_chunks, which is pickled, or raise its exception or an OSError.

    Each chunk is overwritten by the next. on_start gets a socket whose shutdown ends the call at its next chunk,
    even at an empty one.
    """
    buffer = memoryview(bytearray(min(max(size // 8, _MIN_CHUNK_BYTES), _MAX_CHUNK_BYTES, size)))
    with _start_call() as (data, errors):
        on_start(data)
        data.sendall(pickle.dumps(produce_chunks))
        while size and (byte_count := data.recv_into(buffer[:size], 0, socket.MSG_WAITALL)):
            size -= byte_count
            yield buffer[:byte_count]
        if size:
            errors.shutdown(socket.SHUT_RD)  # An exception precedes the end of data, unless the call was ended.
            message = errors.recv(_MAX_MESSAGE_BYTES)
            raise pickle.loads(message) if message else ConnectionError("the process that receives it has ended")


@atexit.register
def close_receivers() -> None:
    while _receivers:
        _receivers.pop().close()


@contextmanager
def _start_call() -> Iterator[tuple[socket.socket, socket.socket]]:
    """Yield the socket for the call and its bytes, and that for its exception."""
    (data, child_data), (errors, child_errors) = socket.socketpair(), socket.socketpair(type=socket.SOCK_SEQPACKET)
    with data, errors:
        with child_data, child_errors, _lock:
            receiver = _send_sockets([child_data.fileno(), child_errors.fileno()])
            receiver.call_count += 1
        try:
            yield data, errors
        finally:
            with _lock:
                receiver.call_count -= 1


def _send_sockets(descriptors: list[int]) -> _Receiver:
    while True:
        if all(each.call_count for each in _receivers) and len(_receivers) < min(get_core_count(), MAX_PROCESS_COUNT):
            _receivers.append(_Receiver())
        receiver = min(_receivers, key=lambda each: each.call_count)
        with suppress(ConnectionError):  # It has been idle, or was killed.
            socket.send_fds(receiver.control, [b"call"], descriptors)
            return receiver
        _receivers.remove(receiver)
        receiver.close()


def _serve_call(descriptors: list[int]) -> None:
    data, errors = (socket.socket(fileno=each) for each in descriptors)
    with data, errors, suppress(OSError):  # The parent has ended the call.
        data.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _MIN_CHUNK_BYTES)
        try:
            with data.makefile("rb") as call:
                produce_chunks = pickle.load(call)
            for chunk in produce_chunks():
                data.sendall(chunk)
        except Exception as error:
            errors.send(pickle.dumps(error))


def _serve_parent() -> None:
    control = socket.socket(fileno=0)
    control.settimeout(IDLE_TIMEOUT_S)
    while True:
        try:
            message, descriptors, _, _ = socket.recv_fds(control, _MAX_MESSAGE_BYTES, 2)
        except TimeoutError:
            if threading.active_count() == 1:
                return
            continue
        if not message:
            return
        threading.Thread(target=_serve_call, args=(descriptors,), daemon=True).start()


if __name__ == "__main__":
    _serve_parent()
