"""The blob half of a store, as its ordering half sees it."""

import asyncio
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn, TypeVar, TypeVarTuple

from forerun.blobs.client import BlobClient
from forerun.blobs.pieces import PieceServer
from forerun.blobs.protocol import SLOW_READ_S
from forerun.blobs.reads import limit_total_duration
from forerun.blobs.server import register_blob_handlers
from forerun.blobs.streams.protocol import SEGMENT_MARKER
from forerun.blobs.streams.server import SegmentServer
from forerun.blobs.uploads import register_upload_handlers
from forerun.concurrency import BackgroundTasks, discard_tasks, run_until_first
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.messages.checkpoints import SyncCheckpoints
from forerun.metrics import Sample
from forerun.net.access import ADMINS, EVERYONE, READERS, SUBMITTERS
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink.blob_protocol import (
    Acknowledgement,
    BlobSet,
    CheckSpace,
    CopyBlobs,
    FindMissingBlobs,
    GetCapacity,
    HoldFreedBlobs,
    HoldUploads,
    PrepareUpload,
    PullOutputs,
    ReleaseCutSpace,
    ReserveCutSpace,
    StoreBlobs,
    StoreFullError,
    VerifyBlobs,
    get_bucket_job_key,
    get_result_bucket,
    get_retained_bucket,
    get_submission_bucket,
)
from forerun.sink.pool import StoreLink, StorePool
from forerun.sink.records import JobRecord
from forerun.sink.upload_stream import STREAM_MARKER
from forerun.store.catalog import Acknowledgements, Catalog
from forerun.store.checkpoints.service import CheckpointService
from forerun.store.cut_space import CutSpace
from forerun.store.disk.storage import BlobStorage
from forerun.store.disk.write_queue import DiskError
from forerun.store.maintenance.service import Maintenance
from forerun.store.objects.service import ObjectService
from forerun.store.receivers.table import ReceiverTable
from forerun.store.replica import MAX_IDLE_WORKER_CONNECTIONS, Replica

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_DISK_CHECK_INTERVAL_S = 1.0


