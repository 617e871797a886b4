"""One store's writes, deletions and commands, run by the real code in random orders. Only disk and network are fakes.

Every access to the disk or the records is a step that may be delayed for any time, and every command may be repeated.
After each step, a ready store must hold each needed blob of every record that was committed with its acknowledgement.
"""

import asyncio
import heapq
import itertools
import random
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, wraps
from hashlib import sha256
from types import SimpleNamespace

from msgspec import msgpack
from msgspec.structs import replace

from forerun.errors import ClusterUnavailableError, FencedError
from forerun.job.compile.compiler import compile_tasks
from forerun.net.access import User
from forerun.sink import protocol
from forerun.sink.blob_protocol import (
    BlobSet,
    get_result_bucket,
    get_retained_bucket,
    get_submission_bucket,
    list_searched_buckets,
)
from forerun.sink.client import _build_job_record
from forerun.sink.formats import PUBLISHED_LIST_FORMAT, SEGMENT_FORMAT, PublishedList
from forerun.sink.protocol import JobImage, LogEntry, Segment
from forerun.sink.records import Assignment, Ownership, PartitionSummary
from forerun.store import commands, tables
from forerun.store.coordinator import Coordinator
from forerun.store.disk.damage import BlobDamageLog
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.service import Maintenance
from forerun.store.metadata import Metadata
from forerun.store.ordering.position import Head
from forerun.store.ordering.table import RecordReader, Transaction, apply_changes
from forerun.store.replica import Replica
from forerun.store.sealing import _seal_partitions

STORE_NAME = "store"
PARTITION_COUNT = 2
OWNERSHIP = Ownership("scheduler", 1, 1)


class LostBlobError(AssertionError):
    pass


def run_in_standard_loop(test):
    """Unlike uvloop, it shows whether any task can run."""

    @wraps(test)
    def run_test(*arguments, **options):
        with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
            runner.run(test(*arguments, **options))

    return run_test


@cache
def compile_job():
    return compile_tasks([{"id": "task", "synthetic": {}}], 1, 1, {})


class MemoryStorage(BlobStorage):
    """Keeps the real locks and adopt_blobs."""

    def __init__(self, model):
        self._model = model
        self._bucket_locks = {}
        self._lookups = SimpleNamespace(run_in_batch=self._look_up_digests)
        self._writer = SimpleNamespace(created_bucket_count=0)
        self.damage = BlobDamageLog()
        self.temporary_directory = None
        self.space = SimpleNamespace(has_recent_refusal=False, is_full=False, refused_at=float("-inf"))

    async def _access_disk(self, function):
        await self._model.wait_for_turn()
        result = function(self._model.disk)
        await self._model.wait_for_turn()
        return result

    async def _look_up_digests(self, bucket, digests):
        return set(digests).difference(await self.find_missing_digests(bucket, digests)), set()

    async def find_missing_digests(self, bucket, digests):
        return await self._access_disk(lambda _: self._model.list_missing(bucket, digests)) if digests else []

    async def write_blobs(self, bucket, blobs):
        if blobs:
            await self._access_disk(lambda disk: disk.setdefault(bucket, set()).update(blobs))

    async def delete_blobs(self, bucket, digests):
        await self._access_disk(lambda disk: disk.get(bucket, set()).difference_update(digests))

    async def delete_bucket(self, bucket):
        await self._access_disk(lambda disk: disk.pop(bucket))

    async def list_buckets(self):
        return await self._access_disk(list)

    async def list_digests(self, bucket):
        return await self._access_disk(lambda disk: set(disk.get(bucket, ())))

    async def select_existing_buckets(self, buckets):
        return [bucket for bucket in buckets if bucket in self._model.disk]

    async def create_bucket(self, bucket):
        self._model.disk.setdefault(bucket, set())

    async def list_set_aside_buckets(self):
        return set()

    async def read_fingerprints(self):
        return {}

    async def compact_bucket(self, bucket):
        return True

    async def write_fingerprint(self, bucket, fingerprint):
        pass

    async def delete_migrated_files(self):
        pass


