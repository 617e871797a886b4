"""The blob half of a store, as its ordering half sees it."""

from typing import NoReturn

from forerun.blobs.server import register_blob_handlers
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import InvalidInputError
from forerun.metrics import Sample
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink.blob_protocol import BlobSet, FindMissingBlobs, PinBlobs, PublishBlobs, StoreBlobs
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord
from forerun.sink.tasks import BackgroundTasks
from forerun.store.maintenance import Maintenance
from forerun.store.metadata import Acknowledgements, Metadata
from forerun.store.replica import Replica


class BlobService:
    def __init__(
        self, config: ClusterConfig, node: NodeConfig, pool: StorePool, catalog: Metadata, excluded_stores: set[str]
    ) -> None:
        self._pool = pool
        self._replica = Replica(node.name, node.data_dir / "blobs", config.credentials, pool)
        self._maintenance = Maintenance(self._replica, catalog, pool, excluded_stores)
        self._tasks = BackgroundTasks()

    @property
    def has_caught_up(self) -> bool:
        return self._replica.incarnation is not None

    def describe_problem(self) -> str:
        """Return why the store is not ready, or an empty string."""
        return "" if self.has_caught_up else self._maintenance.last_error or "copying blobs from the other stores"

    def close(self) -> None:
        self._tasks.close()
        self._replica.close()

    async def run_maintenance(self) -> NoReturn:
        await self._maintenance.run_maintenance()

    def release_pin(self, job_id: str) -> None:
        self._replica.release_pin(job_id)

    def request_collection(self) -> None:
        self._maintenance.request_collection()

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]:
        """Return blobs from this store or else from another. Works in every state of the stores."""
        return await self._replica.read_blobs(digests)

    async def replicate_submission(self, job: JobRecord, blobs: BlobSet) -> Acknowledgements:
        """Like replicate_blobs, for a job that has no key yet."""
        if blobs.published:  # Only a scheduler knows whether a worker's bytes are verified.
            raise InvalidInputError("a submission cannot have published blobs")
        return await self._replicate_blobs(job.id, blobs)

    async def replicate_blobs(self, job: JobRecord, blobs: BlobSet) -> Acknowledgements:
        """Send blobs to every store, and return as soon as a majority has acknowledged them."""
        return await self._replicate_blobs(job.id, blobs)

    def register_handlers(self, server: RpcServer) -> None:
        replica, writers = self._replica, {Role.CLIENT, Role.SCHEDULER}
        register_blob_handlers(server, replica.directory, read_roles=set(Role), write_roles=writers)
        server.register(PinBlobs, lambda pin: replica.pin_blobs(pin.job_id, pin.digests), writers)
        server.register(StoreBlobs, lambda request: replica.store_blobs(request.job_id, request.blobs), {Role.STORE})
        server.register(
            PublishBlobs, lambda request: self._replicate_blobs(request.job_id, request.blobs), {Role.SCHEDULER}
        )
        server.register(
            FindMissingBlobs,
            lambda request: replica.directory.find_missing_digests(request.digests, verify=False),
            {Role.STORE},
        )

    def get_samples(self) -> list[Sample]:
        maintenance = self._maintenance
        return [
            Sample("store_repaired_blobs_total", "Blobs copied from other stores.", maintenance.repaired_count),
            Sample("store_collected_blobs_total", "Unreferenced blobs deleted.", maintenance.collected_count),
            Sample("store_corrupt_blobs_total", "Corrupt blobs found.", self._replica.directory.corrupt_count),
            Sample("store_lost_blobs", "Referenced blobs that no store holds.", len(maintenance.lost_digests)),
        ]

    async def _replicate_blobs(self, job_id: str, blobs: BlobSet) -> Acknowledgements:
        request = StoreBlobs(job_id, blobs)
        tasks = {self._replica.name: self._tasks.start_task(self._replica.store_blobs(job_id, blobs))}
        for name in self._pool.links.keys() - tasks.keys():
            tasks[name] = self._tasks.start_task(self._pool.links[name].call(request, int))
        return await self._pool.wait_for_majority(tasks)