class BlobService:
    def __init__(
        self,
        config: ClusterConfig,
        node: NodeConfig,
        pool: StorePool,
        catalog: Catalog,
        excluded_stores: set[str],
        describe_record_problem: Callable[[], str],
    ) -> None:
        self._describe_record_problem = describe_record_problem
        self._delayed_operations = BackgroundTasks()
        self._pool = pool
        self._catalog = catalog
        self._storage = BlobStorage(node.data_dir / "blobs")
        self.space = self._storage.space
        self._replica = Replica(node.name, self._storage, config.credentials, pool)
        self.receivers = ReceiverTable(config, self._storage.temporary_directory, self._replica.open_bucket)
        self._maintenance = Maintenance(self._replica, self._storage, catalog, pool, excluded_stores)
        self._repairer = self._maintenance.repairer
        self._cut_space = CutSpace(self._storage, self._repairer.has_ended)
        self._checkpoints = CheckpointService(
            node.data_dir / "checkpoints",
            self._storage,
            BlobClient(config.credentials, Role.WORKER, max_idle_connections=MAX_IDLE_WORKER_CONNECTIONS),
            self._storage.window,
            self.space.get_cache_allowance,
            self.space.get_reserve_bytes,
            catalog.is_owner_replaced,
        )
        self.raw_acceptors = {
            STREAM_MARKER: self.receivers.accept_stream,
            SEGMENT_MARKER: SegmentServer(self._find_path, config.credentials, EVERYONE).accept_stream,
        }
        self.space.set_cache(self._checkpoints.cache)
        self.space.has_reclaimable_files = self._has_reclaimable_files
        self.is_job_held = self._maintenance.freed_blobs.is_held
        self.is_checkpoint_needed = self._checkpoints.is_object_needed
        self.list_checkpoint_objects = self._checkpoints.cache.list_objects
        self._checks = asyncio.create_task(self._storage.run_checks())  # Blobs are served in every state.

    def use_bucket(self, objects: ObjectService) -> None:
        self._checkpoints.write_object = objects.write_checkpoint

    @property
    def has_caught_up(self) -> bool:
        return self._replica.incarnation is not None

    def has_repaired_since(self, start_time: float) -> bool:
        """Return whether a complete repair began after start_time, and after the last failed write."""
        return self._repairer.repaired_until >= max(start_time, self._repairer.write_failed_at)

    def describe_problem(self) -> str:
        """Return why the store is not ready, or an empty string."""
        if problem := self._storage.describe_problem():
            return problem
        if not self.has_caught_up:
            return self._maintenance.errors.last_error or "copying blobs from the other stores"
        return self._repairer.disk_error

    def describe_damage(self) -> str:
        """Return what this process has found wrong with its blobs, or an empty string."""
        damage, repairer = self._storage.damage, self._repairer
        if lost_count := repairer.count_lost_blobs():
            return f"blobs: no store holds {lost_count} that jobs refer to"
        if not damage.report_count:
            return ""
        verb = "repaired" if repairer.repaired_report_count == damage.report_count else "repairing"
        return f"blobs: {verb} damage (count={damage.report_count}), most recently: {damage.last_report}"

    def close(self) -> None:
        self._checks.cancel()
        self._delayed_operations.close()
        self.receivers.close()
        self._checkpoints.close()
        self._replica.close()
        self._storage.close()

    async def run_maintenance(self) -> NoReturn:
        async def connect_and_wait_for_checks() -> NoReturn:
            await self._pool.open_connections()
            await asyncio.shield(self._checks)

        await run_until_first(
            self._maintenance.run_maintenance(),
            connect_and_wait_for_checks(),
            self._checkpoints.collect_continuously(self._catalog),
        )

    def request_collection(self) -> None:
        self._maintenance.request_collection()

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]:
        """Return blobs from this store or else from another. Works in every state of the stores."""
        return await self._replica.read_blobs(digests)

    async def replicate_submission(self, job: JobRecord, blobs: BlobSet) -> Acknowledgements:
        """Like replicate_blobs, for a job that has no key yet."""
        if blobs.has_worker_sources:  # Only a scheduler knows whether a worker's bytes are verified.
            raise InvalidInputError("a submission cannot have published blobs")
        return await self._replicate_blobs(get_submission_bucket(job.id, job.bucket_key), blobs)

    async def replicate_blobs(self, job: JobRecord, blobs: BlobSet) -> Acknowledgements:
        """Send blobs to every store, and return as soon as a majority has acknowledged them."""
        return await self._replicate_blobs(get_result_bucket(job), blobs)

    def register_handlers(self, server: RpcServer) -> None:
        storage, replica, writers = self._storage, self._replica, {*SUBMITTERS, Role.SCHEDULER}
        register, run = server.register, self._run_while_disk_works
        register_blob_handlers(server, self._checkpoints, EVERYONE)
        PieceServer(self._checkpoints).register_handlers(server)
        register_upload_handlers(
            server, storage.temporary_directory, replica.open_bucket, writers, run, storage.window.admit_write
        )
        self.receivers.register_handlers(server, run)
        register(PrepareUpload, lambda request: run(self._prepare_upload, request), writers)
        register(CheckSpace, lambda request: run(self._check_space, request), SUBMITTERS)
        register(HoldUploads, lambda request: self._maintenance.collector.hold_bucket(request.bucket), SUBMITTERS)
        freed_blobs = self._maintenance.freed_blobs
        register(HoldFreedBlobs, lambda request: freed_blobs.hold_bucket(request.bucket), READERS)
        register(CopyBlobs, lambda request: run(self._copy_blobs, request), writers)
        register(PullOutputs, lambda request: run(self._pull_outputs, request), {Role.SCHEDULER})
        register(ReserveCutSpace, lambda request: run(self._cut_space.reserve_space, request), {Role.SCHEDULER})
        register(ReleaseCutSpace, lambda request: run(self._cut_space.release_space, request), {Role.SCHEDULER})
        register(GetCapacity, lambda _: self.space.get_capacity_bytes(), {Role.SCHEDULER})
        register(SyncCheckpoints, self._checkpoints.sync_checkpoints, {Role.SCHEDULER})
        register(StoreBlobs, lambda request: self._store_blobs(request.bucket, request.blobs), {Role.STORE})
        register(VerifyBlobs, lambda request: run(self._verify_blobs, request), ADMINS)
        register(FindMissingBlobs, self._find_missing_blobs, {Role.STORE, *writers})

    def get_samples(self) -> list[Sample]:
        disk = self.space.get_usage()
        return [
            Sample("store_disk_bytes", "Size of the file system of data_dir.", disk.total_bytes),
            Sample("store_available_bytes", "Space for further jobs and results.", disk.available_bytes),
            Sample("store_disk_low", "1 if less than 20% of the disk is available.", disk.is_low),
            Sample("store_disk_full", "1 if the store refuses results for lack of space.", self.space.is_full),
            Sample("store_repaired_blobs_total", "Blobs copied from other stores.", self._replica.copied_count),
            Sample("store_collected_blobs_total", "Blobs deleted with their jobs.", self._storage.deleted_count),
            Sample("store_corrupt_blobs_total", "Damaged blobs or files found.", self._storage.damage.report_count),
            Sample("store_lost_blobs", "Referenced blobs that no store holds.", self._repairer.count_lost_blobs()),
        ]

    def _find_path(self, digest: bytes) -> Path:
        """Return the file of a large blob or checkpoint. Blocks."""
        checkpoints = self._checkpoints.cache.directory
        if path := self._storage.find_path(digest) or (checkpoints and checkpoints.get_path(digest)):
            return path
        raise FileNotFoundError(digest.hex())

    def _has_reclaimable_files(self) -> bool:
        return self.receivers.has_streams() or self._maintenance.collector.has_reclaimable_buckets()

    async def _run_while_disk_works(
        self, operation: Callable[[*Arguments], Coroutine[Any, Any, T]], *arguments: *Arguments
    ) -> T:
        """Raises DiskError once the disk fails or hangs. A caller has no timeout while this store answers probes.

        The operation then goes on, because its own flush may be what delays the disk, and a repetition would too.
        """
        tasks: list[asyncio.Task[T]] = []
        try:
            while not (problem := self._describe_record_problem() or self._storage.describe_problem()):
                tasks = tasks or [asyncio.create_task(operation(*arguments))]
                if (await asyncio.wait(tasks, timeout=_DISK_CHECK_INTERVAL_S))[0]:
                    return tasks[0].result()
            if tasks:
                self._delayed_operations.add_task(tasks.pop())
            raise DiskError(problem)
        finally:
            discard_tasks(tasks)

    async def _store_blobs(self, bucket: str, blobs: BlobSet) -> Acknowledgement:
        digests = [*blobs.inline, *blobs.uploaded, *blobs.published, *blobs.retained]
        with self._repairer.record_failed_writes(), self._track_write(bucket, digests):
            acknowledgement = await self._run_while_disk_works(self._replica.store_blobs, bucket, blobs)
        if blobs.upload_bucket:
            self._maintenance.collector.release_bucket(blobs.upload_bucket)
        return acknowledgement

    async def _prepare_upload(self, request: PrepareUpload) -> list[bytes]:
        digests = request.digests
        if request.job_bucket:
            digests = await self._storage.find_missing_digests(request.job_bucket, digests)
        return await self._replica.prepare_upload(request.bucket, digests)

    async def _pull_outputs(self, request: PullOutputs) -> list[bytes]:
        if not self.has_caught_up:  # Uncommitted blobs must not take the space that its repair needs.
            raise ClusterUnavailableError("the store has not caught up")
        with self._track_write(request.bucket, list(request.sources)):
            return await self._replica.pull_blobs(request.bucket, request.sources)

    @contextmanager
    def _track_write(self, bucket: str, digests: list[bytes]) -> Iterator[None]:
        with self._maintenance.unlogged_blobs.keep_blobs(digests):
            try:
                yield
            except StoreFullError:
                self._cut_space.record_blocked_job(get_bucket_job_key(bucket))
                raise

    async def _copy_blobs(self, request: CopyBlobs) -> list[bytes]:
        sources = dict.fromkeys(request.digests, ())
        return await self._replica.pull_blobs(request.bucket, sources, wait_for_slow_stores=False)

    async def _find_missing_blobs(self, request: FindMissingBlobs) -> list[bytes]:
        async with limit_total_duration(SLOW_READ_S):  # The caller's repair of every other job waits for the reply.
            return await self._storage.find_missing_digests(None, request.digests)

    async def _verify_blobs(self, request: VerifyBlobs) -> set[bytes]:
        missing = await self._storage.verify_blobs(request.bucket, request.digests)
        return await self._storage.verify_blobs(get_retained_bucket(request.bucket), missing)

    async def _check_space(self, request: CheckSpace) -> None:
        try:
            await self.space.check_submission(request.byte_count)
        except StoreFullError:  # Deleted jobs and abandoned uploads may still occupy the space.
            await self._maintenance.wait_for_collection()
            await self.space.check_submission(request.byte_count)

    async def _replicate_blobs(self, bucket: str, blobs: BlobSet) -> Acknowledgements:
        async def store_blobs(link: StoreLink) -> Acknowledgement:
            if link.name == self._replica.name:
                return await self._store_blobs(bucket, blobs)
            acknowledgement: Acknowledgement = await link.call(StoreBlobs(bucket, blobs), Acknowledgement)
            return acknowledgement

        return await self._pool.run_on_all(store_blobs)
