"""Transfers manifests, listings and files of trees between workers. The receiver checks each digest."""

import asyncio
import logging
import random
from collections.abc import Callable, Iterator
from contextlib import suppress
from hashlib import sha256
from itertools import islice
from typing import Annotated, Any

from msgspec import Meta, Struct

from forerun.blobs.protocol import CHUNK_BYTES, Digest, Offset
from forerun.errors import ForerunError
from forerun.net.rpc import RpcClient, RpcServer
from forerun.net.tls import Credentials, Role
from forerun.trees.manifest import Manifest, Part, compute_version, decode_manifest
from forerun.trees.versions import TreeId
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import BlockingCalls, report_progress
from forerun.worker.trees.content import read_file
from forerun.worker.trees.scanner import Scan
from forerun.worker.trees.sources import LocalFiles

logger = logging.getLogger(__name__)

MAX_BATCH_FILE_COUNT = 1024
REPLY_TIMEOUT_S = 10.0

_MAX_REPLY_CHUNK_COUNT = 4


class FindManifest(Struct, tag="trees.find_manifest"):
    """Answered by the digest of the manifest with which the server provides an equal tree, or by None."""

    name: str
    version: Digest


class ReadObject(Struct, tag="trees.read_object"):
    """Answered by up to CHUNK_BYTES of a manifest or listing, or by None."""

    digest: Digest
    offset: Offset


class ReadFiles(Struct, tag="trees.read_files", frozen=True):
    """Answered by the content, or None, for a nonempty prefix of files. The last may be incomplete."""

    name: str
    part: Part
    files: Annotated[tuple[tuple[bytes, Digest], ...], Meta(min_length=1, max_length=MAX_BATCH_FILE_COUNT)]  # By path.
    offset: Offset  # In the first.


class TreeServer:
    def __init__(
        self,
        cache: TreeCache,
        calls: BlockingCalls,
        get_scan: Callable[[str], Scan | None],
        find_manifest: Callable[[str, bytes], bytes | None],
    ) -> None:
        self._cache = cache
        self._calls = calls
        self._get_scan = get_scan
        self._find_manifest = find_manifest

    def register_handlers(self, server: RpcServer) -> None:
        roles = [Role.WORKER]
        server.register(FindManifest, lambda request: self._find_manifest(request.name, request.version), roles)
        server.register_bulk(ReadObject, self._serve_object, roles)
        server.register_bulk(ReadFiles, self._serve_files, roles)

    async def _serve_object(self, request: ReadObject) -> bytes | None:
        data = await self._calls.run_call(self._cache.load_object, request.digest)
        return data and data[request.offset : request.offset + CHUNK_BYTES]

    async def _serve_files(self, request: ReadFiles) -> list[bytes | None]:
        try:
            return await self._calls.run_call(self._read_files, request)
        except TimeoutError:
            return [None] * len(request.files)

    def _read_files(self, request: ReadFiles) -> list[bytes | None]:
        files = LocalFiles(self._cache, request.name, request.part, self._get_scan(request.name))
        contents, offset, byte_count = list[bytes | None](), request.offset, 0
        for path, digest in request.files:
            contents.append(None)
            for file in files.find_files(path, digest):
                with suppress(OSError):
                    content = b"".join(islice(read_file(file.source, offset), _MAX_REPLY_CHUNK_COUNT))
                    is_whole = len(content) == file.entry.size
                    if not is_whole or sha256(content).digest() == digest:
                        contents[-1], byte_count = content, byte_count + len(content)
                        break
            offset = 0
            if byte_count >= _MAX_REPLY_CHUNK_COUNT * CHUNK_BYTES:
                break
        return contents


class Peers:
    """The workers that may have one tree. Create and close it on the event loop. Its other methods block."""

    def __init__(self, name: str, get_addresses: Callable[[], tuple[str, ...]], credentials: Credentials) -> None:
        self._name = name
        self._get_addresses = get_addresses
        self._credentials = credentials
        self._loop = asyncio.get_running_loop()
        self._clients: dict[str, RpcClient] = {}
        self._failed_addresses: set[str] = set()

    def list_addresses(self) -> list[str]:
        """Return those that have not failed, in an order that spreads the load."""
        addresses = sorted(set(self._get_addresses()) - self._failed_addresses)
        return random.sample(addresses, len(addresses))

    def fetch_manifest(self, tree_id: TreeId, cache: TreeCache) -> bytes | None:
        """Save the tree's manifest with its listings, or else those of an equal tree. Returns its digest."""
        for is_exact in True, False:
            for address in self.list_addresses():
                request = FindManifest(self._name, tree_id.version)
                digest = tree_id.manifest if is_exact else self._call_peer(address, request, bytes | None)
                if digest and (data := self._fetch_object(address, digest)):
                    manifest = decode_manifest(data)
                    if compute_version(manifest) == tree_id.version and self._fetch_listings(address, manifest, cache):
                        return cache.save_object(data)
        return None

    def read_files(self, address: str, part: Part, files: list[tuple[bytes, bytes]], offset: int) -> list[bytes | None]:
        """Send ReadFiles. A failure means that the peer has none of them."""
        request = ReadFiles(self._name, part, tuple(files), offset)
        contents: list[bytes | None] | None = self._call_peer(address, request, list[bytes | None])
        return contents[: len(files)] if contents else [None] * len(files)

    def read_remainder(
        self, address: str, part: Part, file: tuple[bytes, bytes], offset: int, size: int
    ) -> Iterator[bytes]:
        while offset < size and (content := self.read_files(address, part, [file], offset)[0]):
            offset += len(content)
            yield content

    def close(self) -> None:
        for client in self._clients.values():
            client.close()

    def _fetch_listings(self, address: str, manifest: Manifest, cache: TreeCache) -> bool:
        for part in manifest.parts:
            if not cache.load_object(part.listing):
                if not (data := self._fetch_object(address, part.listing)):
                    return False
                cache.save_object(data)
        return True

    def _fetch_object(self, address: str, digest: bytes) -> bytes | None:
        data = b""
        while chunk := self._call_peer(address, ReadObject(digest, len(data)), bytes | None):
            data = b"".join((data, chunk))
            if sha256(data).digest() == digest:
                return data
        return None

    def _call_peer(self, address: str, request: Struct, reply_type: Any) -> Any:
        async def call_client() -> Any:
            if address not in self._clients:
                self._clients[address] = RpcClient(address, self._credentials, Role.WORKER)
            return await self._clients[address].call(request, reply_type, REPLY_TIMEOUT_S)

        report_progress()
        if address in self._failed_addresses:
            return None
        future = asyncio.run_coroutine_threadsafe(call_client(), self._loop)
        try:
            while True:
                with suppress(TimeoutError):
                    return future.result(0.1)
                report_progress()
        except ForerunError as error:
            logger.info("cannot fetch a tree from a peer: %s", error)
            self._failed_addresses.add(address)
            return None
        finally:
            future.cancel()
