"""Executes tasks on this machine, through a worker's executor that has no cluster."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from forerun.cluster.certificates import create_authority, issue_credentials
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ForerunError
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.spec import CommandSpec, ExternalFile, get_task_settings
from forerun.machine import get_core_count, get_task_memory_mb
from forerun.messages.sources import SignSources
from forerun.messages.trees import HoldTrees
from forerun.messages.worker import ErrorKind, PartitionKey
from forerun.net.membership import Member
from forerun.net.tls import Role
from forerun.outputs import FileSet, compute_output_digest
from forerun.s3.locations import PresignedRequest, parse_location
from forerun.trees.versions import SYSTEM, PinnedTree, TreeId
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.synthetic.outputs import wrap_as_file

if TYPE_CHECKING:
    from forerun.s3.client import S3Client

PARTITION_KEY = PartitionKey(1, 0)

_MAX_RETRY_COUNT = 3
_UNUSED_ADDRESS = "127.0.0.1:0"


class Machine:
    """Keeps its files in directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.started_at = time.time()
        members = [Member("unused", _UNUSED_ADDRESS)]
        credentials = issue_credentials(create_authority("forerun check"), Role.CLIENT, [], 365)
        config = ClusterConfig(
            cluster_id="check", role=Role.CLIENT, stores=members, schedulers=members, credentials=credentials
        )
        node = NodeConfig(name="check", role=Role.CLIENT, address=_UNUSED_ADDRESS, data_dir=directory / "worker")
        self.executor = Executor(config, node)
        self._capacity = get_core_count(), get_task_memory_mb()
        self._free_cpus, self._free_memory_mb = self._capacity
        self._queue, self._has_released = asyncio.Lock(), asyncio.Event()
        self._task_numbers = count()
        self._trees: dict[str, TreeId] = {}
        self._trees_lock = asyncio.Lock()
        self._s3_client: S3Client | None = None

    async def start(self) -> None:
        await self.executor.start()
        self.executor.sources.reader.sign_objects = self._sign_objects

    async def close(self) -> None:
        await self.executor.close()
        if self._s3_client:
            self._s3_client.close()

    async def add_files(self, job: CompiledJob) -> None:
        """Copy to the cache what a submission would store."""
        if job.has_commands and (reason := await self.executor.check_confinement()):
            raise ForerunError(f"cannot run commands on this machine: {reason}")
        paths = dict(job.files)
        for digest in job.blobs.keys() & job.manifest.file_digests:
            paths[digest] = self.directory / digest.hex()
            paths[digest].write_bytes(job.blobs[digest])
        files = [ExternalFile(path.name, each, path.stat().st_size, False, str(path)) for each, path in paths.items()]
        try:
            await self.executor.fetch_files(PARTITION_KEY, files)
        except ExecutionError as error:
            raise ForerunError(f"cannot copy the external files to {str(self.directory)!r}: {error}") from error

    @asynccontextmanager
    async def reserve_slots(self, request: ExecutionRequest) -> AsyncIterator[None]:
        """A task that is larger than the machine gets all of it, as does one with counted resources."""
        cpus, memory_mb = map(min, (request.cpus, request.memory_mb), self._capacity)
        cpus = self._capacity[0] if request.units else cpus
        async with self._queue:
            while cpus > self._free_cpus or memory_mb > self._free_memory_mb:
                self._has_released.clear()
                await self._has_released.wait()
            self._free_cpus, self._free_memory_mb = self._free_cpus - cpus, self._free_memory_mb - memory_mb
        try:
            yield
        finally:
            self._free_cpus, self._free_memory_mb = self._free_cpus + cpus, self._free_memory_mb + memory_mb
            self._has_released.set()

    async def run_request(self, request: ExecutionRequest) -> tuple[ExecutionRequest, FileSet]:
        """Return the request that has succeeded, which may have more memory, and its output. Raises ExecutionError."""
        request = replace(request, task=next(self._task_numbers), trees=await self._pin_trees(request))
        for retry_count in count():
            try:
                output = (await self.executor.run_request(request)).output
                break
            except ExecutionError as error:
                if retry_count == _MAX_RETRY_COUNT or error.kind not in (ErrorKind.OUT_OF_MEMORY, ErrorKind.TERMINATED):
                    raise
                request = replace(request, memory_mb=request.memory_mb << (error.kind is ErrorKind.OUT_OF_MEMORY))
        return request, wrap_as_file(request.spec.id, output) if isinstance(output, bytes) else output

    def drop_output(self, request: ExecutionRequest, output: FileSet) -> None:
        self.executor.holds.drop_replicas(*PARTITION_KEY, [(request.task, compute_output_digest(output))])

    async def _pin_trees(self, request: ExecutionRequest) -> dict[str, TreeId]:
        """Otherwise each execution would scan them. One that cannot be read is left to the execution's error."""
        names = []
        if isinstance(request.spec, CommandSpec):
            settings = get_task_settings(request.settings, request.spec)
            names = [SYSTEM] * (not settings.image) + settings.mounts
        async with self._trees_lock:
            if new_names := set(names) - self._trees.keys():
                reports = await self.executor.trees.own.report_trees(new_names)
                self._trees |= {name: report.id for name, report in reports.items() if report.id}
                pins = [(name, PinnedTree(tree_id, ())) for name, tree_id in self._trees.items()]
                self.executor.trees.hold_trees(HoldTrees(PARTITION_KEY.job_key, pins, []))
        return {name: self._trees[name] for name in names if name in self._trees}

    async def _sign_objects(self, request: SignSources) -> list[PresignedRequest]:
        from forerun.s3.client import open_client  # Importing botocore would delay every other check.

        client = self._s3_client = self._s3_client or await open_client()
        return [
            await client.presign_get(parse_location(url), version_id, None if version_id else etag)
            for url, etag, version_id in request.objects
        ]
