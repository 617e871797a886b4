"""A ProcessCluster that runs only its stores. The test sends the requests of schedulers and clients itself."""

import asyncio
import itertools
import os
import random
import time
from contextlib import asynccontextmanager, closing, suppress
from hashlib import sha256

import psutil
from msgspec import msgpack

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.server import register_blob_handlers
from forerun.cluster.ports import is_port_free
from forerun.cluster.provision import PORTS_PER_STORE
from forerun.config import load_cluster_config
from forerun.errors import ClusterUnavailableError
from forerun.job.compile.compiler import compile_tasks
from forerun.net.listener import Listener
from forerun.net.rpc import RpcClient, RpcServer
from forerun.net.tls import Role
from forerun.sink.blob_protocol import Acknowledgement, BlobSet, StoreBlobs
from forerun.sink.client import SinkClient
from forerun.sink.formats import BATCH_FORMAT, SEGMENT_FORMAT
from forerun.sink.pool import StorePool
from forerun.sink.protocol import SEGMENT_LENGTH, JobImage, ListJobs, LogEntry, Segment
from forerun.sink.records import Assignment, CommitBatch, Counters, JobRecord, Ownership, PartitionSummary
from forerun.store.etcd.client import EtcdClient
from forerun.store.ordering.entries import REQUEST_ID_BYTES, append_entry
from tests.harness.blob_files import list_blobs, write_blob
from tests.harness.cluster import ProcessCluster
from tests.harness.coroutines import TIMEOUT_S, wait_until
from tests.harness.network import LoopbackNetwork


class StoreCluster(ProcessCluster):
    def __init__(self, directory, store_count, ports):
        super().__init__(directory, LoopbackNetwork(), store_count, scheduler_count=1, ports=ports)
        self.metrics_addresses = {name: f"127.0.0.1:{self.ports[name] + PORTS_PER_STORE}" for name in self.stores}
        for name, address in self.metrics_addresses.items():
            self.launch_options[name].options = ["--metrics-address", address]
        self._sinks = []
        self.client = self.connect(Role.CLIENT)
        self.scheduler = self.connect(Role.SCHEDULER)

    def get_config(self, role):
        return load_cluster_config(self.config_directory, role)

    def connect(self, role, outage_timeout_s=TIMEOUT_S):
        self._sinks.append(SinkClient(self.get_config(role), outage_timeout_s))
        return self._sinks[-1]

    @asynccontextmanager
    async def connect_etcd(self, name):
        config = self.get_config(Role.STORE)
        etcd = EtcdClient(config.get_member(name).etcd_client_port, config.etcd_credentials)
        try:
            yield etcd
        finally:
            await etcd.close()

    async def call_store(self, role, request, reply_type, name="store-0"):
        config = self.get_config(role)
        with closing(RpcClient(config.get_member(name).address, config.credentials, Role.STORE)) as client:
            return await client.call(request, reply_type, TIMEOUT_S)

    async def get_acknowledgement(self, name):
        return {name: await self.call_store(Role.STORE, StoreBlobs("0" * 32, BlobSet()), Acknowledgement, name)}

    async def run_command(self, command):
        """Put command into etcd as a store would, and return once it is durable."""
        async with self.connect_etcd(await self.find_leader()) as etcd:
            await append_entry(etcd, os.urandom(REQUEST_ID_BYTES), msgpack.encode(command))
        await self.scheduler.put_worker_record("absent", None)

    def list_blobs(self, name):
        return list_blobs(self.get_data_dir(name))

    async def kill_stores(self, *names):
        """Like kill_nodes, and also wait until the etcd members have released their ports."""
        self.kill_nodes(*names)
        for name in names:
            port = self.get_config(Role.CLIENT).get_member(name).etcd_peer_port
            await wait_until(lambda port=port: is_port_free(port))

    async def restart_stores(self, *names):
        await self.kill_stores(*names)
        self.start_nodes(*names)
        await self.wait_until_ready()

    def get_etcd_process(self, name):
        for child in psutil.Process(self.processes[name].pid).children():
            with suppress(psutil.NoSuchProcess):
                if child.name() == "etcd":
                    return child
        return None

    async def get_statuses(self):
        return {status.name: status for status in await self.client.get_store_statuses()}

    async def wait_for_status(self, name, predicate):
        async def get_matching_status():
            status = (await self.get_statuses())[name]
            return status if predicate(status) else None

        return await wait_until(get_matching_status)

    async def wait_until_ready(self, *names):
        for name in names or self.stores:
            await self.wait_for_status(name, lambda status: status.state == "ready")

    async def find_leader(self):
        async def get_leader():
            return next((name for name, status in (await self.get_statuses()).items() if status.is_leader), None)

        return await wait_until(get_leader)

    async def submit_job(self, job_id, partition_count=1):
        return await self.client.submit_job(job_id, compile_job(job_id, partition_count), True, time.time())

    async def claim_partition(self, job, partition=0, epoch=0):
        ownership = await self.scheduler.claim_partition(job, partition, Ownership(epoch=epoch), "scheduler-0", 1)
        assert ownership is not None
        return LogWriter(self.scheduler, job, partition, ownership)

    async def shut_down(self):
        for sink in self._sinks:
            await sink.close()
        await self.kill_stores(*self.processes)


