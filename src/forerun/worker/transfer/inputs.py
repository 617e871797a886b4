"""Brings an execution's inputs and external files into the cache, and checks that they stayed intact."""

import math
from collections import Counter, deque
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256
from itertools import accumulate, chain
from pathlib import Path

from forerun.blobs.client import BlobClient
from forerun.blobs.files import DiskFullError, run_disk_io
from forerun.blobs.pieces import PieceServer
from forerun.blocking import run_blocking
from forerun.concurrency import call_concurrently
from forerun.config import ClusterConfig
from forerun.errors import BlobUnavailableError
from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import ErrorKind, PartitionKey
from forerun.net.tls import Role
from forerun.outputs import SYNTHETIC_FILE_NAME, FileSet, Output, OutputFile, compute_output_digest
from forerun.worker.cache.admission import SpaceAdmission
from forerun.worker.cache.blob_files import BlobCopy
from forerun.worker.cache.blobs import MAX_FILES_ON_LOOP, BlobCache
from forerun.worker.cache.disk import MOUNT_REMEDY
from forerun.worker.request import ExecutionError, Slot
from forerun.worker.transfer.downloads import MIN_SWARM_BYTES, DownloadTable
from forerun.worker.transfer.in_place import check_in_place_file, copy_in_place_files
from forerun.worker.transfer.objects import ObjectFetcher

_MAX_CONCURRENT_FETCHES = 16  # Per execution.
_MAX_DESCRIBED_FAILURES = 16
_MAX_IDLE_PEERS = 160  # A scheduler's share of a large cluster. A TLS handshake costs as much as ten small fetches.

# By input index, why its sources and then the stores did not supply it.
_Failures = dict[int, tuple[BlobUnavailableError, ...]]


@dataclass(slots=True)
class InputPlan:
    """The blobs that an execution reads, and their sources."""

    partition_key: PartitionKey
    output_digests: list[bytes]  # Of each input.
    external_digests: list[bytes]
    files: dict[bytes, OutputFile | ExternalFile]  # One file for each blob digest.
    by_sources: dict[tuple[str, ...], dict[int, list[bytes]]] = field(default_factory=dict)  # Then by input index.
    inline_failures: _Failures = field(default_factory=dict)
    packable_digests: set[bytes] = field(default_factory=set)  # Each other blob needs a file of its own.
    in_place_files: dict[bytes, ExternalFile] = field(default_factory=dict)  # By digest; the stores lack these.
    copied_bytes: int = 0  # Of the private copies that staging will make.
    slot: Slot = field(default_factory=Slot)  # Learns of the progress of downloads.

    def set_slot(self, slot: Slot) -> None:
        self.slot = slot

    def require_copies(self) -> None:
        self.copied_bytes = sum(file.size for file in self.files.values())

    def allow_packs(self, max_bytes: float, max_total_bytes: float = math.inf) -> None:
        """External files stay unpacked, because the trees that are built from them expire with their files."""
        sizes = {digest: file.size for digest, file in self.files.items() if file.size <= max_bytes}
        totals = zip(sizes, accumulate(sizes.values()), strict=True)
        self.packable_digests = {digest for digest, total_bytes in totals if total_bytes <= max_total_bytes}
        self.packable_digests.difference_update(self.external_digests)


def list_output_files(output: Output) -> list[OutputFile]:
    if isinstance(output, FileSet):
        return output.files
    return [OutputFile(SYNTHETIC_FILE_NAME, sha256(output).digest(), len(output), data=output)]


async def plan_inputs(
    key: PartitionKey, inputs: Sequence[Output], external_files: Sequence[ExternalFile] = ()
) -> InputPlan:
    file_count = len(external_files) + sum(len(value.files) if isinstance(value, FileSet) else 1 for value in inputs)
    if file_count <= MAX_FILES_ON_LOOP:
        return _build_plan(key, inputs, external_files)
    return await run_blocking(_build_plan, key, inputs, external_files)