class MemoryReplica(Replica):
    """The other stores supply every blob."""

    def __init__(self, model, storage):
        super().__init__(STORE_NAME, storage, None, None)
        self.read_blobs = model.read_blobs

    async def _pull_from_stores(self, bucket, digests, wait_for_slow_disks):
        await self._storage.write_blobs(bucket, digests)


@dataclass
class Reference:
    job_key: int
    bucket: str
    digest: bytes
    is_acknowledged: bool  # By this store.
    partition: int | None = None  # That retains the blob.


class FenceModel:
    """Also plays ReplicatedRecords and BlobService for the real Metadata and Coordinator."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.disk = {}  # Bucket -> digests.
        self.refusal_count = 0
        self.revocation_count = 0
        self._contents = dict(compile_job().blobs)
        self._tables, self._revision = {}, 0
        self._references = []
        self._writes = {}  # The latest BlobSet, by log entry or by job id.
        self._time, self._turns, self._turn_ids = 0.0, [], itertools.count()
        self._delay_scales = defaultdict(lambda: 10 ** self.random.uniform(0, 1))  # By task.
        self._is_concurrent = False
        self._tasks, self._store_tasks = [], []
        self._is_bypassed = set()  # The tasks whose writes the other stores acknowledge.
        self.metadata = Metadata(self, self.read_blobs)
        self.coordinator = Coordinator(self, self.metadata)

    # Scheduling

    async def wait_for_turn(self):
        if self._is_concurrent:
            delay = self._delay_scales[asyncio.current_task()] * self.random.expovariate(1)
            await self._sleep(delay * (100 if self.random.random() < 0.06 else 1))

    async def _sleep(self, delay):
        turn = asyncio.get_running_loop().create_future()
        heapq.heappush(self._turns, (self._time + delay, next(self._turn_ids), turn))
        await turn

    def _start_later(self, function, max_delay):
        async def run_function():
            await self._sleep(self.random.uniform(0, max_delay))
            await function()

        self._tasks.append(asyncio.create_task(run_function()))

    async def run_concurrently(self, *functions):
        """Raises LostBlobError, also if a final repair leaves out a blob that only the other stores acknowledged."""
        self._is_concurrent, self.refusal_count, self.revocation_count = True, 0, 0
        for function in functions:
            self._start_later(function, 100)
        try:
            while True:
                while asyncio.get_running_loop()._ready:
                    await asyncio.sleep(0)
                self._check_references(lambda reference: reference.is_acknowledged)
                if not self._turns:
                    break
                self._time, _, turn = heapq.heappop(self._turns)
                if not turn.done():
                    turn.set_result(None)
            for task in self._tasks:
                task.result()  # InvalidStateError is a deadlock.
        finally:
            self._is_concurrent = False
            for task in self._tasks + self._store_tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, *self._store_tasks, return_exceptions=True)
            self._tasks.clear()
        await self.repair_jobs()
        self._check_references(lambda reference: True)

    def list_missing(self, bucket, digests):
        present = set().union(*(self.disk.get(name, ()) for name in list_searched_buckets(bucket)))
        return [digest for digest in digests if digest not in present]

    def _check_references(self, is_checked):
        if self.replica.incarnation is not None:
            for reference in filter(is_checked, self._references):
                if self.list_missing(reference.bucket, [reference.digest]):
                    raise LostBlobError(f"{reference.bucket} lacks {self._contents[reference.digest][:20]}")

    # The records

    def get_records(self):
        return RecordReader(self._tables, {})

    async def read_records(self):
        await self.wait_for_turn()
        records = RecordReader({name: dict(table) for name, table in self._tables.items()}, {})
        await self.wait_for_turn()
        return records

    async def run_command(self, command):
        async def repeat_command():
            with suppress(FencedError):
                self._execute_command(command)

        if self._is_concurrent and self.random.random() < 0.5:  # Also if the sender crashes meanwhile.
            self._start_later(repeat_command, 500)
        self.revocation_count += isinstance(command, commands.RevokeAcknowledgements)
        await self.wait_for_turn()
        result = self._execute_command(command)
        await self.wait_for_turn()
        return result

    run_grouped_command = run_command

    def _execute_command(self, command):
        transaction = Transaction(Head(1), self._tables, {})
        transaction.revision = self._revision = self._revision + 1
        result = commands.execute_command(transaction, msgpack.encode(command))
        apply_changes(self._tables, transaction.changes)
        if transaction.changes:
            self._update_references(command, result)
        return result

    def _update_references(self, command, result):
        def add_references(job, bucket, digests, partition=None):
            is_acknowledged = STORE_NAME in command.acknowledgements
            self._references += [Reference(job.key, bucket, each, is_acknowledged, partition) for each in digests]

        if isinstance(command, commands.AppendEntry):
            blobs, freed = self._writes[command.entry.batch_digest]
            bucket, partition = get_result_bucket(command.job), command.partition
            self._references = [
                each
                for each in self._references
                if (each.job_key, each.partition) != (command.job.key, partition) or each.digest not in freed
            ]
            add_references(command.job, bucket, [*blobs.inline, *blobs.published])
            add_references(command.job, get_retained_bucket(bucket), blobs.retained, partition)
        elif isinstance(command, commands.SealEntries):
            job = tables.get_assignment(self.get_records(), command.job_key).job
            add_references(job, get_result_bucket(job), [segment.digest for _, segment in command.segments.values()])
        elif isinstance(command, commands.CreateJob):
            blobs, bucket = self._writes[result.id], get_result_bucket(result)
            add_references(result, bucket, blobs.inline)
            add_references(result, get_retained_bucket(bucket), blobs.staging.inline if blobs.staging else (), 0)
        jobs = [assignment.job for assignment in self.get_records().read_table(tables.JOBS).values()]
        keys = {job.key for job in jobs if not job.has_expired_files}
        self._references = [each for each in self._references if each.job_key in keys]

    # The store

    async def start_store(self):
        self.storage = MemoryStorage(self)
        self.replica = MemoryReplica(self, self.storage)
        self.maintenance = Maintenance(self.replica, self.storage, self.metadata, None, set())
        self.replica.incarnation = await self.maintenance._catch_up()

    async def restart_store(self, disk=None):
        for task in self._store_tasks:
            task.cancel()
        self.replica.close()
        self.disk = self.disk if disk is None else disk
        await self.start_store()

    async def _run_on_store(self, coroutine):
        if self.replica.incarnation is None:
            coroutine.close()
            raise ClusterUnavailableError("the store has not caught up")
        self._store_tasks.append(task := asyncio.create_task(coroutine))
        self._delay_scales[task] = self._delay_scales[asyncio.current_task()]
        await asyncio.wait([task])
        if task.cancelled():
            raise ClusterUnavailableError("the store has crashed")
        return task.result()

    async def _run_maintenance(self, coroutine):
        with suppress(ClusterUnavailableError, commands.InvalidInputError):  # The job may have been replaced.
            await self._run_on_store(coroutine)

    async def repair_jobs(self):
        """This also deletes freed cuts and expired files."""
        await self._run_maintenance(self.maintenance.repairer.repair_jobs())

    async def collect_buckets(self):
        await self._run_maintenance(self.maintenance.collector.collect_buckets())

    async def delete_unlogged_blobs(self):
        await self._run_maintenance(self.maintenance.unlogged_blobs._search_jobs())

    async def read_blobs(self, digests):
        return [self._contents[digest] for digest in digests]

    async def replicate_blobs(self, job, blobs):
        return await self._replicate_blobs(get_result_bucket(job), blobs)

    async def replicate_submission(self, job, blobs):
        return await self._replicate_blobs(get_submission_bucket(job.id, job.bucket_key), blobs)

    async def _replicate_blobs(self, bucket, blobs):
        self._contents |= blobs.inline
        if asyncio.current_task() in self._is_bypassed:
            return {}
        return {STORE_NAME: await self._run_on_store(self.replica.store_blobs(bucket, blobs))}

    # The writers

    def bypass_store(self):
        self._is_bypassed.add(asyncio.current_task())

    def add_blobs(self, *contents):
        self._contents |= (blobs := {sha256(data).digest(): data for data in contents})
        return blobs

    async def _repeat_write(self, write):
        while True:
            with suppress(ClusterUnavailableError):
                if (result := await write()) is not None:
                    return result
            self.refusal_count += 1
            await self._sleep(50)

    def _build_entry(self, job, label, published=(), retained=(), freed=()):
        listed = PublishedList(*(list(self.add_blobs(*contents)) for contents in (published, retained, freed)))
        inline = self.add_blobs(f"batch {job.id} {label}".encode(), PUBLISHED_LIST_FORMAT.encode(listed))
        sources = [{digest: [] for digest in digests} for digests in (listed.published, listed.retained)]
        blobs, entry = BlobSet(inline, published=sources[0], retained=sources[1]), LogEntry(*inline)
        self._writes[entry.batch_digest] = blobs, listed.freed
        return entry, blobs

    def build_append(self, job, partition, log_index, **contents):
        entry, blobs = self._build_entry(job, (job.key, partition, log_index, contents), **contents)
        return protocol.AppendBatch(job, partition, OWNERSHIP, log_index, entry, PartitionSummary(), blobs)

    async def append_entry(self, job, partition, log_index, **contents):
        async def append_once():
            with suppress(FencedError):
                await self.coordinator.append_batch(self.build_append(job, partition, log_index, **contents))
            return True

        await self._repeat_write(append_once)

    async def seal_entries(self, job):
        await _seal_partitions(self, self.replicate_blobs, job.key, [0])

    def _build_job(self, job_id):
        return replace(_build_job_record(job_id, compile_job(), True, 0), partition_count=PARTITION_COUNT)

    async def submit_job(self, job_id):
        blobs = self._writes[job_id] = BlobSet(dict(compile_job().blobs))

        async def submit_once():
            revision = await self.metadata.prepare_submission(job_id, 0)
            request = protocol.SubmitJob(self._build_job(job_id), blobs, revision)
            return await self.coordinator.submit_job(request, User()) if isinstance(revision, int) else revision

        return await self._claim_partitions(await self._repeat_write(submit_once))

    async def restore_job(self, job_id, published=(), retained=()):
        """Restore a job with one entry, in place of any job that has job_id."""
        job = self._build_job(job_id)
        entry, entry_blobs = self._build_entry(job, "restored", published, retained)
        segment = self.add_blobs(SEGMENT_FORMAT.encode([entry]))
        inline = compile_job().blobs | entry_blobs.inline | segment | self.add_blobs(*published)
        blobs = self._writes[job_id] = BlobSet(inline, staging=BlobSet(self.add_blobs(*retained)) if retained else None)
        image = JobImage(Assignment(job, [Ownership()] * 2), [PartitionSummary()] * 2, [1, 0])

        async def restore_once():
            replaced = None
            if existing := tables.find_assignment(records := self.get_records(), job_id):
                replaced = existing.job, [log.length for log in tables.list_log_states(records, existing.job)]
            revision = await self.metadata.prepare_submission(job_id, existing.job.key if existing else 0)
            if not isinstance(revision, int):
                return revision
            request = protocol.RestoreJob(image, [[Segment(1, *segment)], []], blobs, revision, replaced)
            return await self.coordinator.restore_job(request, User())

        return await self._claim_partitions(await self._repeat_write(restore_once))

    async def _claim_partitions(self, job):
        self._execute_command(commands.ClaimPartitions(job, dict.fromkeys(range(PARTITION_COUNT), 1), "scheduler", 1))
        return job

    async def cancel_job(self, job):
        return self._execute_command(commands.CancelJob(job))

    async def delete_job(self, job, files_only=False):
        self._execute_command(commands.DeleteJob(await self.cancel_job(job), files_only))
