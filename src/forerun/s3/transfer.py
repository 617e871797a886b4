"""Moves the bodies of presigned requests, in one try and without credentials.

Each transfer blocks one thread on its own connection, so that sending, hashing and writing run outside the GIL.
"""

import os
import socket
import ssl
import struct
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError
from contextlib import closing, contextmanager, suppress
from functools import cache, partial
from hashlib import sha256
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from forerun.blocking import CHUNK_BYTES, ThreadPool, wait_for_completion
from forerun.s3.errors import (
    PermanentS3Error,
    PreconditionFailedError,
    TransientS3Error,
    describe_request,
    parse_response_error,
)
from forerun.s3.locations import PresignedRequest
from forerun.s3.receivers import receive_chunks

T = TypeVar("T")
Chunk = bytes | bytearray | memoryview

CONNECT_TIMEOUT_S = 10
IDLE_TIMEOUT_S = 60

_MAX_ERROR_BYTES = 1 << 14
_THREAD_POOL = ThreadPool("s3-transfer")


async def download_range(
    request: PresignedRequest, offset: int, size: int, consume: Callable[[memoryview], object]
) -> None:
    """Call consume, in a thread, with each chunk of read_range. It is never called after this returns or raises."""

    def consume_chunks(transfer: _Transfer) -> None:
        if size > CHUNK_BYTES:
            chunks = transfer.run_in_process(partial(read_range, request, offset, size), size)
        else:
            chunks = transfer.read_range(offset, size)
        with closing(chunks):
            for chunk in chunks:
                consume(chunk)

    await _run_transfer(_Transfer(request, "read"), consume_chunks)


async def save_objects(objects: Sequence[tuple[PresignedRequest, int]], path: Path) -> bytes:
    """Write the concatenation of objects, given with their sizes, to the empty file at path. Return its SHA-256.

    A receiver hashes and writes, because this process could do that for only about 2.6 GB/s (journal/bucket.md). After
    a TransientS3Error, which also stands for a failed write, the file has a prefix. After a cancellation, delete it.
    """

    def receive_digest(transfer: _Transfer) -> bytes:
        write_objects = partial(_write_objects, objects, path.absolute())
        return b"".join(map(bytes, transfer.run_in_process(write_objects, sha256().digest_size)))

    return await _run_transfer(_Transfer(objects[0][0], "read"), receive_digest)


async def upload_chunks(request: PresignedRequest, size: int, chunks: Iterable[Chunk]) -> str:
    """Call send_chunks in a thread."""
    return await _run_transfer(_Transfer(request, "write"), lambda transfer: transfer.send_chunks(size, chunks))


def read_range(request: PresignedRequest, offset: int, size: int) -> Iterator[memoryview]:
    """Yield exactly size bytes of the object, from offset. Each chunk is overwritten by the next."""
    with closing(_Transfer(request, "read")) as transfer:
        yield from transfer.read_range(offset, size)


def send_chunks(request: PresignedRequest, size: int, chunks: Iterable[Chunk]) -> str:
    """Write an object of size bytes, and return its ETag.

    The last byte is sent only once chunks is exhausted, so an exception from it always leaves the object unwritten.
    """
    with closing(_Transfer(request, "write")) as transfer:
        return transfer.send_chunks(size, chunks)


def read_file_range(path: Path, offset: int, size: int) -> Iterator[memoryview]:
    """Yield up to size bytes of path, from offset. Each chunk is overwritten by the next."""
    buffer = memoryview(bytearray(min(size, CHUNK_BYTES)))
    with open(path, "rb", buffering=0) as file:
        file.seek(offset)
        while size and (count := file.readinto(buffer[:size])):
            size -= count
            yield buffer[:count]


def _write_objects(objects: Sequence[tuple[PresignedRequest, int]], path: Path) -> Iterator[memoryview]:
    """Yield an empty chunk after each write, where a cancellation takes effect, and then the digest."""
    hasher = sha256()
    with open(path, "r+b") as file:  # This does not create a file that the caller has deleted.
        for request, size in objects:
            for chunk in read_range(request, 0, size):
                hasher.update(chunk)
                file.write(chunk)
                yield memoryview(b"")
    yield memoryview(hasher.digest())


async def _run_transfer(transfer: "_Transfer", function: Callable[["_Transfer"], T]) -> T:
    with closing(transfer):
        return await wait_for_completion(_THREAD_POOL.start_call(lambda: function(transfer)), transfer.cancel)


@cache
def create_tls_context() -> ssl.SSLContext:
    bundle_path = os.environ.get("AWS_CA_BUNDLE")
    if not bundle_path and os.path.isfile(os.path.expanduser(os.environ.get("AWS_CONFIG_FILE", "~/.aws/config"))):
        import botocore.exceptions  # Most workers and receivers need not import botocore.
        import botocore.session

        with suppress(botocore.exceptions.BotoCoreError):  # A process without credentials needs no valid profile.
            bundle_path = botocore.session.Session().get_config_variable("ca_bundle")
    return ssl.create_default_context(cafile=bundle_path or None)


