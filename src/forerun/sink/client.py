"""The client of the sink, for schedulers and users. It fails over between stores."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Container, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, ExitStack, nullcontext, suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn, TypeVar

from msgspec import Struct
from msgspec.structs import astuple, replace

from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, FencedError, InvalidInputError
from forerun.job.format.manifest import APPEND_LIST_FORMAT, MANIFEST_FORMAT
from forerun.job.format.spec import decode_settings
from forerun.messages.status import SchedulerStatus
from forerun.net.access import User
from forerun.sink import protocol
from forerun.sink.assignments import AssignmentWatcher
from forerun.sink.blob_protocol import BlobSet, MissingUploadError
from forerun.sink.blobs import SinkBlobs, can_send_inline
from forerun.sink.command_logs import has_inline_logs, split_logs
from forerun.sink.formats import BATCH_FORMAT, PUBLISHED_LIST_FORMAT, SEGMENT_FORMAT, PublishedList
from forerun.sink.heartbeats import AgedHeartbeats, merge_heartbeats
from forerun.sink.job_ids import check_job_id
from forerun.sink.objects.submission import ObjectUpload
from forerun.sink.pin_pages import read_pin_sets, stage_pin_sets
from forerun.sink.pool import OUTAGE_TIMEOUT_S, StoreLink, StorePool, retry_write
from forerun.sink.protocol import JobImage, JobProgress, LogEntry, Segment
from forerun.sink.records import (
    Action,
    Assignments,
    CommitBatch,
    Heartbeat,
    JobRecord,
    Ownership,
    PartitionSummary,
    StoreStatus,
    SubmittedObjects,
)
from forerun.sink.uploads import renew_request

if TYPE_CHECKING:
    from forerun.job.compile.compiler import CompiledJob

T = TypeVar("T")

_STATUS_TIMEOUT_S = 1.0
_HEARTBEAT_TIMEOUT_S = 2.0
MAX_REFUSAL_COUNT = 20  # Each takes a restart of a store, or a deletion or loss of what the submission itself needs.


class SinkClient(AbstractAsyncContextManager["SinkClient"]):
    """Unless its docstring says otherwise, a method raises ClusterUnavailableError after outage_timeout_s without a
    majority of stores. A write that raised it may still take effect, and is safe to repeat.
    """

    def __init__(self, config: ClusterConfig, outage_timeout_s: float = OUTAGE_TIMEOUT_S) -> None:
        self.config = config
        self._pool = StorePool(config, outage_timeout_s)
        self.blobs = SinkBlobs(config.credentials, self._pool, outage_timeout_s, bool(config.bucket))
        self._heartbeats: dict[str, Heartbeat] = {}
        self._assignments = AssignmentWatcher(self._pool)

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._pool.close()
        self.blobs.close()
        await asyncio.sleep(0)  # Lets the cancelled tasks end.

    async def submit_job(
        self,
        job_id: str,
        compiled: "CompiledJob",
        speculation: bool,
        started_at: float,
        priority: int = 0,
        upload_key: bytes = b"",
    ) -> JobRecord:
        """Return once a majority has recorded the job. started_at is the time.time() at which submit_s begins."""

        def build_request(staged: BlobSet, revision: int, objects: SubmittedObjects | None) -> protocol.SubmitJob:
            draft = _build_job_record(job_id, compiled, speculation, time.time() - started_at)
            job = replace(draft, priority=priority, upload_key=upload_key, objects=objects)
            return protocol.SubmitJob(job, staged, revision, compiled.pin_sets)

        blobs: dict[bytes, bytes | Path] = {**compiled.files, **compiled.blobs}
        reused_digests = [digest for digest in compiled.manifest.file_digests if digest not in blobs]
        bucket_key = upload_key or compiled.manifest_digest
        with self.blobs.open_upload() as upload:
            job = await self._create_job(job_id, bucket_key, blobs, build_request, upload, (), reused_digests)
        if not compiled.has_content(job.content_digest):
            raise InvalidInputError(f"job id {job_id!r} already belongs to a job with different content")
        return job

    async def prepare_append(self, job: JobRecord, ticket: float = math.inf) -> float:
        """See PrepareAppend."""
        store_time: float = await self._pool.call_any(protocol.PrepareAppend(job.key, ticket), float)
        return store_time

    async def reserve_append(self, job: JobRecord, ticket: float) -> asyncio.Task[NoReturn]:
        """Return a task that renews a reservation on every store until it is cancelled. See ReserveAppend."""
        request = protocol.ReserveAppend(job, ticket)
        return asyncio.create_task(renew_request(self._pool, request, protocol.APPEND_RESERVATION_S / 5))

    async def extend_job(
        self,
        job: JobRecord,
        extended: JobRecord,
        compiled: "CompiledJob",
        append_list: bytes,
        upload: ObjectUpload | None,
    ) -> bool:
        """Replace job with extended, which has compiled as its last append. Returns False if job is outdated."""
        blobs: dict[bytes, bytes | Path] = {**compiled.files, **compiled.blobs, extended.appends_digest: append_list}
        reused_digests = [digest for digest in compiled.manifest.file_digests if digest not in blobs]
        if upload and (names := await upload.stage_objects(blobs, reused_digests, job.key)):
            previous = (job.objects.list_digest, await self.read_blob(job.objects.list_digest)) if job.objects else None
            objects, object_list = upload.encode_names(names, previous)
            extended = replace(extended, objects=objects)
            blobs = {digest: each for digest, each in blobs.items() if digest not in names} | object_list
            reused_digests = [digest for digest in reused_digests if digest not in names]
        bucket_key = compiled.manifest.content_digest  # Each try of this append has the same.
        is_inline = can_send_inline(blobs) and not reused_digests
        with nullcontext() if is_inline else self.blobs.hold_uploads(job.id, bucket_key):
            staged = await self.blobs.stage_append(job, bucket_key, blobs, reused_digests)
            shared_job_keys = _list_shared_job_keys(upload)
            request = protocol.ExtendJob(extended, job.appends_digest, staged, shared_job_keys, compiled.pin_sets)
            try:
                is_extended: bool = await self._pool.call_any(request, bool)
            except MissingUploadError:
                return False
        if is_extended and upload:
            await upload.confirm_job(extended)
        return is_extended

    async def close_job(self, job_id: str) -> JobRecord:
        """Let an open job end once its tasks have. Any other job is left as it is."""
        return _require_job(job_id, await self._change_job(protocol.CloseJob, job_id))

    async def restore_job(
        self,
        image: JobImage,
        segments: list[list[Segment]],
        blobs: Mapping[bytes, bytes | Path],
        replaced: protocol.JobVersion | None = None,
        retained: Mapping[bytes, bytes | Path] | None = None,
        upload: ObjectUpload | None = None,
        staged_digests: Sequence[bytes] = (),
    ) -> JobRecord:
        """Create a job with existing logs, unless a job other than replaced has its id. Return the job with that id.

        retained must hold the blobs that it refers to only until it succeeds, and blobs all others.
        Both may omit what upload has taken. FencedError then says that the stores have given that up.
        blobs may omit staged_digests, which restore_lost_blobs has uploaded.
        """
        job, replaced_key = image.assignment.job, replaced[0].key if replaced else 0
        pin_sets, pin_upload = await stage_pin_sets(self._pool, job.id, image.pin_sets)

        def build_request(staged: BlobSet, revision: int, objects: SubmittedObjects | None) -> protocol.RestoreJob:
            assignment = replace(image.assignment, job=replace(job, objects=objects))
            draft = replace(image, assignment=assignment, pin_sets=pin_sets)
            return protocol.RestoreJob(draft, segments, staged, revision, replaced, pin_upload=pin_upload)

        with nullcontext(upload) if upload else self.blobs.open_upload() as upload:
            metadata_digests = await asyncio.to_thread(_list_metadata_digests, job, segments, blobs) if upload else ()
            arguments = blobs, build_request, upload, metadata_digests, staged_digests, replaced_key, retained
            return await self._create_job(job.id, job.bucket_key, *arguments)

    async def cancel_job(self, job_id: str) -> JobRecord:
        """Stop a running job: nothing commits after this returns. A job that has ended is left as it is."""
        while True:  # A concurrent retry starts a run that the request does not name.
            job = _require_job(job_id, await self._change_job(protocol.CancelJob, job_id))
            if job.state != "running":
                return job

    async def retry_job(
        self, job_id: str, accept_changed_mounts: bool = False, reused_count: int | None = None
    ) -> JobRecord:
        """Start the next run of a failed or cancelled job. A running one needs to be open and have a failed task.

        accept_changed_mounts clears the job's pins, and starts the next run of a running job too. reused_count is as
        in protocol.RetryJob.
        """
        return _require_job(
            job_id,
            await self._change_job(lambda job: protocol.RetryJob(job, accept_changed_mounts, reused_count), job_id),
        )

    async def delete_job(self, job_id: str) -> None:
        """Remove a job that has ended. The stores free its space in the background."""
        if await self._change_job(protocol.DeleteJob, job_id) is not None:
            raise InvalidInputError(f"job {job_id!r} was retried meanwhile, and was not deleted")

    async def delete_run(self, job: JobRecord, files_only: bool) -> bool:
        """Like delete_job, for the run in job. Returns False if that is no longer the current one."""
        current: JobRecord | None = await self._pool.call_any(protocol.DeleteJob(job, files_only), JobRecord | None)
        return bool(current and current.has_expired_files) if files_only else current is None

    async def read_generation(self) -> int:
        """Return the stores' generation. What was read in another one may be lost."""
        generation: int = await self._pool.call_any(protocol.GetGeneration(), int)
        return generation

    async def list_jobs_by_submission(self) -> list[JobRecord]:
        """Return every job in the order that users expect, in which a restored job keeps its age."""
        return sorted(await self.list_jobs(), key=lambda job: job.submitted_at)

    async def list_jobs(self, deleted: bool = False) -> list[JobRecord]:
        """Return every job, or the last record of every deleted one, by key. A restored job has a new key."""
        jobs: list[JobRecord] = []
        is_last = False
        while not is_last:
            request = protocol.ListJobs(jobs[-1].key if jobs else 0, deleted)
            page, is_last = await self._pool.call_any(request, tuple[list[JobRecord], bool])
            jobs += page
        return jobs

    async def list_actions(self, limit: int | None) -> list[Action]:
        """Return the last limit actions of users, or all of them, oldest first."""
        actions: dict[str, Action] = {}
        while count := min(protocol.MAX_ACTION_PAGE_LENGTH, math.inf if limit is None else limit - len(actions)):
            request = protocol.ListActions(int(count), next(iter(actions), ""))
            actions = (page := await self._pool.call_any(request, dict[str, Action])) | actions
            if len(page) < count:
                break
        return list(actions.values())

    async def get_user(self) -> User:
        return await self._pool.call_any(protocol.GetUser(), User)

    async def get_job_image(self, job_id: str, has_pin_sets: bool = True) -> JobImage:
        """A job that is running may have taken some of the pins after the image's revision."""
        while True:
            image = await self._pool.call_any(protocol.GetJobImage(job_id), JobImage)
            pin_sets = await read_pin_sets(self._pool, image.assignment.job) if has_pin_sets else {}
            if pin_sets is not None:
                return replace(image, pin_sets=pin_sets)

    async def list_segments(self, job: JobRecord) -> list[list[Segment]]:
        return await self._pool.call_any(protocol.ListSegments(job), list[list[Segment]])

    async def read_history(self, job: JobRecord) -> tuple[bytes, float]:
        """See GetHistory."""
        return await self._pool.call_any(protocol.GetHistory(job.key), tuple[bytes, float])

    async def find_job(self, job_id: str) -> JobRecord | None:
        reply: JobRecord | int = await self._pool.call_any(protocol.PrepareSubmission(job_id), JobRecord | int)
        return reply if isinstance(reply, JobRecord) else None

    async def find_previous_job(self, job: JobRecord) -> JobProgress | None:
        """See FindPreviousJob."""
        request = protocol.FindPreviousJob(job.name, job.key)
        progress: JobProgress | None = await self._pool.call_any(request, JobProgress | None)
        return progress

    async def get_job(self, job_id: str) -> JobProgress:
        return await self.wait_for_job(job_id, 0)

    async def wait_for_job(self, job_id: str, timeout_s: float | None) -> JobProgress:
        """Return the job and its summaries as soon as it has ended, or after timeout_s while it still runs."""
        check_job_id(job_id)
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s

        def poll_job(link: StoreLink) -> Awaitable[JobProgress]:
            wait_s = min(max(deadline - time.monotonic(), 0), protocol.MAX_POLL_S)
            return link.client.call(protocol.GetJob(job_id, wait_s), JobProgress, None)

        while True:
            job, summaries = await self._pool.run_on_any(poll_job)
            if job.state != "running" or time.monotonic() >= deadline:
                return job, summaries

    async def call_stores(self, request: Struct, reply_type: type[T]) -> list[T]:
        """Return the replies of the stores that answer in time. Needs no majority."""
        calls = (link.client.call(request, reply_type, _STATUS_TIMEOUT_S) for link in self._pool.links.values())
        replies = await asyncio.gather(*calls, return_exceptions=True)
        return [reply for reply in replies if not isinstance(reply, BaseException)]

    def count_replies(self) -> dict[str, int]:
        """Return how many replies each store has sent, including those that came after their timeout."""
        return {name: link.client.reply_count for name, link in self._pool.links.items()}

    async def get_store_statuses(self) -> list[StoreStatus]:
        """Return the status of every store. Needs no majority."""

        async def get_status(link: StoreLink) -> StoreStatus:
            try:
                return await link.client.call(protocol.GetStoreStatus(), StoreStatus, _STATUS_TIMEOUT_S)
            except ClusterUnavailableError as error:
                return StoreStatus(link.name, link.address, "unreachable", str(error))

        return await self.config.credentials.tracker.repeat_until_current(
            lambda: asyncio.gather(*map(get_status, self._pool.links.values()))
        )

    async def read_summaries(self, job: JobRecord, partitions: list[int]) -> dict[int, PartitionSummary]:
        return await self._pool.call_any(protocol.ReadSummaries(job, partitions), dict[int, PartitionSummary])

    async def read_logs(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[bytes]]:
        """Return each partition's batch digests from its start index on, linearizably and at one revision."""
        logs = await self.read_log_entries(job, start_indices)
        return {partition: [entry.batch_digest for entry in entries] for partition, entries in logs.items()}

    async def read_log_entries(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]:
        """Like read_logs. Logs only grow, so the lengths that come with the first page fix the revision."""
        logs: dict[int, list[LogEntry]] = {partition: [] for partition in start_indices}
        next_indices, end_indices = dict(start_indices), None
        while next_indices or end_indices is None:
            page, lengths = await self._pool.call_any(
                protocol.ReadLogs(job, next_indices), tuple[dict[int, list[LogEntry]], dict[int, int]]
            )
            end_indices = end_indices or lengths
            for partition, entries in page.items():
                logs[partition] += entries[: end_indices[partition] - next_indices[partition]]
            next_indices = {
                partition: index
                for partition, entries in logs.items()
                if (index := start_indices[partition] + len(entries)) < end_indices[partition]
            }
        return logs

    async def read_batches(self, digests: Sequence[bytes]) -> list[CommitBatch]:
        blobs = await self.blobs.read_blobs(digests)
        return [BATCH_FORMAT.decode(blobs[digest]) for digest in digests]

    async def read_blob(self, digest: bytes) -> bytes:
        return (await self.blobs.read_blobs([digest]))[digest]

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]:
        """A BlobLoader."""
        return list(map((await self.blobs.read_blobs(digests)).__getitem__, digests)) if digests else []

    async def watch_assignments(self, known_revision: int, generation: int = 0) -> Assignments:
        """Return the first Assignments newer than known_revision. With 0, return the current ones at once."""
        return await self._assignments.watch_assignments(known_revision, generation)

    async def pin_tools(self, request: protocol.PinTools) -> protocol.Pins:
        """Outlasts outages."""
        pins: protocol.Pins = await retry_write(math.inf, lambda: self._pool.call_any(request, protocol.Pins))
        return pins

    async def put_worker_record(self, name: str, value: bytes | None) -> None:
        """Write an entry of Assignments.worker_records, or delete it with None. Outlasts outages."""
        revision: int | None = self._assignments.revision
        while revision is not None:
            request = protocol.PutWorkerRecord(name, value, revision)
            revision = await retry_write(math.inf, partial(self._pool.call_any, request, int | None))

    async def exchange_heartbeat(self, name: str, heartbeat: Heartbeat) -> dict[str, Heartbeat]:
        """Record heartbeat on a majority and return every scheduler's latest. Does not retry."""
        request = protocol.ExchangeHeartbeat(name, heartbeat)
        replies = await self._pool.run_on_majority(
            lambda link: link.client.call(request, AgedHeartbeats, _HEARTBEAT_TIMEOUT_S)
        )
        self._heartbeats = merge_heartbeats(replies.values(), self._heartbeats)
        return self._heartbeats

    async def report_status(self, status: SchedulerStatus) -> None:
        """Send status to every store that answers within STATUS_INTERVAL_S."""

        async def send_status(link: StoreLink) -> None:
            with suppress(ClusterUnavailableError):
                await link.client.call(protocol.ReportStatus(status), None, protocol.STATUS_INTERVAL_S)

        await asyncio.gather(*map(send_status, self._pool.links.values()))

    async def claim_partitions(
        self, job: JobRecord, epochs: dict[int, int], scheduler: str, incarnation: int
    ) -> list[int]:
        """Take the given epoch of each partition, and return the partitions that were won. Outlasts outages."""
        request = protocol.ClaimPartitions(job, epochs, scheduler, incarnation)
        return await retry_write(math.inf, lambda: self._pool.call_any(request, list[int]))

    async def claim_partition(
        self, job: JobRecord, partition: int, expected: Ownership, scheduler: str, incarnation: int
    ) -> Ownership | None:
        """Take the epoch after expected's, or return None if it is taken or the run has ended. Outlasts outages."""
        is_won = await self.claim_partitions(job, {partition: expected.epoch + 1}, scheduler, incarnation)
        return Ownership(scheduler, incarnation, expected.epoch + 1) if is_won else None

    async def append_batch(
        self,
        job: JobRecord,
        partition: int,
        ownership: Ownership,
        log_index: int,
        batch: CommitBatch,
        summary: PartitionSummary,
        sources: Mapping[bytes, Sequence[str]],
        generation: int = 0,
        index: bytes = b"",
        retained_digests: frozenset[bytes] = frozenset(),
        freed_digests: Sequence[bytes] = (),
        logs: bytes = b"",
        objects: Mapping[bytes, str] | None = None,
    ) -> None:
        """Commit batch as entry log_index (the first is 0) of a partition's log. Outlasts outages.

        index comes from LogIndexer. retained_digests are those of sources that stay only until the job succeeds,
        or until the freed_digests of this partition list them. logs comes from split_logs.
        objects has the names of those of sources that are in the bucket.
        Raises FencedError, or BlobUnavailableError if no source has one of the blobs. Neither commits the batch.
        """
        blobs: dict[bytes, bytes] = {}

        def add_blob(data: bytes) -> bytes:
            blobs[digest := sha256(data).digest()] = data
            return digest

        digests = PublishedList(sorted(sources.keys() - retained_digests), sorted(retained_digests), [*freed_digests])
        if objects or job.objects:
            digests = replace(digests, objects=sorted((objects or {}).values()), job_key=job.key)
        stored = {digest: each for digest, each in sources.items() if digest not in (objects or ())}
        list_digest = add_blob(PUBLISHED_LIST_FORMAT.encode(digests)) if sources or freed_digests else None
        failure_digest = add_blob(BATCH_FORMAT.encode(_extract_failures(batch))) if batch.failures else None
        if not logs and any(map(has_inline_logs, batch.commands.values())):
            commands, logs = await asyncio.to_thread(split_logs, batch.commands)
            batch = replace(batch, commands=commands)
        logs_digest = add_blob(logs) if logs else None
        index_digest = add_blob(index) if index else None
        entry = LogEntry(add_blob(BATCH_FORMAT.encode(batch)), list_digest, failure_digest, logs_digest, index_digest)

        async def append_once() -> None:
            staged = await self.blobs.stage_commit(job, blobs, stored, retained_digests)
            staged.shareable = logs_digest
            request = protocol.AppendBatch(job, partition, ownership, log_index, entry, summary, staged, generation)
            await self._pool.call_any(request, None)

        await retry_write(math.inf, append_once)

    async def reserve_cut_space(self, job: JobRecord, sizes: dict[bytes, int], is_required: bool) -> bool:
        """Return whether a majority of stores lets job copy a cut's blobs of these sizes now. Outlasts outages.

        is_required says that the job cannot continue without them. It then raises OversizedBlobError.
        """
        return await self.blobs.reserve_cut_space(job.key, sizes, is_required)

    async def _create_job(
        self,
        job_id: str,
        bucket_key: bytes,
        blobs: Mapping[bytes, bytes | Path],
        build_request: Callable[[BlobSet, int, SubmittedObjects | None], protocol.SubmitJob | protocol.RestoreJob],
        upload: ObjectUpload | None,
        metadata_digests: Container[bytes],
        reused_digests: Sequence[bytes] = (),
        replaced_key: int = 0,
        retained: Mapping[bytes, bytes | Path] | None = None,
    ) -> JobRecord:
        """Return the job that has job_id, which is the new one unless the id was taken.

        upload takes the large files, apart from metadata_digests.
        """
        check_job_id(job_id)
        is_restore, retained = retained is not None, retained or {}
        staged: BlobSet | None = None
        job: JobRecord | None = None
        names: dict[bytes, str] = {}
        refusal_count = -1
        may_restart = upload is not None and not upload.has_objects
        preparation = protocol.PrepareSubmission(job_id, replaced_key)
        with ExitStack() as stack:
            if reused_digests or retained or not can_send_inline(blobs):
                stack.enter_context(self.blobs.hold_uploads(job_id, bucket_key))
            while job is None:
                reply: JobRecord | int = await self._pool.call_any(preparation, JobRecord | int)
                if isinstance(reply, JobRecord):
                    job = reply
                    break
                check_refusal_count(job_id, refusal_count := refusal_count + 1)
                if upload:
                    files = {
                        key: each for key, each in (*blobs.items(), *retained.items()) if key not in metadata_digests
                    }
                    previous_names, names = names, await upload.stage_objects(files, reused_digests)
                    staged = staged if names == previous_names else None
                objects, object_list = upload.encode_names(names) if upload and names else (None, {})
                staged = staged or await self.blobs.stage_submission(
                    job_id,
                    bucket_key,
                    {key: each for key, each in blobs.items() if key not in names} | object_list,
                    [each for each in reused_digests if each not in names],
                    {key: each for key, each in retained.items() if key not in names} if is_restore else None,
                )
                request = replace(build_request(staged, reply, objects), shared_job_keys=_list_shared_job_keys(upload))
                try:
                    job = await self._pool.call_any(request, JobRecord | None)
                except MissingUploadError:
                    staged = None
                except FencedError:
                    if not (upload and may_restart):
                        raise
                    upload.restart()
                    names, staged = {}, None
            if upload:
                await upload.confirm_job(job)
            return job

    async def _change_job(self, build_request: Callable[[JobRecord], Struct], job_id: str) -> JobRecord | None:
        # The request names the job's present run, so a delayed copy cannot affect a later one.
        job, _ = await self.get_job(job_id)
        current: JobRecord | None = await self._pool.call_any(build_request(job), JobRecord | None)
        return current


