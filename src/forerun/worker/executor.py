"""Executes the tasks that read or write files, and serves their outputs to other workers and to stores."""

import asyncio
import math
from collections.abc import AsyncIterator, Container, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import IO

from msgspec.structs import replace

from forerun.blobs.files import DiskFullError
from forerun.blobs.pieces import PieceServer
from forerun.blobs.server import register_blob_handlers
from forerun.blobs.streams.protocol import SEGMENT_MARKER
from forerun.blobs.streams.server import SegmentServer
from forerun.blocking import run_blocking
from forerun.concurrency import TaskSet, call_concurrently
from forerun.config import ClusterConfig, NodeConfig, get_config_path
from forerun.errors import BlobUnavailableError
from forerun.job.format.spec import VARIABLES_FORMAT, CommandSpec, ExternalFile, get_task_settings
from forerun.messages.worker import ErrorKind, PartitionKey, TransferSpeeds
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.outputs import FileSet, Output, OutputFile, combine_input_digests, compute_output_digest
from forerun.sandbox.directory import create_scratch_root
from forerun.sink.records import CommandRecord
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.cache.disk import DiskSpaceError, OversizedExecutionError
from forerun.worker.cache.hold_log import HoldKey, HoldLog
from forerun.worker.cache.holds import HoldTable
from forerun.worker.command.runner import CommandRunner
from forerun.worker.difference import DIFFERENCE_REMEDY, describe_file_difference, list_differing_files
from forerun.worker.redaction import redact_environment
from forerun.worker.request import ExecutionError, ExecutionRequest, ExecutionResult, ProducedOutput
from forerun.worker.synthetic.large import SyntheticTaskRunner
from forerun.worker.synthetic.small import SmallTaskRunner
from forerun.worker.transfer.downloads import MIN_SWARM_BYTES
from forerun.worker.transfer.inputs import InputFetcher, InputPlan, list_output_files, plan_inputs
from forerun.worker.transfer.manifests import ManifestCache
from forerun.worker.transfer.objects import ObjectTransfers
from forerun.worker.transfer.sources import SourceResolver
from forerun.worker.trees.provider import CheckTrees, TreeProvider
from forerun.worker.trees.walk import CACHE_MARKER

MAX_RESUMABLE_DISK_USAGE = 0.6  # Below the usage at which schedulers stop dispatching to a worker.

# A command's packed inputs travel to its supervisor in one message.
_MAX_PACKED_INPUT_BYTES = 64 << 10
_MAX_PACKED_TOTAL_BYTES = 32 << 20
_MAX_REPLICATING_COUNT = 3  # Large outputs. The worker's other downloads are left to executions.
_WORKER_ERRORS = (OSError, DiskFullError, BlobUnavailableError)


