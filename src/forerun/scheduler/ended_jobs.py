"""Copies what draining workers hold of failed and cancelled jobs. Those have no owner, but `retry` needs it."""

import asyncio
from array import array
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from forerun.blobs.protocol import compute_copy_timeout_s
from forerun.concurrency import run_for_each, run_until_first
from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.lineage.tags import TASK_MASK, make_attempt_id
from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from forerun.messages.worker import (
    FromWorker,
    HandOverOutputs,
    HandoverProgress,
    PartitionKey,
    Replicate,
    Replicated,
    ToWorker,
)
from forerun.outputs import FileSet, compute_output_digest
from forerun.partition.checkpoints.table import MAX_CHECKPOINT_BLOBS, MAX_CHECKPOINT_BYTES
from forerun.partition.takeover.replay import collect_durable_tasks
from forerun.placement.replication import MAX_FAILED_REQUESTS
from forerun.scheduler.core import Scheduler
from forerun.sink.client import SinkClient
from forerun.sink.formats import decode_batch_in_part
from forerun.sink.records import JobRecord
from forerun.sink.verified_rows import collect_verified_rows

PROGRESS_INTERVAL_S = 1.0

_Requests = dict[str, HandOverOutputs]  # By worker.


class _HeldOutput(NamedTuple):
    partition: int
    files: FileSet
    checkpoint: Checkpoint