class InputFetcher:
    """Fetches task outputs from other workers, and external files and published outputs from the stores."""

    def __init__(
        self,
        config: ClusterConfig,
        cache: BlobCache,
        piece_server: PieceServer,
        own_address: str,
        private_paths: list[Path],
    ) -> None:
        """No in-place file may lie in private_paths."""
        self._private_paths = [path.resolve() for path in private_paths]
        self._transferred_bytes: Counter[PartitionKey] = Counter()
        self._cache = cache
        self.admission = SpaceAdmission(cache)
        self._is_worker = config.role is Role.WORKER  # `forerun debug` fetches as a client, and serves no peers.
        self._own_address = own_address
        self._worker_client = BlobClient(config.credentials, Role.WORKER, max_idle_connections=_MAX_IDLE_PEERS)
        self._store_client = BlobClient(config.credentials, Role.STORE)
        self._downloads = DownloadTable(cache, piece_server, own_address, self._worker_client)
        self.meter = self._downloads.meter
        self._get_membership = config.get_membership
        self._objects = ObjectFetcher(config, cache, self._store_client, lambda: self._store_addresses, own_address)

    @property
    def _store_addresses(self) -> list[str]:
        """Each worker has its own order, which spreads the load over the stores."""
        addresses = [store.address for store in self._get_membership().stores]
        return sorted(addresses, key=lambda address: hash((self._own_address, address)))

    @asynccontextmanager
    async def hold_inputs(self, plan: InputPlan, slot: Slot | None = None) -> AsyncIterator[dict[bytes, BlobCopy]]:
        """Make every blob of plan available and yield the copies, or raise ExecutionError.

        With the slot of an execution, this first waits for disk space.
        After an error in the block the blobs are hashed again. If one is damaged, a WORKER_FAULT replaces the error.
        """
        cache = self._cache
        plan.set_slot(slot or Slot())
        admission = self.admission.admit_execution(plan.files if slot else {}, plan.copied_bytes, plan.slot)
        async with admission as end_fetch, cache.hold_blobs(plan.files):
            cache.suspect_blobs(await cache.find_changed_blobs(cache.directory.get_copies(plan.files)))
            await cache.hash_suspect_blobs(plan.files)
            await cache.packs.check_blobs(plan.files)
            if plan.inline_failures or not cache.contains_blobs(plan.files):
                await self._fetch_missing_blobs(plan)
            end_fetch()
            if unpacked_digests := plan.files.keys() - plan.packable_digests:
                await cache.unpack_blobs(unpacked_digests)
            copies = cache.directory.get_copies(plan.files)
            _raise_if_damaged(plan, cache.directory.select_missing(unpacked_digests))
            _raise_if_damaged(plan, cache.blobs.select_missing(plan.packable_digests))
            try:
                yield copies
            except (ExecutionError, OSError):
                await cache.packs.discard_damaged(plan.files)
                cache.suspect_blobs(copies)
                await cache.hash_suspect_blobs(copies)
                await self.check_inputs(plan, copies)
                raise

    async def check_inputs(self, plan: InputPlan, copies: dict[bytes, BlobCopy]) -> None:
        """Raise a WORKER_FAULT if one of the copies that hold_inputs yielded has changed."""
        _raise_if_damaged(plan, await self._cache.find_changed_blobs(copies))

    def select_peer(self, sources: list[str]) -> str:
        """Return the preferred one of sources, or an empty string if only the stores are left."""
        return next((each for each in self._worker_client.rank_sources(sources) if each != self._own_address), "")

    async def fetch_small_blobs(self, keys: dict[bytes, PartitionKey], peer: str) -> None:
        """Fetch the digests of keys from the result of select_peer, and count them for their partitions."""

        async def copy_blobs(digests: list[bytes]) -> None:
            await self._worker_client.copy_blobs(digests, [peer] if peer else [], self._cache.blobs)
            for digest in digests:
                self._transferred_bytes[keys[digest]] += self._cache.blobs.get_size(digest)

        async with self._cache.hold_blobs(keys):
            await self._cache.fetch_blobs(keys, copy_blobs)

    def take_transferred_bytes(self, key: PartitionKey) -> int:
        return self._transferred_bytes.pop(key, 0)

    def forget_job(self, job_key: int) -> None:
        for key in [key for key in self._transferred_bytes if key.job_key == job_key]:
            del self._transferred_bytes[key]

    async def close(self) -> None:
        await self._downloads.close()
        self._worker_client.close()
        self._store_client.close()

    async def _fetch_missing_blobs(self, plan: InputPlan) -> None:
        missing = self._cache.directory.select_missing(plan.files)
        missing_bytes = sum(plan.files[digest].size for digest in missing)
        try:
            if failures := await self._fetch_inputs(plan):
                raise _build_unavailable_error(failures)
            await self._cache.fetch_blobs(plan.in_place_files, partial(self._copy_in_place_files, plan))
            await self._cache.fetch_blobs(plan.external_digests, partial(self._copy_from_sink, plan, True))
        except BlobUnavailableError as error:
            raise ExecutionError(
                ErrorKind.INPUT_UNAVAILABLE, f"an external file is unavailable: {error}", [], _list_unreachable([error])
            ) from error
        except DiskFullError as error:  # Not predicted from the sizes, which a single worker may have reported.
            written_bytes = sum(copy.size for copy in self._cache.directory.get_copies(missing).values())
            subject = f"the inputs ({MOUNT_REMEDY})" if plan.external_digests else "the inputs"
            raise self._cache.disk.build_size_error(subject, missing_bytes, written_bytes) from error

    async def _copy_in_place_files(self, plan: InputPlan, digests: list[bytes]) -> None:
        for digest in self._select_obstructing_copies(plan, digests):
            await run_disk_io(check_in_place_file, plan.in_place_files[digest], self._private_paths)
            await run_blocking(self._cache.directory.delete_if_unreadable, digest)
        if not (files := [plan.in_place_files[digest] for digest in self._cache.directory.select_missing(digests)]):
            return
        path = max(files, key=lambda file: file.size).shared_path
        async with self._cache.reserve_space(size := sum(file.size for file in files)):
            await self._cache.disk.wait_for_space(size)
            self._cache.disk.check_space(f"{path!r} and the task's other in-place files ({MOUNT_REMEDY})", size)
            plan.slot.record_progress()
            await run_disk_io(
                copy_in_place_files, files, self._cache.directory, self._private_paths, plan.slot.record_progress
            )

    def _select_obstructing_copies(self, plan: InputPlan, digests: list[bytes]) -> list[bytes]:
        """Return those of digests that have an unreadable copy, if digests do not fit the free space."""
        unreadable = [key for key, copy in self._cache.directory.get_copies(digests).items() if copy.is_unreadable]
        if unreadable and sum(plan.files[digest].size for digest in digests) > self._cache.disk.get_free_bytes():
            return unreadable
        return []

    async def _fetch_inputs(self, plan: InputPlan) -> _Failures:
        """Fetch every input, even after a failure, so that the scheduler can recompute all lost inputs at once."""
        failures = dict(plan.inline_failures)

        async def fetch_batch(peer: str, digests: list[bytes]) -> None:
            with suppress(BlobUnavailableError):
                await self._cache.fetch_blobs(digests, partial(self._copy_blobs, plan, [peer], self._worker_client))

        async def fetch_from_sources(sources: tuple[str, ...], inputs: dict[int, list[bytes]]) -> None:
            if errors := await self._fetch_outputs(plan, list(chain.from_iterable(inputs.values())), sources):
                failures.update((index, errors) for index in inputs if not self._cache.contains_blobs(inputs[index]))

        if len(plan.by_sources) > _MAX_CONCURRENT_FETCHES:
            await call_concurrently(
                lambda item: fetch_batch(*item), self._batch_by_peer(plan).items(), _MAX_CONCURRENT_FETCHES
            )
        await call_concurrently(
            lambda item: fetch_from_sources(*item), plan.by_sources.items(), _MAX_CONCURRENT_FETCHES
        )
        return failures

    def _batch_by_peer(self, plan: InputPlan) -> dict[str, list[bytes]]:
        """Assign the small blobs to few of their sources. The inputs of a wide join rarely have equal source lists."""
        batches: dict[str, list[bytes]] = {}
        for sources, inputs in plan.by_sources.items():
            if peer := self.select_peer(sorted(sources, key=lambda address: address not in batches)):
                digests = chain.from_iterable(inputs.values())
                batches.setdefault(peer, []).extend(each for each in digests if plan.files[each].size < MIN_SWARM_BYTES)
        return batches

    async def _fetch_outputs(
        self, plan: InputPlan, digests: list[bytes], sources: Sequence[str]
    ) -> tuple[BlobUnavailableError, ...]:
        """Fetch digests from sources and then from the stores. If some stay missing, return each step's error.

        A peer whose disk is slow is waited for only after the stores have failed.
        """
        peers = [address for address in sources if address != self._own_address]
        errors = []
        steps = deque([(peers, self._worker_client, False), (self._store_addresses, self._store_client, False)])
        while steps:
            addresses, client, wait_for_slow_disks = steps.popleft()
            if addresses:
                copy_blobs = partial(self._copy_blobs, plan, addresses, client, wait_for_slow_disks=wait_for_slow_disks)
                if client is self._store_client:
                    copy_blobs = partial(self._copy_from_sink, plan, wait_for_slow_disks)
                try:
                    await self._cache.fetch_blobs(digests, copy_blobs)
                    return ()
                except BlobUnavailableError as error:
                    if error.slow_sources and not wait_for_slow_disks:
                        steps.append((addresses, client, True))
                    else:
                        errors.append(error)
        if self._own_address in sources:
            errors.insert(0, BlobUnavailableError(f"worker {self._own_address} (local copy): missing or corrupt"))
        return tuple(errors)

    async def _copy_from_sink(self, plan: InputPlan, wait_for_slow_disks: bool, digests: list[bytes]) -> None:
        async def copy_from_stores(remainder: list[bytes]) -> None:
            await self._copy_blobs(plan, self._store_addresses, self._store_client, remainder, wait_for_slow_disks)

        def count_bytes(byte_count: int) -> None:
            self._transferred_bytes[plan.partition_key] += byte_count

        async def copy_from_peers(peers: list[str], shared: list[bytes]) -> None:
            await self._copy_blobs(plan, peers, self._worker_client, shared, False)

        sizes = {each: plan.files[each].size for each in digests}
        await self._objects.copy_blobs(sizes, copy_from_stores, copy_from_peers, count_bytes, plan.slot.record_progress)

    async def _copy_blobs(
        self,
        plan: InputPlan,
        sources: list[str],
        client: BlobClient,
        digests: list[bytes],
        wait_for_slow_disks: bool = True,
    ) -> None:
        target = self._cache.directory if plan.packable_digests.isdisjoint(digests) else self._cache.blobs

        def count_bytes(byte_count: int) -> None:
            self._transferred_bytes[plan.partition_key] += byte_count

        if unreadable := self._select_obstructing_copies(plan, digests):
            for digest in unreadable:  # The read error may be transient, so a last copy must stay.
                if await client.has_intact_copy(digest, sources, wait_for_slow_disks):
                    await run_blocking(self._cache.directory.delete_if_unreadable, digest)
            digests = target.select_missing(digests)
        async with self._cache.reserve_space(sum(plan.files[digest].size for digest in digests)):
            large_digests = [digest for digest in digests if plan.files[digest].size >= MIN_SWARM_BYTES]
            corrupt_senders = []
            if large_digests and self._is_worker:
                large_bytes = sum(plan.files[digest].size for digest in large_digests)
                if large_bytes > self._cache.disk.get_free_bytes():
                    await self._downloads.cancel_abandoned()
                    await self._cache.disk.wait_for_space(large_bytes)
                corrupt_senders = await self._downloads.download_blobs(
                    large_digests, sources, client, count_bytes, plan.slot.record_progress
                )
            # A large blob that is still missing is read from one source at a time, which names each one's failure.
            digests = target.select_missing(digests)
            try:
                await client.copy_blobs(digests, sources, target, wait_for_slow_disks)
            except BlobUnavailableError as error:  # A sender may have deleted its corrupt copy since.
                message = "; ".join(
                    [str(error), *(f"{each}: sent pieces of a corrupt copy" for each in corrupt_senders)]
                )
                raise BlobUnavailableError(
                    message, error.unreachable_sources, error.digests, error.slow_sources
                ) from None
            finally:
                count_bytes(sum(map(self._cache.blobs.get_size, digests)))


