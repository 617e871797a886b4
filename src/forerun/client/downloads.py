"""Copies published files from the sink to local paths, small ones in batches."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any

from forerun.client.retry import add_outage_retries
from forerun.errors import ForerunError
from forerun.outputs import OutputFile
from forerun.sink.client import SinkClient

MAX_CONCURRENT_DOWNLOADS = 8
MAX_BATCHED_FILE_BYTES = 256 << 10  # Larger files are streamed to the disk.
MAX_BATCH_FILES = 512
MAX_BATCH_BYTES = 4 << 20


class FileDownloader:
    def __init__(self, sink: SinkClient, follow: bool) -> None:
        self._download_blob = add_outage_retries(sink.blobs.download_blob, follow)
        self._read_blobs = add_outage_retries(sink.blobs.read_blobs, follow)
        self._downloads: set[asyncio.Task[None]] = set()
        self._batch: dict[Path, bytes] = {}  # Destination -> digest.
        self._batch_bytes = 0

    async def add_file(self, file: OutputFile, path: Path) -> None:
        """Start to write the checked content of file to path. It is complete once flush returns."""
        if file.data is not None:
            path.write_bytes(check_inline_data(file, file.data))
        elif file.size > MAX_BATCHED_FILE_BYTES:
            await self._start_download(partial(self._download_blob, file.digest, path))
        else:
            self._batch[path] = file.digest
            self._batch_bytes += file.size
            if len(self._batch) >= MAX_BATCH_FILES or self._batch_bytes >= MAX_BATCH_BYTES:
                await self._start_batch()

    async def flush(self) -> None:
        if self._batch:
            await self._start_batch()
        await self._wait_for_downloads(0)

    async def cancel_downloads(self) -> None:
        for download in self._downloads:
            download.cancel()
        await asyncio.gather(*self._downloads, return_exceptions=True)

    async def _start_batch(self) -> None:
        batch, self._batch, self._batch_bytes = self._batch, {}, 0
        await self._start_download(partial(self._download_batch, batch))

    async def _download_batch(self, batch: dict[Path, bytes]) -> None:
        blobs = await self._read_blobs(list(dict.fromkeys(batch.values())))
        for path, digest in batch.items():
            path.write_bytes(blobs[digest])

    async def _start_download(self, download: Callable[[], Coroutine[Any, Any, None]]) -> None:
        await self._wait_for_downloads(MAX_CONCURRENT_DOWNLOADS - 1)
        self._downloads.add(asyncio.create_task(download()))

    async def _wait_for_downloads(self, max_count: int) -> None:
        while len(self._downloads) > max_count:
            done, _ = await asyncio.wait(self._downloads, return_when=asyncio.FIRST_COMPLETED)
            for download in done:
                self._downloads.remove(download)
                download.result()


def check_inline_data(file: OutputFile, data: bytes) -> bytes:
    if sha256(data).digest() != file.digest:
        raise ForerunError(f"the inline content of {file.path!r} does not match its digest {file.digest.hex()}")
    return data
