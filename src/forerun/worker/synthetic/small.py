"""Runs short synthetic tasks with small files on the event loop, without a thread or an asyncio task for each.

Any other case, such as a missing or damaged input, is left to Executor.run_request. See journal/small-outputs.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256

from forerun.concurrency import cancel_tasks
from forerun.errors import ForerunError
from forerun.job.format.spec import SyntheticSpec
from forerun.outputs import (
    SYNTHETIC_FILE_NAME,
    FileSet,
    Output,
    OutputFile,
    combine_input_digests,
    compute_output_digest,
)
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.cache.hold_log import HoldKey
from forerun.worker.cache.holds import HoldTable
from forerun.worker.request import ExecutionRequest, ExecutionResult
from forerun.worker.synthetic.outputs import compute_output, corrupt_output
from forerun.worker.transfer.inputs import InputFetcher


@dataclass(slots=True)
class _Waiter:
    request: ExecutionRequest
    on_fetched: Callable[[bool], None]
    digests: list[bytes]
    pending_count: int


class SmallTaskRunner:
    def __init__(self, cache: BlobCache, holds: HoldTable, fetcher: InputFetcher, own_address: str) -> None:
        self._cache = cache
        self._holds = holds
        self._fetcher = fetcher
        self._own_address = own_address
        self._batches: dict[str, list[tuple[bytes, _Waiter]]] = {}  # What to ask each peer for next.
        self._tasks: dict[str, asyncio.Task[None]] = {}

    def prepare_task(self, request: ExecutionRequest, on_fetched: Callable[[bool], None]) -> bool:
        """Hold the inputs, and return whether they are present. If not, on_fetched learns whether they arrive."""
        missing: dict[bytes, FileSet] = {}
        for task, value in zip(request.input_tasks, request.inputs, strict=False):
            if isinstance(value, FileSet):
                key = HoldKey(request.job_key, request.partition, task, compute_output_digest(value))
                for digest in self._holds.hold_file_set(key, value):
                    if digest not in self._cache.packs and self._cache.blobs.select_missing([digest]):
                        missing[digest] = value
        if not missing:
            return True
        waiter = _Waiter(request, on_fetched, list(missing), len(missing))
        for digest, file_set in missing.items():
            source = self._fetcher.select_peer(file_set.sources)
            self._batches.setdefault(source, []).append((digest, waiter))
            if source not in self._tasks:
                self._tasks[source] = asyncio.create_task(self._fetch_batches(source))
        return False

    def run_task(self, request: ExecutionRequest) -> ExecutionResult | None:
        """Compute and hold the output. Return None, without any effect, if that would block."""
        spec, cache = request.spec, self._cache
        assert isinstance(spec, SyntheticSpec)
        if cache.packs.is_full:
            return None
        chunks = []
        for value in request.inputs:
            for data in map(cache.blobs.read_without_blocking, value.files) if isinstance(value, FileSet) else [value]:
                if data is None:
                    return None
                chunks.append(data)
        data = compute_output(spec.id, chunks, spec.output_bytes)
        if request.corruption:
            data = corrupt_output(data, request.corruption)
        output: Output = data
        if len(data) > request.inline_bytes:
            digest = sha256(data).digest()
            output = FileSet([OutputFile(SYNTHETIC_FILE_NAME, digest, len(data))], spec.id, True, [self._own_address])
            self._holds.hold_file_set(HoldKey(request.job_key, request.partition, request.task, digest), output)
            cache.packs.add_blob(digest, data)
            cache.request_eviction()
        return ExecutionResult(output, combine_input_digests(map(compute_output_digest, request.inputs)))

    async def close(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def _fetch_batches(self, source: str) -> None:
        """One request is in flight, and the next collects what executions ask for meanwhile."""
        try:
            while batch := self._batches.pop(source, None):
                with suppress(ForerunError, OSError):
                    keys = {digest: waiter.request.partition_key for digest, waiter in batch}
                    await self._fetcher.fetch_small_blobs(keys, source)
                for _, waiter in batch:
                    waiter.pending_count -= 1
                    if not waiter.pending_count:
                        waiter.on_fetched(not self._cache.blobs.select_missing(waiter.digests))
        finally:
            del self._tasks[source]
