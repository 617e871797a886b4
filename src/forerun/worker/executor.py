"""Executes the tasks that read or write files, and serves their outputs to other workers and to stores."""

import asyncio
import itertools
import shutil
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import DiskFullError
from forerun.blobs.server import register_blob_handlers
from forerun.blocking import CHUNK_BYTES, run_blocking
from forerun.config import ClusterConfig, NodeConfig, get_config_path
from forerun.errors import BlobUnavailableError
from forerun.job.spec import CommandSpec, SyntheticSpec
from forerun.net.listener import Listener
from forerun.net.messages import ErrorKind
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.outputs import MAX_INLINE_BYTES, FileSet, combine_input_digests, compute_output_digest
from forerun.worker.cache import BlobCache
from forerun.worker.command.directory import ExecutionDirectory, remove_tree
from forerun.worker.command.runner import CommandRunner
from forerun.worker.difference import DIFFERENCE_REMEDY, describe_file_difference, list_differing_files
from forerun.worker.inputs import InputFetcher, list_output_files
from forerun.worker.large_synthetic import generate_output, write_output
from forerun.worker.request import ExecutionError, ExecutionRequest, ExecutionResult

MIN_FREE_FRACTION = 0.1

# Deleting a directory at once competes for the GIL with the staging and the launch of the slot's next execution.
_REMOVAL_DELAY_S = 0.01
_WORKER_ERRORS = (OSError, DiskFullError, BlobUnavailableError)


