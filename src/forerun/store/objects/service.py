"""Serves the requests for objects. A store without a bucket finds none, and refuses to write any."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NoReturn, Protocol

from forerun.blobs.client import BlobClient
from forerun.concurrency import run_for_each, run_until_first
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.lru import LruCache
from forerun.metrics import Sample
from forerun.net.access import ADMINS, EVERYONE, READERS, SUBMITTERS
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.s3.locations import PresignedRequest
from forerun.sink.objects import protocol
from forerun.sink.objects.names import ObjectOrigin, create_name, get_job_owner, get_owner_job_key, parse_name
from forerun.sink.objects.read_back import ObjectHasher
from forerun.sink.pool import StorePool
from forerun.store import tables
from forerun.store.catalog import Catalog
from forerun.store.disk.layout import Layout
from forerun.store.holds import HeldKeys
from forerun.store.maintenance.retries import DUTY_CYCLE, REPAIR_INTERVAL_S
from forerun.store.objects.bucket import Bucket
from forerun.store.objects.garbage import GarbageSelector
from forerun.store.objects.index import ObjectIndex
from forerun.store.objects.migration import RestoredFileMigration
from forerun.store.objects.readers import ReaderTable
from forerun.store.objects.sweeper import Sweeper
from forerun.store.objects.writer import ObjectWriter
from forerun.store.ordering.replication import ReplicatedRecords
from forerun.store.replica import MAX_IDLE_WORKER_CONNECTIONS

_CONCURRENT_CHECKS = 16
# Whatever the number of partitions. Each probes its worker, and loads the bucket. On busy workers one takes seconds.
_CONCURRENT_WRITES = 256
_MAX_RECENT_NAMES = 8192
_STALL_TIMEOUT_S = 5.0


class StoredBlobs(Protocol):
    """What this needs from the store's own blobs."""

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]: ...

    def is_job_held(self, result_bucket: str, /) -> bool: ...

    def is_checkpoint_needed(self, name: str, /) -> bool: ...

    def list_checkpoint_objects(self, digest: bytes, /) -> list[str]: ...


