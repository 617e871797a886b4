"""Brings an execution's inputs and external files into the cache, verified."""

import asyncio
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager
from hashlib import sha256

from forerun.blobs.client import BlobClient
from forerun.blocking import run_blocking
from forerun.config import ClusterConfig
from forerun.errors import BlobUnavailableError
from forerun.net.messages import ErrorKind
from forerun.net.tls import Role
from forerun.outputs import (
    SYNTHETIC_FILE_NAME,
    FileSet,
    Output,
    OutputFile,
    combine_input_digests,
    compute_output_digest,
)
from forerun.worker.cache import BlobCache
from forerun.worker.request import ExecutionError

_MAX_CONCURRENT_FETCHES = 16  # Per execution.
_MAX_FILES_ON_LOOP = 32  # Inspecting this many files takes about as long as the switch to a thread.

# The sources that some inputs have in common, and the blob digests of each of those inputs by input index.
_SourceGroup = tuple[tuple[str, ...], dict[int, list[bytes]]]


def list_output_files(output: Output) -> list[OutputFile]:
    if isinstance(output, FileSet):
        return output.files
    return [OutputFile(SYNTHETIC_FILE_NAME, sha256(output).digest(), len(output), data=output)]


class InputFetcher:
    """Fetches task outputs from other workers, and external files from the stores."""

    def __init__(self, config: ClusterConfig, cache: BlobCache, own_address: str) -> None:
        self._cache = cache
        self._own_address = own_address
        self._worker_client = BlobClient(config.credentials, Role.WORKER)
        self._store_client = BlobClient(config.credentials, Role.STORE)
        # Each worker has its own order, which spreads the load over the stores.
        self._store_addresses = sorted(
            (store.address for store in config.stores), key=lambda address: hash((own_address, address))
        )

    @asynccontextmanager
    async def hold_inputs(self, inputs: Sequence[Output], external_digests: list[bytes]) -> AsyncIterator[bytes]:
        """Make every blob of inputs and external_digests available, and yield the input digest.

        Raises an ExecutionError of kind INPUT_UNAVAILABLE.
        """
        if sum(len(value.files) if isinstance(value, FileSet) else 1 for value in inputs) <= _MAX_FILES_ON_LOOP:
            groups, failures, input_digest = _inspect_inputs(inputs)
        else:
            groups, failures, input_digest = await run_blocking(_inspect_inputs, inputs)
        digests = {digest for _, group in groups for input_digests in group.values() for digest in input_digests}
        async with self._cache.hold_blobs(digests.union(external_digests)):
            await self._fetch_groups(groups, failures)
            if failures:
                indices = sorted(failures)
                raise ExecutionError(
                    ErrorKind.INPUT_UNAVAILABLE, f"input {indices[0]} is unavailable: {failures[indices[0]]}", indices
                )
            try:
                await self._cache.fetch_blobs(external_digests, self._store_addresses, self._store_client)
            except BlobUnavailableError as error:
                raise ExecutionError(
                    ErrorKind.INPUT_UNAVAILABLE, f"an external file is unavailable: {error}"
                ) from error
            yield input_digest

    def close(self) -> None:
        self._worker_client.close()
        self._store_client.close()

    async def _fetch_groups(self, groups: list[_SourceGroup], failures: dict[int, str]) -> None:
        """Fetch every group, even after a failure, so that the scheduler can recompute all lost inputs at once."""
        remaining_groups = iter(groups)
        try:
            async with asyncio.TaskGroup() as task_group:
                for _ in range(min(len(groups), _MAX_CONCURRENT_FETCHES)):
                    task_group.create_task(self._fetch_remaining_groups(remaining_groups, failures))
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None

    async def _fetch_remaining_groups(self, groups: Iterator[_SourceGroup], failures: dict[int, str]) -> None:
        for sources, group in groups:
            digests = [digest for input_digests in group.values() for digest in input_digests]
            peers = [address for address in sources if address != self._own_address]
            try:
                await self._fetch_outputs(digests, peers)
            except BlobUnavailableError as error:
                # If nothing is missing, another execution has just fetched it; the rest may still be unverified.
                missing = set(await self._cache.directory.find_missing_digests(digests, verify=False) or digests)
                failures.update((index, str(error)) for index in group if not missing.isdisjoint(group[index]))

    async def _fetch_outputs(self, digests: list[bytes], peers: list[str]) -> None:
        try:
            await self._cache.fetch_blobs(digests, peers, self._worker_client)
        except BlobUnavailableError:  # The stores have the outputs that were published.
            await self._cache.fetch_blobs(digests, self._store_addresses, self._store_client)


def _inspect_inputs(inputs: Sequence[Output]) -> tuple[list[_SourceGroup], dict[int, str], bytes]:
    """Return the blobs grouped by sources, a message for each input with corrupt inline data, and the input digest."""
    groups: dict[tuple[str, ...], dict[int, list[bytes]]] = {}
    failures = {}
    for index, value in enumerate(inputs):
        if isinstance(value, FileSet):
            if any(file.data is not None and sha256(file.data).digest() != file.digest for file in value.files):
                failures[index] = f"an inline file of task {value.task_id!r} does not match its digest"
            elif digests := value.list_blob_digests():
                groups.setdefault(tuple(value.sources), {})[index] = digests
    return list(groups.items()), failures, combine_input_digests(map(compute_output_digest, inputs))