def _build_plan(key: PartitionKey, inputs: Sequence[Output], external_files: Sequence[ExternalFile]) -> InputPlan:
    files: dict[bytes, OutputFile | ExternalFile] = {file.digest: file for file in external_files}
    plan = InputPlan(key, list(map(compute_output_digest, inputs)), list(files), files)
    stored_digests = {file.digest for file in external_files if file.is_stored}
    plan.in_place_files = {file.digest: file for file in external_files if file.digest not in stored_digests}
    for index, value in enumerate(inputs):
        if not isinstance(value, FileSet):
            continue
        if any(file.data is not None and sha256(file.data).digest() != file.digest for file in value.files):
            message = f"an inline file of task {value.task_id!r} does not match its digest"
            plan.inline_failures[index] = (BlobUnavailableError(message),)
        elif blob_files := {file.digest: file for file in value.files if file.data is None}:
            files.update(blob_files)
            plan.by_sources.setdefault(tuple(value.sources), {})[index] = list(blob_files)
    return plan


def _raise_if_damaged(plan: InputPlan, digests: list[bytes]) -> None:
    if digests:
        file = plan.files[digests[0]]
        raise ExecutionError(
            ErrorKind.WORKER_FAULT,
            f"the worker's copy of input file {file.path if isinstance(file, OutputFile) else file.name!r} "
            f"(SHA-256 {file.digest.hex()}) was damaged or modified (damaged_count={len(digests)})",
        )


def _build_unavailable_error(failures: _Failures) -> ExecutionError:
    indices = sorted(failures)
    first_indices: dict[tuple[BlobUnavailableError, ...], int] = {}  # Inputs with equal sources share their errors.
    for index in indices:
        first_indices.setdefault(failures[index], index)
    lines = [f"input {index} is unavailable: {'; '.join(map(str, errors))}" for errors, index in first_indices.items()]
    if len(indices) > len(lines := lines[:_MAX_DESCRIBED_FAILURES]):
        lines.append(f"{len(indices):,} inputs are unavailable in all")
    unreachable_sources = _list_unreachable(error for errors in first_indices for error in errors)
    return ExecutionError(ErrorKind.INPUT_UNAVAILABLE, "\n".join(lines), indices, unreachable_sources)


def _list_unreachable(errors: Iterable[BlobUnavailableError]) -> list[str]:
    return sorted({address for error in errors for address in error.unreachable_sources})
