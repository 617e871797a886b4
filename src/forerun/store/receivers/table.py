"""A store's side of its receivers: starts one for each upload stream, and installs the files that they have checked."""

import asyncio
import shutil
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import json

from forerun.blobs.uploads import BucketOpener
from forerun.concurrency import BackgroundTasks
from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError
from forerun.net.access import SUBMITTERS
from forerun.net.rpc import RpcServer
from forerun.net.tls import Credentials, get_current_credentials
from forerun.sink.blob_protocol import InstallReceivedBlob, OpenReceiver
from forerun.sink.upload_stream import STREAM_MARKER, STREAM_STALL_TIMEOUT_S, TOKEN_BYTES
from forerun.store.etcd.process import set_parent_death_signal
from forerun.store.receivers.messages import ReceiverConfig, ReceiverReport

MAX_RECEIVERS = 16


class ReceiverTable:
    """Only a fast path: after any error, the client uploads the file over RPC, and thereby finds the cause."""

    def __init__(self, config: ClusterConfig, temporary_directory: Path, open_bucket: BucketOpener) -> None:
        self._config = config
        self._temporary_directory = temporary_directory
        self._open_bucket = open_bucket
        self._receivers: dict[bytes, _Receiver] = {}  # By token.
        self._tasks = BackgroundTasks()

    def has_streams(self) -> bool:
        return bool(self._receivers)

    def register_handlers(self, server: RpcServer, run_handler: Callable[..., object]) -> None:
        """See register_upload_handlers for run_handler."""
        server.register(OpenReceiver, self._open_receiver, SUBMITTERS)
        server.register(InstallReceivedBlob, partial(run_handler, self._install_blob), SUBMITTERS)

    def close(self) -> None:
        self._tasks.close()

    async def accept_stream(self, connection: socket.socket) -> None:
        """Pass a connection that is not yet authenticated to the receiver whose token it starts with, if any."""
        prefix = b""
        async with asyncio.timeout(STREAM_STALL_TIMEOUT_S):
            while missing_bytes := len(STREAM_MARKER) + TOKEN_BYTES - len(prefix):
                if not (data := await asyncio.get_running_loop().sock_recv(connection, missing_bytes)):
                    return
                prefix += data
        if receiver := self._receivers.get(prefix.removeprefix(STREAM_MARKER)):
            receiver.take_connection(connection)

    def _open_receiver(self, request: OpenReceiver) -> None:
        if request.token in self._receivers:
            return
        if len(self._receivers) >= MAX_RECEIVERS:
            raise ClusterUnavailableError(f"{MAX_RECEIVERS} upload streams are open")
        next_address = request.next_store and self._config.get_member(request.next_store).address
        receiver = self._receivers[request.token] = _Receiver(self._temporary_directory / request.token.hex())
        task = self._tasks.start_task(
            receiver.run_process(get_current_credentials(self._config.credentials), request.token, next_address)
        )
        task.add_done_callback(lambda _: self._receivers.pop(request.token))

    async def _install_blob(self, request: InstallReceivedBlob) -> None:
        if (receiver := self._receivers.get(request.token)) is None:
            raise ClusterUnavailableError("the upload stream has ended")
        report = await receiver.reports.get()
        async with receiver.directory_lock:
            if report.digest != request.digest or receiver.has_exited:
                raise ClusterUnavailableError(f"the upload stream lacks blob {request.digest.hex()}: {report.error}")
            async with self._open_bucket(request.bucket) as target:
                await target.install_file(request.digest, receiver.directory / request.digest.hex())


class _Receiver:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.directory_lock = asyncio.Lock()  # Otherwise a deleted file would look like a failure of the disk.
        self.reports: asyncio.Queue[ReceiverReport] = asyncio.Queue()
        self.has_exited = False
        self._connection: asyncio.Future[socket.socket] = asyncio.get_running_loop().create_future()

    def take_connection(self, connection: socket.socket) -> None:
        if not self._connection.done():
            self._connection.set_result(connection.dup())

    async def run_process(self, credentials: Credentials, token: bytes, next_address: str | None) -> None:
        process = None
        try:
            with await asyncio.wait_for(self._connection, STREAM_STALL_TIMEOUT_S) as connection:
                await asyncio.to_thread(self.directory.mkdir)
                config = ReceiverConfig(credentials, connection.fileno(), str(self.directory), token, next_address)
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-P", "-m", "forerun.store.receivers.process"),
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    pass_fds=[config.descriptor],
                    preexec_fn=set_parent_death_signal,
                )
            assert process.stdin and process.stdout
            process.stdin.write(json.encode(config))
            process.stdin.close()
            async for line in process.stdout:
                self.reports.put_nowait(report := json.decode(line, type=ReceiverReport))
                if not report.digest:
                    break
        finally:
            self.reports.put_nowait(ReceiverReport(error="the receiver has exited"))
            if process:
                with suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
            async with self.directory_lock:
                self.has_exited = True
                await asyncio.to_thread(shutil.rmtree, self.directory, True)
