"""Sends files through chains of upload streams: the client sends each byte once, and each store passes it on."""

import asyncio
import itertools
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from forerun.blobs.protocol import MIN_DISK_BYTES_PER_S
from forerun.blocking import run_blocking
from forerun.concurrency import run_until_all
from forerun.net.tls import Credentials
from forerun.sink.blob_protocol import InstallReceivedBlob, OpenReceiver
from forerun.sink.pool import StoreLink
from forerun.sink.upload_stream import (
    FILE_HEADER,
    STREAM_BLOCK_BYTES,
    STREAM_STALL_TIMEOUT_S,
    TOKEN_BYTES,
    UploadStream,
)

_MAX_CHAINS = 4
_IDLE_TIMEOUT_S = STREAM_STALL_TIMEOUT_S / 10


@dataclass(eq=False)
class _Chain:
    links: set[StoreLink]
    token: bytes
    stream: UploadStream  # To the first store.


class UploadChains:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._limit = asyncio.Semaphore(_MAX_CHAINS)
        self._idle_chains: dict[_Chain, asyncio.TimerHandle] = {}
        self._chain_numbers = itertools.count()

    def close(self) -> None:
        for chain in list(self._idle_chains):
            self._close_idle_chain(chain)

    async def upload_file(self, links: Sequence[StoreLink], bucket: str, digest: bytes, path: Path) -> None:
        """Make a file of more than CHUNK_BYTES durable on the stores of links. Raises ForerunError or OSError."""
        async with self._limit:
            chain = self._take_idle_chain(links) or await self._open_chain(links)
            await _transfer_file(chain, bucket, digest, path)
            timer = asyncio.get_running_loop().call_later(_IDLE_TIMEOUT_S, self._close_idle_chain, chain)
            self._idle_chains[chain] = timer

    def _take_idle_chain(self, links: Sequence[StoreLink]) -> _Chain | None:
        if chain := next((chain for chain in self._idle_chains if chain.links == set(links)), None):
            self._idle_chains.pop(chain).cancel()
        return chain

    def _close_idle_chain(self, chain: _Chain) -> None:
        self._idle_chains.pop(chain).cancel()
        chain.stream.close()

    async def _open_chain(self, links: Sequence[StoreLink]) -> _Chain:
        first_index = next(self._chain_numbers) % len(links)  # The stores share the work of passing streams on.
        links, token = [*links[first_index:], *links[:first_index]], os.urandom(TOKEN_BYTES)
        requests = [*(OpenReceiver(token, link.name) for link in links[1:]), OpenReceiver(token, None)]
        await run_until_all(*(link.call(request, None) for link, request in zip(links, requests, strict=True)))
        return _Chain(set(links), token, await run_blocking(UploadStream, links[0].address, self._credentials, token))


async def _transfer_file(chain: _Chain, bucket: str, digest: bytes, path: Path) -> None:
    """Closes the chain unless it succeeds."""
    sending = asyncio.get_running_loop().run_in_executor(None, _send_file, chain.stream, digest, path)
    request = InstallReceivedBlob(chain.token, bucket, digest)

    async def start_timeout_once_sent() -> None:
        timeout_s = STREAM_STALL_TIMEOUT_S + await asyncio.shield(sending) / MIN_DISK_BYTES_PER_S
        timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)

    try:
        async with asyncio.timeout(None) as timeout:
            await run_until_all(start_timeout_once_sent(), *(link.call(request, None) for link in chain.links))
    except BaseException:
        chain.stream.abort_transfer()
        asyncio.gather(sending, return_exceptions=True).add_done_callback(lambda _: chain.stream.close())
        raise


def _send_file(stream: UploadStream, digest: bytes, path: Path) -> int:
    """Return the file's size."""
    buffer = memoryview(bytearray(STREAM_BLOCK_BYTES))
    with open(path, "rb", buffering=0) as file:
        size = remaining_bytes = os.fstat(file.fileno()).st_size
        stream.send_bytes(FILE_HEADER.pack(digest, remaining_bytes))
        while remaining_bytes:
            if not (byte_count := file.readinto(buffer[:remaining_bytes])):
                raise OSError(f"{path} was truncated")
            stream.send_bytes(buffer[:byte_count])
            remaining_bytes -= byte_count
    return size