@asynccontextmanager
async def run_stores(directory, store_count=3, start=True, ports=None):
    with closing(StoreCluster(directory, store_count, ports)) as cluster:
        try:
            if start:
                cluster.start_nodes(*cluster.stores, bootstrap=True)
                await cluster.wait_until_ready()
            yield cluster
            cluster.check_logs()
        finally:
            await cluster.shut_down()


@asynccontextmanager
async def run_load(cluster):
    """Append to two logs and submit jobs. Every read must show exactly what the sink has acknowledged."""
    jobs = [await cluster.submit_job("load", 2)]
    writers = [await cluster.claim_partition(jobs[0], partition) for partition in range(2)]
    is_finished = False

    async def append_and_read(writer):
        digests = []
        while not is_finished:
            await writer.append_batch()
            digests.append(sha256(BATCH_FORMAT.encode(writer.batches[-1])).digest())
            assert await writer.read_digests() == digests
            await asyncio.sleep(0.02)

    async def submit_and_list(pool):
        while not is_finished:
            jobs.append(await cluster.submit_job(f"load-{len(jobs)}"))
            for link in pool.links.values():  # A damaged store must refuse, or be right.
                with suppress(ClusterUnavailableError):
                    assert await link.client.call(ListJobs(), tuple[list[JobRecord], bool], 1) == (jobs, True)
            await asyncio.sleep(0.2)

    with closing(StorePool(cluster.get_config(Role.CLIENT))) as pool:
        async with asyncio.TaskGroup() as tasks:
            for coroutine in (*map(append_and_read, writers), submit_and_list(pool)):
                tasks.create_task(coroutine)
            yield writers
            is_finished = True
    for writer in writers:
        await writer.check_log()
    assert await cluster.client.list_jobs() == jobs
    await cluster.client.blobs.read_blobs([job.manifest_digest for job in jobs])


async def wait_for_appends(writers, count=3):
    lengths = {writer: len(writer.batches) + count for writer in writers}
    await wait_until(lambda: all(len(writer.batches) >= length for writer, length in lengths.items()))


@asynccontextmanager
async def serve_worker_blobs(cluster, contents):
    """Serve contents as a worker does, and yield the list of sources and the digests."""
    directory = BlobDirectory(cluster.directory / "worker")
    server = RpcServer()
    register_blob_handlers(server, directory, [Role.STORE])
    with closing(
        Listener("127.0.0.1:0", cluster.get_config(Role.WORKER).credentials, server.get_acceptors())
    ) as listener:
        yield [f"127.0.0.1:{listener.port}"], [await write_blob(directory, content) for content in contents]


class LogWriter:
    """Appends to one partition's log, and remembers what the sink acknowledged."""

    def __init__(self, sink, job, partition, ownership):
        self.sink = sink
        self.job = job
        self.partition = partition
        self.ownership = ownership
        self.batches = []

    async def append_batch(
        self,
        published=None,
        output_bytes=16,
        retained_digests=frozenset(),
        freed_digests=(),
        **summary_fields,
    ):
        batch = CommitBatch(self.job.run, tasks=[len(self.batches)], outputs=[os.urandom(output_bytes)])
        summary = PartitionSummary(committed_count=len(self.batches) + 1, **summary_fields)
        arguments = self.job, self.partition, self.ownership, len(self.batches), batch, summary, published or {}
        await self.sink.append_batch(*arguments, retained_digests=retained_digests, freed_digests=freed_digests)
        self.batches.append(batch)

    async def append_batches(self, count):
        for _ in range(count):
            await self.append_batch()

    async def read_digests(self):
        return (await self.sink.read_logs(self.job, {self.partition: 0}))[self.partition]

    async def check_log(self):
        assert await self.sink.read_batches(await self.read_digests()) == self.batches


def compile_job(prefix, partition_count=1):
    tasks = [{"id": f"{prefix.encode().hex()[:200]}-{index}", "synthetic": {}} for index in range(partition_count)]
    return compile_tasks(tasks, partition_count, partitions=range(partition_count))


async def restore_long_job(client, job_id, partition_count, log_length, counters=None):
    """Create a finished job whose logs repeat a few batches in random order. Return it, and its logs by partition."""
    compiled = compile_job(job_id, partition_count)
    blobs = dict(compiled.blobs)

    def add_blob(data):
        blobs[digest := sha256(data).digest()] = data
        return digest

    entries = [LogEntry(add_blob(BATCH_FORMAT.encode(CommitBatch(1, index))), None) for index in range(16)]
    logs = {partition: random.choices(entries, k=log_length) for partition in range(partition_count)}
    bounds = list(itertools.pairwise([*range(0, log_length, SEGMENT_LENGTH), log_length]))
    segments = [
        [Segment(end, add_blob(SEGMENT_FORMAT.encode(log[start:end]))) for start, end in bounds]
        for log in logs.values()
    ]
    digests = compiled.manifest_digest, compiled.manifest.content_digest
    job = JobRecord(job_id, 0, "", *digests, partition_count, partition_count, True, "succeeded", 1, 0, time.time())
    summaries = [PartitionSummary(settled=True, counters=counters or Counters())] * partition_count
    image = JobImage(Assignment(job, [Ownership()] * partition_count), summaries, [log_length] * partition_count)
    return await client.restore_job(image, segments, blobs), logs