class Executor:
    """Call start() first. Any number of executions may run concurrently; the caller limits them."""

    def __init__(self, config: ClusterConfig, node: NodeConfig) -> None:
        self._config = config
        self._node = node
        self._root: Path = node.data_dir.absolute() / "executor"
        self._execution_numbers = itertools.count()
        self._removals: set[asyncio.Task[None]] = set()

    async def start(self) -> str:
        """Delete what a previous process left, start serving blobs and return their address."""
        if self._root.exists():
            await run_blocking(remove_tree, self._root)
        self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._cache = BlobCache(BlobDirectory(self._root / "blobs"))
        self._server = RpcServer()
        register_blob_handlers(self._server, self._cache.directory, read_roles=(Role.WORKER, Role.STORE))
        self._listener = Listener(self._node.listen_address, self._config.credentials, self._server.get_acceptors())
        self._address = self._node.get_advertised_address(self._listener.port)
        self._fetcher = InputFetcher(self._config, self._cache, self._address)
        self._runner = CommandRunner(self._cache, [self._node.data_dir, *_list_key_paths(self._config)])
        return self._address

    async def run(self, request: ExecutionRequest) -> ExecutionResult:
        """Execute request and pin its output, or raise ExecutionError.

        A cancellation kills the process tree and pins no output. The inputs stay pinned either way, for other
        consumers. A synthetic task's sleep_ms and cpu_ms are left to the caller.
        """
        try:
            if isinstance(request.spec, CommandSpec):
                return await self._run_command(request, request.spec)
            return await self._run_synthetic(request, request.spec)
        except _WORKER_ERRORS as error:
            raise ExecutionError(ErrorKind.WORKER_FAULT, f"I/O error on the worker: {error}") from error

    async def describe_difference(self, request: ExecutionRequest) -> str:
        """Say where the two outputs in request.inputs differ. If one is unavailable, only the file is named."""
        pairs = list_differing_files(*map(list_output_files, request.inputs))
        if not pairs:
            return "the two outputs are equal"
        description = describe_file_difference(pairs[0], None)
        left, right = pairs[0]
        if left is not None and right is not None:
            compared_outputs = [
                replace(output, files=[file]) if isinstance(output, FileSet) else output
                for output, file in zip(request.inputs, (left, right), strict=True)
            ]
            with suppress(ExecutionError, *_WORKER_ERRORS):
                async with self._fetcher.hold_inputs(compared_outputs, []):
                    description = await run_blocking(describe_file_difference, pairs[0], self._cache.read_file)
        if len(pairs) > 1:
            description += f"; {len(pairs):,} files differ in all"
        return f"{description}. {DIFFERENCE_REMEDY}"

    def release(self, job_key: int, partition: int, tasks: list[int]) -> None:
        """Unpin the outputs of tasks, whether this worker produced or fetched them."""
        self._cache.release_pins(job_key, ((partition, task) for task in tasks))

    def release_job(self, job_key: int) -> None:
        """Unpin every output and external file of the job."""
        self._cache.release_job(job_key)

    def list_job_keys(self) -> list[int]:
        """Return the jobs that have pinned blobs."""
        return self._cache.list_job_keys()

    async def close(self) -> None:
        """Stop serving and delete every blob. The caller has ended its executions."""
        self._listener.close()
        self._server.close()
        self._fetcher.close()
        await asyncio.gather(self._cache.wait_for_deletions(), *self._removals)
        await run_blocking(remove_tree, self._root)

    def _pin_inputs(self, request: ExecutionRequest) -> bool:
        """Pin the blobs of request.inputs, and return whether all of them were referenced already."""
        were_referenced = True
        for task, value in zip(request.input_tasks, request.inputs, strict=False):
            if isinstance(value, FileSet) and (digests := value.list_blob_digests()):
                were_referenced = were_referenced and all(map(self._cache.is_referenced, digests))
                self._cache.pin_blobs(request.job_key, (request.partition, task), digests)
        return were_referenced

    def _pin_output(self, request: ExecutionRequest, output: FileSet) -> FileSet:
        """Pin the held blobs of output and add its source. The caller must return without suspending again."""
        digests = output.list_blob_digests()
        self._cache.pin_blobs(request.job_key, (request.partition, request.task), digests)
        return replace(output, sources=[self._address] if digests else [])

    async def _run_command(self, request: ExecutionRequest, spec: CommandSpec) -> ExecutionResult:
        self._pin_inputs(request)
        external_digests = [file.digest for file in spec.files if file.shared_path is None]
        self._cache.pin_blobs(request.job_key, None, external_digests)
        directory = ExecutionDirectory(self._root / "executions" / str(next(self._execution_numbers)))
        try:
            async with self._fetcher.hold_inputs(request.inputs, external_digests) as input_digest:
                output = FileSet(await self._runner.run_command(request, directory), spec.id)
            async with self._cache.hold_blobs(output.list_blob_digests()):
                for file in output.files:
                    if file.data is None:
                        await self._cache.directory.install_file(file.digest, directory.work / file.path)
                output = self._pin_output(request, output)
        except BaseException as error:
            await run_blocking(remove_tree, directory.root)  # Frees a full disk before the next execution starts.
            if (
                isinstance(error, ExecutionError)
                and error.kind is ErrorKind.OUT_OF_SPACE
                and self._is_disk_nearly_full()
            ):
                error.kind = ErrorKind.WORKER_FAULT
            raise
        removal = asyncio.create_task(_remove_tree_after_delay(directory.root))
        self._removals.add(removal)
        removal.add_done_callback(self._removals.discard)
        return ExecutionResult(output, input_digest)

    def _is_disk_nearly_full(self) -> bool:
        usage = shutil.disk_usage(self._node.data_dir)
        return usage.free < MIN_FREE_FRACTION * usage.total

    async def _run_synthetic(self, request: ExecutionRequest, spec: SyntheticSpec) -> ExecutionResult:
        if self._pin_inputs(request):
            with suppress(BlobUnavailableError):  # Reading checks the inputs, so cached ones need no other pass.
                return await self._produce_synthetic_output(request, spec)
        async with self._fetcher.hold_inputs(request.inputs, []):
            return await self._produce_synthetic_output(request, spec)

    async def _produce_synthetic_output(self, request: ExecutionRequest, spec: SyntheticSpec) -> ExecutionResult:
        directory = self._cache.directory
        path = directory.temporary_directory / f"output-{next(self._execution_numbers)}"
        try:
            result = await run_blocking(self._compute_synthetic_output, request, spec, path)
            if isinstance(result.output, FileSet):
                (file,) = result.output.files
                async with self._cache.hold_blobs([file.digest]):
                    if file.size > CHUNK_BYTES:  # Replacing an earlier copy of a large blob takes long.
                        await directory.install_file(file.digest, path)
                    else:
                        path.replace(directory.get_path(file.digest))
                    result.output = self._pin_output(request, result.output)
        except BaseException:
            await run_blocking(lambda: path.unlink(missing_ok=True))
            raise
        return result

    def _compute_synthetic_output(self, request: ExecutionRequest, spec: SyntheticSpec, path: Path) -> ExecutionResult:
        """Return the result. An output that is not inline is written to path."""
        input_digest = combine_input_digests(map(compute_output_digest, request.inputs))
        input_files = itertools.chain.from_iterable(map(list_output_files, request.inputs))
        input_chunks = itertools.chain.from_iterable(map(self._cache.read_file, input_files))
        chunks = generate_output(spec, input_chunks, request.corruption)
        if spec.output_bytes <= MAX_INLINE_BYTES:
            return ExecutionResult(b"".join(chunks), input_digest)
        return ExecutionResult(FileSet([write_output(chunks, path)], spec.id, synthetic=True), input_digest)


async def _remove_tree_after_delay(path: Path) -> None:
    await asyncio.sleep(_REMOVAL_DELAY_S)
    await run_blocking(remove_tree, path)


def _list_key_paths(config: ClusterConfig) -> list[Path]:
    """Return the paths that may hold keys. A directory with a store's or a scheduler's file is private as a whole."""
    if config.path is None:
        return []
    directory = config.path.parent
    if any(get_config_path(directory, role).exists() for role in (Role.STORE, Role.SCHEDULER)):
        return [config.path, directory]
    return [config.path, get_config_path(directory, Role.CLIENT)]