class _Transfer:
    def __init__(self, request: PresignedRequest, action: str) -> None:
        self._request = request
        self._description = describe_request(action, request.name, request.url)
        self._connection: HTTPConnection | None = None
        self._response: HTTPResponse | None = None
        self._socket: socket.socket | None = None
        self._is_cancelled = False

    def cancel(self) -> None:
        """Interrupt the transfer from another thread."""
        self._is_cancelled = True
        if self._socket is not None:
            with suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # SSLSocket.shutdown is not thread-safe.

    def close(self) -> None:
        for resource in (self._response, self._connection):
            if resource is not None:
                resource.close()

    def run_in_process(
        self, produce_chunks: Callable[[], Iterable[memoryview]], size: int
    ) -> Generator[memoryview, None, None]:
        def set_socket(connection: socket.socket) -> None:
            self._socket = connection
            if self._is_cancelled:
                raise CancelledError

        with self._translate_errors():
            yield from receive_chunks(produce_chunks, size, set_socket)

    def read_range(self, offset: int, size: int) -> Generator[memoryview, None, None]:
        connection = self._send_headers("GET", {"Range": f"bytes={offset}-{offset + size - 1}"} if size else {})
        response = self._receive_response(connection)
        etag = response.getheader("ETag", "").strip('"')
        if etag and etag != self._request.headers.get("If-Match", etag).strip('"'):
            raise PreconditionFailedError(f"{self._description}: the object has changed", 412)
        if response.status == 206:
            has_range = response.getheader("Content-Range", "").startswith(f"bytes {offset}-{offset + size - 1}/")
        else:
            has_range = not size or (offset == 0 and response.length == size)
        if not has_range:
            raise PreconditionFailedError(f"{self._description}: the server did not send {size} bytes from {offset}")
        buffer = memoryview(bytearray(min(size, CHUNK_BYTES)))
        while size:
            with self._translate_errors():
                if not (count := response.readinto(buffer[:size])):
                    raise ConnectionError(f"the connection closed {size:,} bytes before the end")
            size -= count
            yield buffer[:count]

    def send_chunks(self, size: int, chunks: Iterable[Chunk]) -> str:
        if not size and any(map(len, chunks)):
            raise PermanentS3Error(f"{self._description}: the source has more than 0 bytes")
        connection = self._send_headers("PUT", {"Content-Length": str(size)})
        for chunk in self._hold_last_byte(size, chunks):
            with self._translate_errors():
                try:
                    connection.send(chunk)
                except (ConnectionError, ssl.SSLEOFError):
                    self._receive_response(connection)  # A server that refuses a request need not read its body.
                    raise
        return self._receive_response(connection).getheader("ETag", "")

    def _hold_last_byte(self, size: int, chunks: Iterable[Chunk]) -> Iterator[Chunk]:
        received_size, last_byte = 0, b""
        for chunk in filter(len, chunks if size else ()):
            received_size += len(chunk)
            if received_size > size:
                break
            if received_size == size:
                chunk, last_byte = memoryview(chunk)[:-1], bytes(chunk[-1:])
            yield chunk
        if received_size != size:
            raise PermanentS3Error(f"{self._description}: the source does not have the expected {size:,} bytes")
        yield last_byte

    def _send_headers(self, method: str, headers: dict[str, str]) -> HTTPConnection:
        url = urlsplit(self._request.url)
        with self._translate_errors():
            connection = self._connection = (
                HTTPSConnection(url.netloc, timeout=CONNECT_TIMEOUT_S, context=create_tls_context())
                if url.scheme == "https"
                else HTTPConnection(url.netloc, timeout=CONNECT_TIMEOUT_S)
            )
            connection.connect()
            self._socket = connection.sock
            connection.sock.settimeout(IDLE_TIMEOUT_S)
            if method == "PUT":  # SeaweedFS stores an empty object if a PUT ends before its body without a reset.
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with self._translate_errors():  # Notices a cancellation that preceded the socket.
            connection.request(method, f"{url.path}?{url.query}", headers=self._request.headers | headers)
        return connection

    def _receive_response(self, connection: HTTPConnection) -> HTTPResponse:
        with self._translate_errors():
            response = self._response = connection.getresponse()
            if response.status in (200, 206):
                return response
            body = response.read(_MAX_ERROR_BYTES)
        raise parse_response_error(self._description, response.status, body)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        if self._is_cancelled:
            raise CancelledError
        try:
            yield
        except ssl.SSLCertVerificationError as error:
            raise PermanentS3Error(f"{self._description}: {error.verify_message} (see AWS_CA_BUNDLE)") from None
        except OSError as error:
            raise TransientS3Error(f"{self._description}: {error.strerror or error}") from None
        except HTTPException as error:  # Its text can contain the URL.
            raise TransientS3Error(f"{self._description}: {type(error).__name__}") from None
