"""CPU seconds per GB of the parts of a copy between workers (journal/segment-streams.md).

python -m experiments.transport.tls_records --directory /dev/shm

"socket" is an SSLSocket, which makes one system call for each record that it sends, and two for each that it receives.
A number encrypts or decrypts through a MemoryBIO, with that many KiB in one system call.
"""

import argparse
import os
import socket
import ssl
import statistics
import tempfile
import time
from collections import defaultdict
from hashlib import sha256

from forerun.blobs.protocol import CHUNK_BYTES, SEGMENT_BYTES
from forerun.cluster.certificates import create_authority, issue_credentials
from forerun.net.tls import Role, create_context

SEGMENT_COUNT = 100
TOTAL_GB = SEGMENT_COUNT * SEGMENT_BYTES / 1e9
VARIANTS = [(0, 0), (64, 0), (256, 0), (1024, 0), (256, 64), (256, 256)]  # KiB of the sender and of the receiver.


class BatchedStream:
    def __init__(self, connection, context, is_server, batch_bytes):
        self._connection, self._incoming, self._outgoing = connection, ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server)
        self._buffer = memoryview(bytearray(batch_bytes))
        self._call_until_done(self._tls.do_handshake)
        connection.sendall(self._outgoing.read())

    def _call_until_done(self, function, *arguments):
        while True:
            try:
                return function(*arguments)
            except ssl.SSLWantReadError:
                if self._outgoing.pending:
                    self._connection.sendall(self._outgoing.read())
                self._incoming.write(self._buffer[: self._connection.recv_into(self._buffer)])

    def sendall(self, data):
        for start in range(0, len(data), len(self._buffer)):
            self._tls.write(data[start : start + len(self._buffer)])
            self._connection.sendall(self._outgoing.read())

    def recv_into(self, buffer, size):
        return self._call_until_done(self._tls.read, size, buffer)


def wrap_connection(connection, credentials, is_server, batch_kib):
    connection.settimeout(30)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    context = create_context(credentials, is_server)
    if batch_kib:
        return BatchedStream(connection.dup(), context, is_server, batch_kib << 10)
    return context.wrap_socket(connection.dup(), server_side=is_server)


def measure_stream(credentials, sender_kib, receiver_kib):
    """Return the CPU seconds of the sender and of the receiver, which sets SO_RCVLOWAT as a decryptor does."""
    buffer = memoryview(bytearray(SEGMENT_BYTES))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if not (pid := os.fork()):
            stream = wrap_connection(listener.accept()[0], credentials, True, sender_kib)
            for _ in range(SEGMENT_COUNT * SEGMENT_BYTES // CHUNK_BYTES):
                stream.sendall(buffer[:CHUNK_BYTES])
            os._exit(0)
        connection = socket.create_connection(listener.getsockname())
    stream, started_s = wrap_connection(connection, credentials, False, receiver_kib), time.process_time()
    for _ in range(SEGMENT_COUNT):
        unfilled = buffer
        while unfilled:
            mark_bytes = min(len(unfilled) // 2, 512 << 10) if len(unfilled) > 128 << 10 and not receiver_kib else 0
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, max(mark_bytes - (16 << 10), 1))
            while len(unfilled) > mark_bytes:
                unfilled = unfilled[stream.recv_into(unfilled, len(unfilled)) :]
    return sum(os.wait4(pid, 0)[2][:2]), time.process_time() - started_s


def time_segments(function):
    started_s = time.process_time()
    for index in range(SEGMENT_COUNT):
        function(index * SEGMENT_BYTES)
    return (time.process_time() - started_s,)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory")
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    credentials, data = (
        issue_credentials(create_authority("tls-records"), Role.WORKER),
        bytearray(os.urandom(SEGMENT_BYTES)),
    )
    rows = defaultdict(list)
    for _ in range(arguments.repeats):
        for sender_kib, receiver_kib in VARIANTS:
            name = f"sender {sender_kib or 'socket'}, receiver {receiver_kib or 'socket'}"
            rows[name].append(measure_stream(credentials, sender_kib, receiver_kib))
        rows["SHA-256"].append(time_segments(lambda _: sha256(data)))
        with tempfile.TemporaryFile(dir=arguments.directory) as file:
            for name in ("write new pages", "overwrite them"):
                rows[name].append(time_segments(lambda offset: os.pwrite(file.fileno(), data, offset)))
            rows["read"].append(time_segments(lambda offset: os.preadv(file.fileno(), [data], offset)))
    for name, values in rows.items():
        columns = [sorted(each / TOTAL_GB for each in column) for column in zip(*values, strict=True)]
        print(f"{name}:", *(f"{statistics.median(each):.2f} ({each[0]:.2f} to {each[-1]:.2f})" for each in columns))


if __name__ == "__main__":
    main()