class Executor:
    """Call start() first. Any number of executions may run concurrently; the caller limits them."""

    def __init__(self, config: ClusterConfig, node: NodeConfig) -> None:
        self._config = config
        self._node = node
        self._root: Path = (node.data_dir / "executor").resolve()
        self._background_tasks = TaskSet()
        self._replication_limit = asyncio.Semaphore(_MAX_REPLICATING_COUNT)

    async def start(self) -> str:
        """Restore the cache of a previous process, start serving blobs and return their address."""
        self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
        (self._root / CACHE_MARKER).mkdir(exist_ok=True)
        self._cache = BlobCache(self._root / "blobs", self._node.disk_mb)  # Takes back its files from scratch_root.
        await run_blocking(create_scratch_root, scratch_root := self._root / "executions")
        self.holds = HoldTable(self._cache, HoldLog(self._root / "pins.log", self._config.cluster_id))
        await self.holds.restore_holds(self._config.cluster_id)
        self._server = RpcServer()
        blobs = self._cache.blobs
        read_roles, credentials = (Role.WORKER, Role.STORE), self._config.credentials
        register_blob_handlers(self._server, blobs, read_roles, blobs)
        self._segment_server = SegmentServer(self._cache.directory.get_path, credentials, read_roles)
        raw_acceptors = {SEGMENT_MARKER: self._segment_server.accept_stream}
        piece_server = PieceServer(self._cache.directory, blobs)
        piece_server.register_handlers(self._server)
        ObjectTransfers(self._node, self._cache).register_handlers(self._server)
        private_paths = [self._node.data_dir, *_list_key_paths(self._config)]
        self.trees = TreeProvider(self._config, private_paths, self._root / "trees")
        self.trees.register_handlers(self._server)
        self._listener = Listener(self._node.listen_address, credentials, self._server.get_acceptors(), raw_acceptors)
        self._address = self._node.get_advertised_address(self._listener.port)
        self._manifests = ManifestCache(self._cache)
        self._fetcher = InputFetcher(self._config, self._cache, piece_server, self._address, private_paths)
        self.sources = SourceResolver(self._config, self._cache, self._fetcher, self._hold_files, private_paths)
        self.small_tasks = SmallTaskRunner(self._cache, self.holds, self._fetcher, self._address)
        self._command_runner = CommandRunner(self._cache, scratch_root, self._config.cluster_id)
        self._synthetic_runner = SyntheticTaskRunner(self._cache)
        self._background_tasks.start_task(self.holds.maintain_log())
        self._background_tasks.start_task(self.trees.release_idle_trees())
        self._background_tasks.start_task(self._cache.scrub_blobs())
        self._background_tasks.start_task(self._cache.follow_free_space())
        self._background_tasks.start_task(self._cache.packs.maintain_packs())
        if self._node.scans_host_at_start:
            self._background_tasks.start_task(self.trees.own.hash_system_tree())
        return self._address

    async def run_request(self, request: ExecutionRequest, spare_digests: Container[bytes] = ()) -> ExecutionResult:
        """Execute request and hold its output, or raise ExecutionError.

        A cancellation kills the process tree and holds no output. The inputs stay held either way, for other
        consumers. A synthetic task's sleep_ms and cpu_ms are left to the caller. The job holds every external
        file but those with spare_digests.
        """
        await self._command_runner.startup_window.wait_until_passed(request.slot)
        if not isinstance(spec := request.spec, CommandSpec):
            plan = await self._hold_inputs(request.partition_key, request.input_tasks, request.inputs, [])
            plan.allow_packs(math.inf)
            return await self._execute_task(request, plan, self._synthetic_runner.run_task(request))
        if spec.sources:
            async with self._convert_errors(), self.sources.hold_sources(request) as held:
                result = await self.run_request(replace(request, spec=held.spec), held.unshared_digests)
            return replace(result, command=held.complete_record(result.command))
        request = replace(request, settings=(settings := get_task_settings(request.settings, spec)))
        layouts = []
        async with self._convert_errors():
            method = await self._command_runner.choose_method()
            if spec.directories:
                async with self._hold_files(request, [each.manifest_file for each in spec.directories]):
                    layouts = await self._manifests.load_layouts(spec.directories)
        files = [file for file in (*spec.files, settings.image) if file and not file.is_directory]
        files += chain.from_iterable(each.sources for each in layouts)
        plan = await self._hold_inputs(request.partition_key, request.input_tasks, request.inputs, files, spare_digests)
        plan.allow_packs(_MAX_PACKED_INPUT_BYTES, _MAX_PACKED_TOTAL_BYTES)
        if not method.has_overlay:
            plan.require_copies()
        return await self._execute_task(request, plan, self._command_runner.run_task(request, layouts, method))

    async def hash_sources(self, request: ExecutionRequest) -> ExecutionResult:
        async with self._convert_errors():
            return ExecutionResult(await self.sources.hash_sources(request), b"")

    async def check_confinement(self) -> str:
        """Return why this worker cannot run commands, or an empty string if it can."""
        try:
            async with self._convert_errors():
                await self._command_runner.choose_method()
        except ExecutionError as error:
            return str(error)
        return ""

    async def _execute_task(
        self,
        request: ExecutionRequest,
        plan: InputPlan,
        task: AbstractAsyncContextManager[ProducedOutput],
    ) -> ExecutionResult:
        """Entering task runs it, and leaving it deletes its remaining files."""
        async with (
            self._convert_errors(),
            self._fetcher.hold_inputs(plan, request.slot) as copies,
            self._bind_trees(request) as check_trees,
            task as produced,
        ):
            record = await check_trees(produced.command)
            await self._fetcher.check_inputs(plan, copies)
            output = await self._hold_output(request, produced)
        return ExecutionResult(output, combine_input_digests(plan.output_digests), record)

    @asynccontextmanager
    async def _bind_trees(self, request: ExecutionRequest) -> AsyncIterator[CheckTrees]:
        if not isinstance(request.spec, CommandSpec):
            yield _keep_record
            return
        async with AsyncExitStack() as holds:
            image = (archive := request.settings.image) and await self._command_runner.hold_image(archive, holds)
            yield await holds.enter_async_context(self.trees.bind_trees(request, image.root if image else None))

    @asynccontextmanager
    async def redact_errors(self, request: ExecutionRequest) -> AsyncIterator[None]:
        """Remove the job's variables from an error. If they cannot be fetched, that error replaces it."""
        try:
            yield
        except ExecutionError as error:
            if isinstance(request.spec, CommandSpec):
                may_quote_input = request.inputs and (error.command or error.kind is ErrorKind.PERMANENT)
                variables = await self._read_variables(request) if may_quote_input else {}
                message = await run_blocking(redact_environment, str(error), request.spec, request.settings, variables)
                error.set_report(message, error.command)
            raise

    async def _read_variables(self, request: ExecutionRequest) -> dict[str, str]:
        if (file := request.settings.variables_file) is None:
            return {}
        async with self._convert_errors(), self._hold_files(request, [file]):
            blob = await run_blocking(self._cache.directory.get_path(file.digest).read_bytes)
        return VARIABLES_FORMAT.decode(blob)

    async def replicate_outputs(self, key: PartitionKey, tasks: list[int], outputs: Sequence[Output]) -> None:
        """Fetch and hold the output of each of tasks, or raise ExecutionError.

        Downloads start in their order of arrival, so large outputs are requested a few at a time, and an execution's
        inputs pass the rest.
        """

        async def prefetch_output(output: Output) -> None:
            async with self._replication_limit, self._fetcher.hold_inputs(await plan_inputs(key, [output])):
                pass

        plan = await self._hold_inputs(key, tasks, outputs, [])
        large = [each for each in outputs if any(file.size >= MIN_SWARM_BYTES for file in list_output_files(each))]
        with suppress(ExecutionError, *_WORKER_ERRORS):  # The whole plan fetches the rest, and names any failure.
            await call_concurrently(prefetch_output, large[:-1], _MAX_REPLICATING_COUNT)
        async with self._convert_errors(), self._fetcher.hold_inputs(plan):
            await self.holds.save_replicas(plan.files)

    async def fetch_files(self, key: PartitionKey, files: list[ExternalFile]) -> None:
        """Fetch files and hold them for the job, or raise ExecutionError."""
        async with self._convert_errors(), self._fetcher.hold_inputs(await self._hold_inputs(key, [], [], files)):
            pass

    def open_file(self, file: OutputFile) -> IO[bytes]:
        """Open a file of a held output. Blocks."""
        return self._cache.blobs.open_file(file)

    async def describe_difference(self, request: ExecutionRequest) -> str:
        """Say where the two outputs in request.inputs differ. If one is unavailable, only the file is named."""
        pairs = list_differing_files(*map(list_output_files, request.inputs))
        if not pairs:
            return "the two outputs are equal"
        description = describe_file_difference(pairs[0], None)
        if len(files := list(filter(None, pairs[0]))) == 2:
            compared_outputs = [
                replace(output, files=[file]) if isinstance(output, FileSet) else output
                for output, file in zip(request.inputs, files, strict=True)
            ]
            plan = await plan_inputs(request.partition_key, compared_outputs)
            self._cache.suspect_blobs(plan.files)
            with suppress(ExecutionError, *_WORKER_ERRORS):
                async with self._fetcher.hold_inputs(plan):
                    description = await run_blocking(describe_file_difference, pairs[0], self._cache.blobs.open_file)
        sentence, newline, lines = description.partition("\n")
        if len(pairs) > 1:
            sentence += f"; {len(pairs):,} files differ in all"
        return f"{sentence}. {DIFFERENCE_REMEDY}{newline}{lines}"

    def recheck_inputs(self, job_key: int, partition: int, replicas: list[tuple[int, bytes]]) -> None:
        """Hash replicas in the background. They and the job's external files are hashed before any use."""
        digests = self.holds.list_blob_digests(job_key, partition, replicas)
        self._cache.suspect_blobs(digests + self.holds.list_external_digests(job_key))
        self._manifests.clear()
        self.sources.forget_contents()

        async def hash_outputs() -> None:
            async with self._cache.hold_blobs(digests):
                await self._cache.hash_suspect_blobs(digests)

        if digests:
            self._background_tasks.start_task(hash_outputs())

    def drop_job(self, job_key: int) -> None:
        """Drop the hold of every output and external file of the job."""
        self.holds.drop_job(job_key)
        self.trees.drop_job(job_key)
        self._manifests.clear()
        self.sources.forget_contents()
        self._fetcher.forget_job(job_key)

    def drop_job_for_space(self, job_keys: list[int]) -> None:
        """Drop the oldest of the jobs if the budget is nearly used, or something has recently not fit."""
        if job_keys and (self._cache.take_shortage() or self.get_disk_usage() > MAX_RESUMABLE_DISK_USAGE):
            self.drop_job(min(job_keys))

    def get_transfer_speeds(self) -> TransferSpeeds:
        return self._fetcher.meter.measure_speeds(chain(self._server.connections, self._segment_server.streams))

    def get_disk_usage(self) -> float:
        return self._cache.get_usage()

    def take_transferred_bytes(self, key: PartitionKey) -> int:
        """Return the size of the blobs that were fetched for the partition since the last call."""
        return self._fetcher.take_transferred_bytes(key)

    async def close(self) -> None:
        """Stop serving and save the holds. The caller has ended its executions."""
        self._listener.close()
        self._server.close()
        await self.small_tasks.close()
        await self._fetcher.close()
        self.sources.reader.close()
        await self._background_tasks.cancel_tasks()
        await self.trees.close()
        await self._cache.packs.close()
        await asyncio.gather(self.holds.flush_outputs(), self._cache.wait_for_deletions(), self._command_runner.close())

    @asynccontextmanager
    async def _hold_files(self, request: ExecutionRequest, files: list[ExternalFile]) -> AsyncIterator[None]:
        plan = await self._hold_inputs(request.partition_key, [], [], files)
        async with self._fetcher.hold_inputs(plan) as copies:
            yield
            await self._fetcher.check_inputs(plan, copies)

    async def _hold_inputs(
        self,
        key: PartitionKey,
        tasks: list[int],
        inputs: Sequence[Output],
        external_files: list[ExternalFile],
        spare_digests: Container[bytes] = (),
    ) -> InputPlan:
        plan = await plan_inputs(key, inputs, external_files)
        self.holds.hold_external_files(
            key.job_key, (each for each in external_files if each.digest not in spare_digests)
        )
        for task, value, digest in zip(tasks, inputs, plan.output_digests, strict=False):
            if isinstance(value, FileSet):
                self.holds.hold_file_set(HoldKey(*key, task, digest), value)
        return plan

    async def _hold_output(self, request: ExecutionRequest, produced: ProducedOutput) -> Output:
        """Move the output's blobs into the cache and add their source. The caller must not suspend afterwards."""
        output, blob_paths = produced.output, produced.blob_paths
        if not (blob_paths and isinstance(output, FileSet)):
            return output
        key = HoldKey(request.job_key, request.partition, request.task, compute_output_digest(output))
        await self.holds.hold_output(key, output, blob_paths, request.is_audit)
        return replace(output, sources=[self._address])

    @asynccontextmanager
    async def _convert_errors(self) -> AsyncIterator[None]:
        try:
            yield
        except _WORKER_ERRORS as error:
            raise ExecutionError(ErrorKind.WORKER_FAULT, f"I/O error on the worker: {error}") from error
        except DiskSpaceError as error:
            if not isinstance(error, OversizedExecutionError):
                self._cache.record_shortage()
            await self._cache.evict_all()  # The task's next execution here has all of the space.
            raise


async def _keep_record(record: CommandRecord | None) -> CommandRecord | None:
    return record


def _list_key_paths(config: ClusterConfig) -> list[Path]:
    """Return the paths that may hold keys. A directory with a store's or a scheduler's file is private as a whole."""
    if config.path is None:
        return []
    directory = config.path.parent
    if any(get_config_path(directory, role).exists() for role in (Role.STORE, Role.SCHEDULER)):
        return [config.path, directory]
    return [config.path, get_config_path(directory, Role.CLIENT)]
