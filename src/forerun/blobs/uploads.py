"""Receives uploads of blobs over RPC."""

import asyncio
import hashlib
import operator
import os
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from functools import partial
from pathlib import Path

from forerun.blobs.files import BlobTarget, check_digest, run_disk_io
from forerun.blobs.protocol import CHUNK_BYTES, FinishUpload, OpenUpload, WriteBlobs, WriteChunk
from forerun.blocking import raise_if_cancelled
from forerun.concurrency import BackgroundTasks
from forerun.errors import ClusterUnavailableError
from forerun.net.access import Permission
from forerun.net.rpc import RpcServer

BucketOpener = Callable[[str], AbstractAsyncContextManager[BlobTarget]]
WriteAdmitter = Callable[[int], AbstractAsyncContextManager[object]]  # Takes the byte count of a flushed write.

_MAX_REORDERED_CHUNKS = 64  # Further ones are hashed at the end.


def register_upload_handlers(
    server: RpcServer,
    temporary_directory: Path,
    open_bucket: BucketOpener,
    roles: Permission,
    run_handler: Callable[..., object] = operator.call,
    admit_write: WriteAdmitter = nullcontext,
) -> None:
    """run_handler is called with each handler that writes to the disk, and its request."""
    handlers = _UploadHandlers(temporary_directory, open_bucket, admit_write)
    server.register(WriteBlobs, partial(run_handler, handlers.write_blobs), roles)
    server.register(OpenUpload, handlers.open_upload, roles)
    server.register(WriteChunk, partial(run_handler, handlers.write_chunk), roles)
    server.register(FinishUpload, partial(run_handler, handlers.finish_upload), roles)


class _Upload:
    """A file that is hashed while its chunks arrive, in any order. Its methods block, and their callers hold lock."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.lock = asyncio.Lock()
        self._hasher = hashlib.sha256()
        self._hashed_bytes = 0
        self._unhashed_sizes: dict[int, int] = {}  # By offset.

    def write_chunk(self, offset: int, data: bytes) -> None:
        with open(os.open(self.path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            if min(offset, file.seek(0, os.SEEK_END)) < self._hashed_bytes:  # Hashed bytes change, or are gone.
                self._hasher, self._hashed_bytes = hashlib.sha256(), 0
            file.seek(offset)
            file.write(data)
            file.flush()
            os.fdatasync(file)
            if offset == self._hashed_bytes:
                self._hash_data(data)
            elif len(self._unhashed_sizes) < _MAX_REORDERED_CHUNKS:
                self._unhashed_sizes[offset] = len(data)
            while size := self._unhashed_sizes.pop(self._hashed_bytes, 0):
                self._hash_data(os.pread(file.fileno(), size, self._hashed_bytes))

    def compute_digest(self) -> bytes:
        with open(self.path, "rb") as file:
            while data := os.pread(file.fileno(), CHUNK_BYTES, self._hashed_bytes):
                raise_if_cancelled()
                self._hash_data(data)
        return self._hasher.digest()

    def delete_file(self) -> None:
        self.path.unlink(missing_ok=True)

    def _hash_data(self, data: bytes) -> None:
        self._hasher.update(data)
        self._hashed_bytes += len(data)


class _UploadHandlers:
    def __init__(self, temporary_directory: Path, open_bucket: BucketOpener, admit_write: WriteAdmitter) -> None:
        self._admit_write = admit_write
        self._temporary_directory = temporary_directory
        self._open_bucket = open_bucket
        self._uploads: dict[bytes, _Upload] = {}
        self._tasks = BackgroundTasks()

    async def write_blobs(self, request: WriteBlobs) -> None:
        async with self._open_bucket(request.bucket) as target:
            await target.write_blobs(request.blobs)

    def open_upload(self, request: OpenUpload) -> asyncio.Future[None]:
        self._uploads.setdefault(
            request.upload_id, _Upload(self._temporary_directory / f"upload-{os.urandom(16).hex()}")
        )
        reply: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        reply.add_done_callback(lambda _: self._tasks.start_task(self._discard_upload(request.upload_id)))
        return reply

    async def write_chunk(self, request: WriteChunk) -> None:
        async with self._lock_upload(request.upload_id) as upload, self._admit_write(len(request.data)):
            await run_disk_io(upload.write_chunk, request.offset, request.data)

    async def finish_upload(self, request: FinishUpload) -> None:
        async with self._lock_upload(request.upload_id) as upload, self._open_bucket(request.bucket) as target:
            try:
                check_digest(request.digest, await run_disk_io(upload.compute_digest))
                await target.install_file(request.digest, upload.path)
            finally:
                await run_disk_io(upload.delete_file)

    async def _discard_upload(self, upload_id: bytes) -> None:
        async with self._lock_upload(upload_id):
            await run_disk_io(self._uploads.pop(upload_id).delete_file)

    @asynccontextmanager
    async def _lock_upload(self, upload_id: bytes) -> AsyncIterator[_Upload]:
        if upload := self._uploads.get(upload_id):
            async with upload.lock:
                if upload_id in self._uploads:
                    yield upload
                    return
        raise ClusterUnavailableError("the upload ended with the connection that had opened it")
