"""Receives uploads of blobs over RPC."""

import asyncio
import os
from collections.abc import Callable, Collection
from contextlib import AbstractAsyncContextManager
from pathlib import Path

from forerun.blobs.files import BlobTarget, check_digest, hash_file, run_disk_io
from forerun.blobs.protocol import FinishUpload, WriteBlobs, WriteChunk
from forerun.errors import BlobUnavailableError
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role

GroupOpener = Callable[[str], AbstractAsyncContextManager[BlobTarget]]

UPLOAD_IDLE_TIMEOUT_S = 120.0


def register_upload_handlers(
    server: RpcServer, temporary_directory: Path, open_group: GroupOpener, roles: Collection[Role]
) -> None:
    handlers = _UploadHandlers(temporary_directory, open_group)
    server.register(WriteBlobs, handlers.write_blobs, roles)
    server.register(WriteChunk, handlers.write_chunk, roles)
    server.register(FinishUpload, handlers.finish_upload, roles)


class _UploadHandlers:
    def __init__(self, temporary_directory: Path, open_group: GroupOpener) -> None:
        self._temporary_directory = temporary_directory
        self._open_group = open_group
        self._upload_timers: dict[bytes, asyncio.TimerHandle] = {}

    async def write_blobs(self, request: WriteBlobs) -> None:
        async with self._open_group(request.group) as target:
            await target.write_blobs(request.blobs)

    async def write_chunk(self, request: WriteChunk) -> None:
        self._cancel_upload_timer(request.upload_id)
        self._upload_timers[request.upload_id] = asyncio.get_running_loop().call_later(
            UPLOAD_IDLE_TIMEOUT_S, self._discard_upload, request.upload_id
        )
        path = self._get_upload_path(request.upload_id)
        try:
            await run_disk_io(_write_at_offset, path, request.offset, request.data)
        except Exception:
            path.unlink(missing_ok=True)  # Frees a full disk at once.
            raise

    async def finish_upload(self, request: FinishUpload) -> None:
        self._cancel_upload_timer(request.upload_id)
        path = self._get_upload_path(request.upload_id)
        try:
            digest, _ = await run_disk_io(hash_file, path)
            check_digest(request.digest, digest)
            async with self._open_group(request.group) as target:
                await target.install_file(digest, path)
        except FileNotFoundError:
            raise BlobUnavailableError(f"the upload of blob {request.digest.hex()} has expired") from None
        finally:
            self._discard_upload(request.upload_id)

    def _get_upload_path(self, upload_id: bytes) -> Path:
        return self._temporary_directory / f"upload-{upload_id.hex()}"

    def _cancel_upload_timer(self, upload_id: bytes) -> None:
        if timer := self._upload_timers.pop(upload_id, None):
            timer.cancel()

    def _discard_upload(self, upload_id: bytes) -> None:
        self._cancel_upload_timer(upload_id)
        self._get_upload_path(upload_id).unlink(missing_ok=True)


def _write_at_offset(path: Path, offset: int, data: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.seek(offset)
        file.write(data)