class ObjectService:
    def __init__(
        self,
        config: ClusterConfig,
        node: NodeConfig,
        bucket: Bucket,
        pool: StorePool,
        records: ReplicatedRecords,
        catalog: Catalog,
        blobs: StoredBlobs,
    ) -> None:
        self._bucket = bucket
        self._pool = pool
        self._records = records
        self._blobs = blobs

        def list_stores() -> list[str]:
            return [each.address for each in sorted(config.get_membership().stores, key=lambda x: x.name != node.name)]

        credentials = config.credentials
        self._worker_client = BlobClient(credentials, Role.WORKER, _STALL_TIMEOUT_S, MAX_IDLE_WORKER_CONNECTIONS)
        self._store_client = BlobClient(credentials, Role.STORE, _STALL_TIMEOUT_S)
        self._writer = ObjectWriter(bucket, self._worker_client, self._store_client, list_stores)
        self._hasher = ObjectHasher(node)
        self._index = ObjectIndex(node.data_dir / "objects-1.sqlite", records, catalog, blobs.read_blobs)
        self._selector = GarbageSelector(
            node.data_dir, bucket, records, catalog, blobs.read_blobs, blobs.is_checkpoint_needed, blobs.is_job_held
        )
        self._sweeper = Sweeper(bucket, records, pool, self._selector, self._index)
        self._migration = RestoredFileMigration(
            Layout(node.data_dir / "blobs"), catalog, self._index, bucket, partial(self._is_intact, can_upload=True)
        )
        self._readers = ReaderTable()
        self._write_limit = asyncio.Semaphore(_CONCURRENT_WRITES)
        self._recent_names: LruCache[bytes, str] = LruCache(_MAX_RECENT_NAMES)
        self._next_check_times: LruCache[str, float] = LruCache(_MAX_RECENT_NAMES)  # Of objects that appends repeat.
        self._held_uploads = HeldKeys()  # By the owner of an upload.

    def close(self) -> None:
        self._worker_client.close()
        self._store_client.close()

    def register_handlers(self, server: RpcServer) -> None:
        register, stores = server.register, {Role.STORE}
        register(protocol.FindObjects, self._find_objects, EVERYONE)
        register(protocol.SignReads, lambda request: self._bucket.sign_reads(request.name), {*READERS, Role.WORKER})
        register(protocol.RequestRead, self._readers.request_read, {Role.WORKER})
        register(protocol.ReportRead, self._readers.report_read, {Role.WORKER})
        register(protocol.StoreObject, self._store_object, {Role.SCHEDULER})
        register(protocol.CheckObject, self._check_object, {Role.SCHEDULER})
        register(protocol.ShareObjects, self._share_objects, SUBMITTERS)
        register(protocol.ListJobObjects, self._list_job_objects, ADMINS)
        register(protocol.SignRepair, lambda each: self._bucket.sign_repair(each.name, each.chunk_md5s), ADMINS)
        register(protocol.SignUpload, self._sign_upload, SUBMITTERS)
        register(protocol.HoldObjectUpload, self._hold_upload, SUBMITTERS)
        register(protocol.ConfirmUpload, lambda request: self._bucket.write_receipt(request.owner), SUBMITTERS)
        register(protocol.IsUploadClosed, self._is_upload_closed, SUBMITTERS)
        register(protocol.HashChunks, self._hasher.hash_chunks, stores)
        register(protocol.IsUploadHeld, lambda request: request.owner in self._held_uploads, stores)
        register(protocol.SelectGarbage, self._select_garbage, stores)

    async def run_maintenance(self, is_leader: Callable[[], Awaitable[bool]]) -> NoReturn:
        async def migrate_and_wait() -> NoReturn:
            await self._migration.rewrite_objects()
            while True:
                await asyncio.Event().wait()

        sweeping = self._sweeper.sweep_continuously(is_leader)
        await run_until_first(sweeping, self._update_index_continuously(), migrate_and_wait())

    def describe_problem(self) -> str:
        if lost_count := self._sweeper.count_lost_objects():
            return f"it has lost {lost_count:,} of the objects that jobs refer to"
        return self._bucket.describe_problem()

    def get_samples(self) -> list[Sample]:
        writer, hasher, sweeper = self._writer, self._hasher, self._sweeper
        return [
            Sample("store_bucket_failing", "1 if the bucket has just failed.", bool(self._bucket.describe_problem())),
            Sample("store_object_bytes_total", "Bytes that this store had put into the bucket.", writer.written_bytes),
            Sample("store_object_read_bytes_total", "Bytes that no worker could read back.", hasher.read_bytes),
            Sample("store_damaged_uploads_total", "Objects that were read back wrong.", writer.damaged_count),
            Sample("store_deleted_objects_total", "Objects that this store has deleted.", sweeper.deleted_count),
            Sample("store_lost_objects", "Referenced objects that the bucket lacks.", sweeper.count_lost_objects()),
        ]

    async def write_checkpoint(self, job_key: int, digest: bytes, size: int, sources: Sequence[str]) -> str | None:
        """Return the name of a new object, or None after any failure."""

        async def find_no_copies() -> list[str]:
            return []

        with suppress(ForerunError):
            origin = ObjectOrigin(get_job_owner(job_key), "checkpoint", self._records.get_start_revision())
            return await self._writer.write_object(origin, digest, size, sources, find_no_copies)
        return None

    async def _list_job_objects(self, request: protocol.ListJobObjects) -> list[str]:
        await self._index.update_index()
        found = await self._index.find_objects(request.digests)
        return [each.name for objects in found.values() for each in objects if each.job_key == request.job_key]

    async def _update_index_continuously(self) -> NoReturn:
        while True:
            with suppress(ForerunError):
                await self._index.update_index()
            await asyncio.sleep(REPAIR_INTERVAL_S)

    async def _find_objects(self, request: protocol.FindObjects) -> dict[bytes, str]:
        async def find_names(list_unlogged: Callable[[bytes], list[str]]) -> dict[bytes, str]:
            found, names = await self._index.find_objects(request.digests), {}
            for digest in request.digests:
                logged = sorted((each.name for each in found.get(digest, ())), key=_is_temporary)
                candidates = (*logged, *list_unlogged(digest))
                if name := next((each for each in candidates if each not in request.excluded_names), None):
                    names[digest] = name
            return names

        if len(names := await find_names(lambda _: [])) == len(set(request.digests)):
            return names
        await self._index.update_index()
        return await find_names(self._list_unlogged_objects)

    def _list_unlogged_objects(self, digest: bytes) -> list[str]:
        """They may be deleted at any time. A task can need a result or cut before its entry."""
        return [*self._blobs.list_checkpoint_objects(digest), *filter(None, [self._recent_names.get(digest)])]

    async def _store_object(self, request: protocol.StoreObject) -> str | None:
        async with self._write_limit:
            return await self._find_or_write_object(request)

    async def _find_or_write_object(self, request: protocol.StoreObject) -> str | None:
        origin, digest = request.origin, request.digest
        if origin.kind not in ("result", "cut") or (job_key := get_owner_job_key(origin.owner)) is None:
            raise InvalidInputError(f"a scheduler cannot write an object of {origin}")
        if not self._index.has_job(job_key):
            await self._index.update_index()
        for each in (await self._index.find_objects([digest])).get(digest, ()):
            is_kept = each.job_key == job_key and not _is_temporary(each.name)  # As long as the job's results.
            # Without sources, this is a reused result, whose object the submission has hashed.
            if is_kept and (not request.sources or await self._is_intact(each.name, True, request.sources)):
                return each.name
        find_copies = partial(self._find_copies, digest)
        if name := await self._writer.write_object(origin, digest, request.size, request.sources, find_copies):
            self._recent_names[digest] = name
        return name

    async def _find_copies(self, digest: bytes) -> list[str]:
        """Return what each store that answers knows: a logged object, a checkpoint or a recent upload."""
        request = protocol.FindObjects([digest])
        calls = (link.call(request, dict[bytes, str]) for link in self._pool.links.values())
        replies = [each for each in await asyncio.gather(*calls, return_exceptions=True) if isinstance(each, dict)]
        if len(replies) < self._pool.majority:
            raise ClusterUnavailableError(f"no majority of stores has looked for blob {digest.hex()}")
        return list(dict.fromkeys(name for reply in replies for name in reply.values()))

    async def _check_object(self, request: protocol.CheckObject) -> bool:
        await self._index.update_index()
        objects = (await self._index.find_objects([request.digest])).get(request.digest, ())
        for name in dict.fromkeys(each.name for each in objects):
            if await self._writer.check_object(name):
                return True
        return False

    async def _share_objects(self, request: protocol.ShareObjects) -> dict[str, int]:
        await self._index.update_index()
        found = await self._index.find_objects(request.digests)
        records = self._records.get_records()
        job_keys = {each.job_key for objects in found.values() for each in objects}
        assignments = filter(None, (tables.get_assignment(records, key) for key in job_keys))
        job_keys = {each.job.key for each in assignments if not each.job.has_expired_files}
        names, checked_names = {}, set(request.checked_names)
        own_names = {each.name for objects in found.values() for each in objects if each.job_key == request.job_key}

        async def is_usable(name: str) -> bool:
            if name in checked_names:
                return True
            # Otherwise each append of a burst would read the job's reference genome.
            if name in own_names and time.monotonic() < (self._next_check_times.get(name) or 0):
                return await self._bucket.has_object(name)
            started_at = time.monotonic()
            if (is_intact := await self._is_intact(name, request.can_upload)) and name in own_names:
                self._next_check_times[name] = started_at + (time.monotonic() - started_at) / DUTY_CYCLE
            return is_intact

        async def share_object(digest: bytes) -> None:
            candidates = {each.name: each.job_key for each in reversed(found[digest]) if each.job_key in job_keys}
            for name in sorted(
                candidates, key=lambda each: (each not in own_names and each not in checked_names, -candidates[each])
            ):
                if not _is_temporary(name) and await is_usable(name):
                    names[name] = candidates[name]
                    return

        await run_for_each(share_object, found, _CONCURRENT_CHECKS)
        return names

    async def _is_intact(self, name: str, can_upload: bool, readers: Sequence[str] = ()) -> bool:
        """Hash the object. A server that has lost a disk can fail its reads forever, while it accepts uploads."""
        try:
            return await self._writer.check_object(name, readers)
        except protocol.BucketUnavailableError:
            if can_upload:
                return False
            raise

    async def _sign_upload(self, request: protocol.SignUpload) -> tuple[str, list[PresignedRequest]]:
        origin = ObjectOrigin(request.owner, "cut" if request.is_cut else "file", self._records.get_start_revision())
        return (name := create_name(origin, request.digest, request.size)), await self._bucket.sign_writes(name)

    async def _hold_upload(self, request: protocol.HoldObjectUpload) -> None:
        await self._held_uploads.hold_key(request.owner)

    async def _is_upload_closed(self, request: protocol.IsUploadClosed) -> bool:
        return (await self._records.read_records()).get_record(tables.CLOSED_UPLOADS, request.owner) is not None

    async def _select_garbage(self, request: protocol.SelectGarbage) -> set[str]:
        return (await self._selector.select_garbage(request.owner, request.names))[0]


def register_refusals(server: RpcServer, store_name: str) -> None:
    """Answer for a store whose configuration has no bucket, as while one is being added to a cluster."""

    def refuse_request(_: object) -> NoReturn:
        raise protocol.BucketUnavailableError(f"{store_name} has no bucket; restart it with the new store.json")

    server.register(protocol.FindObjects, lambda _: {}, EVERYONE)
    server.register(protocol.ListJobObjects, lambda _: [], EVERYONE)
    for request_type in (
        protocol.SignReads,
        protocol.RequestRead,
        protocol.ReportRead,
        protocol.StoreObject,
        protocol.CheckObject,
        protocol.ShareObjects,
        protocol.SignRepair,
        protocol.SignUpload,
        protocol.HoldObjectUpload,
        protocol.ConfirmUpload,
        protocol.HashChunks,
        protocol.IsUploadClosed,
        protocol.IsUploadHeld,
        protocol.SelectGarbage,
    ):
        server.register(request_type, refuse_request, EVERYONE)


def _is_temporary(name: str) -> bool:
    return not parse_name(name).origin.is_permanent