def check_refusal_count(job_id: str, refusal_count: int) -> None:
    if refusal_count >= MAX_REFUSAL_COUNT:
        raise ClusterUnavailableError(
            f"the stores have refused the submission to job {job_id!r} {refusal_count} times, because they restarted "
            "or its files were lost or deleted; check `status`, and repeat it"
        )


def _list_shared_job_keys(upload: ObjectUpload | None) -> list[int]:
    return sorted(upload.shared_job_keys) if upload else []


def _build_job_record(job_id: str, compiled: "CompiledJob", speculation: bool, submit_s: float) -> JobRecord:
    manifest = compiled.manifest
    return JobRecord(
        id=job_id,
        key=0,
        name=manifest.name,
        manifest_digest=compiled.manifest_digest,
        content_digest=manifest.content_digest,
        task_count=manifest.task_count,
        partition_count=manifest.partition_count,
        speculation=speculation,
        state="running",
        run=1,
        submit_s=submit_s,
        submitted_at=0.0,
        client_time=time.time(),
        group_count=manifest.group_count,
        limits=decode_settings(manifest.settings).limits,
        group_names_digest=manifest.group_names_digest,
        is_open=manifest.is_open,
        shared_groups=manifest.shared_groups,
    )


def _list_metadata_digests(
    job: JobRecord, segments: list[list[Segment]], blobs: Mapping[bytes, bytes | Path]
) -> set[bytes]:
    """Return the blobs that stores and schedulers parse, and that therefore stay on the stores whatever their size."""

    def read_blob(digest: bytes) -> bytes:
        return content if isinstance(content := blobs[digest], bytes) else content.read_bytes()

    parts = APPEND_LIST_FORMAT.decode(read_blob(job.appends_digest)).part_digests if job.appends_digest else []
    parts = [*parts, *filter(None, [job.appends_digest])]
    appends = [digest for part in parts for digest in APPEND_LIST_FORMAT.decode(read_blob(part)).manifest_digests]
    manifests = {digest: MANIFEST_FORMAT.decode(read_blob(digest)) for digest in (job.manifest_digest, *appends)}
    digests = {segment.digest for log in segments for segment in log}
    entries = [entry for digest in digests for entry in SEGMENT_FORMAT.decode(read_blob(digest))]
    digests.update(digest for entry in entries for digest in astuple(entry) if digest)
    listed = (replace(manifest, file_digests=[]).list_blob_digests() for manifest in manifests.values())
    return digests.union(manifests, parts, *listed)


def _extract_failures(batch: CommitBatch) -> CommitBatch:
    return CommitBatch(batch.run, batch.committed_at, failures=[replace(each, command=None) for each in batch.failures])


def _require_job(job_id: str, job: JobRecord | None) -> JobRecord:
    if job is None:
        raise InvalidInputError(f"job {job_id!r} was deleted")
    return job