class EndedJobHandover:
    """Each *round* serves all requests for a job that arrived during the previous one."""

    def __init__(
        self,
        sink: SinkClient,
        store_names: list[str],
        core: Scheduler,
        send_to_worker: Callable[[str, Sequence[ToWorker]], object],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._sink = sink
        self._store_names = store_names
        self._core = core
        self._send_to_worker = send_to_worker
        self._tasks = tasks
        self._requests: dict[int, _Requests] = {}  # By job key, until they are answered.
        self._replies: dict[tuple[str, PartitionKey], asyncio.Queue[Replicated]] = {}  # By target and partition.

    def record_requests(self, worker: str, messages: Sequence[FromWorker]) -> None:
        for message in messages:
            if type(message) is HandOverOutputs and not self._is_running(key := message.job_key):
                if key not in self._requests:
                    self._requests[key] = {}
                    self._tasks.create_task(self._serve_job(key))
                self._requests[key][worker] = message
            elif type(message) is Replicated and (replies := self._replies.get((worker, message.partition_key))):
                replies.put_nowait(message)

    def _is_running(self, job_key: int) -> bool:
        return any(each.job.key == job_key for each in self._core.partitions.assignments.jobs)

    async def _serve_job(self, job_key: int) -> None:
        async def report_progress() -> None:
            while not self._is_running(job_key):
                if self._core.reaches_stores:  # Otherwise the workers turn to another scheduler.
                    self._send_progress(job_key, self._requests[job_key], is_complete=False)
                await asyncio.sleep(PROGRESS_INTERVAL_S)

        async def run_rounds() -> None:
            pending = self._requests[job_key]
            while requests := pending.copy():
                try:
                    await self._checkpoint_outputs(job_key, requests)
                except ForerunError:
                    await asyncio.sleep(PROGRESS_INTERVAL_S)
                    continue
                self._send_progress(job_key, requests, is_complete=True)
                for worker in requests:
                    del pending[worker]

        await run_until_first(report_progress(), run_rounds())
        del self._requests[job_key]

    def _send_progress(self, job_key: int, requests: _Requests, is_complete: bool) -> None:
        for worker in requests:
            with suppress(KeyError):  # It has disconnected.
                self._send_to_worker(worker, [HandoverProgress(job_key, is_complete)])

    async def _checkpoint_outputs(self, job_key: int, requests: _Requests) -> None:
        """Offer each output to one store after another until one has it, and otherwise to a worker."""
        job = next((each for each in await self._sink.list_jobs() if each.key == job_key), None)
        if job is None or job.is_final:
            return
        remaining = await self._list_held_outputs(job, requests)
        listings = await self._send_checkpoints(job, {name: [] for name in self._store_names})

        def select_unstored() -> list[_HeldOutput]:
            stored_ids = set(array("q", b"".join(listings.values())))
            return [each for each in remaining if each.checkpoint.attempt_id not in stored_ids]

        for shift in range(len(listings)):
            names = sorted(listings)
            shares: dict[str, list[Checkpoint]] = {name: [] for name in names}
            for _, _, checkpoint in select_unstored():
                shares[names[(checkpoint.attempt_id + shift) % len(names)]].append(checkpoint)
            listings = await self._send_checkpoints(job, shares)
        remaining = select_unstored()
        for partition in sorted({each.partition for each in remaining}):
            outputs = [each for each in remaining if each.partition == partition]
            await self._copy_to_workers(PartitionKey(job.key, partition), outputs)

    async def _copy_to_workers(self, key: PartitionKey, outputs: list[_HeldOutput]) -> None:
        """What no worker takes either is left to be recomputed."""
        files, queue = (
            {each.checkpoint.attempt_id: each.files for each in outputs},
            deque(each.checkpoint for each in outputs),
        )
        failed_targets: set[str] = set()
        while queue and len(failed_targets) < MAX_FAILED_REQUESTS:
            usages = {
                name: load.disk_usage
                for name, load in self._core.tables.loads.by_name.items()
                if load.worker.is_responsive
                and not (load.worker.is_draining or load.is_disk_full or name in failed_targets)
            }
            if not usages:
                return
            target, batch = min(usages, key=usages.__getitem__), _take_batch(queue)
            tasks = [each.attempt_id & TASK_MASK for each in batch]
            request = Replicate(key, tasks, [replace(files[each.attempt_id], sources=each.sources) for each in batch])
            if not await self._replicate_outputs(target, request):
                failed_targets.add(target)
                queue.extend(batch)

    async def _replicate_outputs(self, target: str, request: Replicate) -> bool:
        """Returns whether target holds all of them."""
        byte_count = sum(file.size for output in request.outputs for file in output.files)
        replies = self._replies[target, request.partition_key] = asyncio.Queue()
        try:
            self._send_to_worker(target, [request])
            reply = await asyncio.wait_for(replies.get(), compute_copy_timeout_s(byte_count))
        except (KeyError, TimeoutError):  # It has disconnected, or hangs.
            return False
        finally:
            del self._replies[target, request.partition_key]
        return request.tasks == [task for task, _, is_complete in reply.replicas if is_complete]

    async def _list_held_outputs(self, job: JobRecord, requests: _Requests) -> list[_HeldOutput]:
        """Only the log says which outputs are verified. A worker may also hold those of superseded attempts."""
        sources = defaultdict(list)
        for name, request in requests.items():
            if worker := self._core.tables.registry.workers.get(name):
                for replica in request.replicas:
                    sources[replica].append(worker.hello.blob_address)
        tasks, held = {task for task, _ in sources}, []
        for partition, log in (await self._sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0))).items():
            batches = [
                await asyncio.to_thread(decode_batch_in_part, await self._sink.read_blob(each), tasks) for each in log
            ]
            durable_tasks = collect_durable_tasks(batches)
            for batch in *batches, *collect_verified_rows(batches):
                for task, number, output in zip(batch.tasks, batch.attempts, batch.outputs, strict=True):
                    if not isinstance(output, FileSet) or task in durable_tasks:
                        continue
                    if holders := sources.get((task, compute_output_digest(output))):
                        sizes = {file.digest: file.size for file in output.files if file.data is None}
                        held.append(
                            _HeldOutput(partition, output, Checkpoint(make_attempt_id(task, number), sizes, holders))
                        )
        return held

    async def _send_checkpoints(self, job: JobRecord, shares: dict[str, list[Checkpoint]]) -> dict[str, bytes]:
        """Return HeldCheckpoints.attempt_ids of each store that answers."""
        listings: dict[str, bytes] = {}

        async def send_share(store: str) -> None:
            queue = deque(shares[store])
            with suppress(ForerunError, TimeoutError):
                while queue or store not in listings:
                    request = SyncCheckpoints(job.key, _take_batch(queue), [])
                    listings[store] = (await self._sink.blobs.sync_checkpoints(store, request)).attempt_ids

        await run_for_each(send_share, shares, len(self._store_names))
        if not listings:
            raise ClusterUnavailableError("no store lists its checkpoints")
        return listings


def _take_batch(queue: deque[Checkpoint]) -> list[Checkpoint]:
    batch: list[Checkpoint] = []
    blob_count = byte_count = 0
    while queue and blob_count < MAX_CHECKPOINT_BLOBS and byte_count < MAX_CHECKPOINT_BYTES:
        batch.append(queue.popleft())
        blob_count += len(batch[-1].sizes)
        byte_count += sum(batch[-1].sizes.values())
    return batch
