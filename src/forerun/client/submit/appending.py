"""Appends tasks to an open job, by compare-and-swap on its list of appends."""

import threading
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from hashlib import sha256
from typing import TypeVar, TypeVarTuple

from msgspec.structs import replace

from forerun.client.loop_thread import LoopThread
from forerun.client.retry import retry_while_stores_reply
from forerun.concurrency import cancel_tasks
from forerun.errors import InvalidInputError
from forerun.job.compile.appends import JobTail
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.manifest import MANIFEST_FORMAT, AppendList
from forerun.sink.backup_archive import identify_job
from forerun.sink.client import SinkClient, check_refusal_count
from forerun.sink.job_ids import check_job_id
from forerun.sink.list_parts import extend_append_list, read_append_parts
from forerun.sink.objects.submission import ObjectUpload
from forerun.sink.records import JobRecord

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class Appender:
    """Keeps the tail of one job between appends. Hold lock while you use it."""

    def __init__(self, loop: LoopThread, sink: SinkClient, job_id: str) -> None:
        self.job_id = job_id
        self.lock = threading.Lock()
        self.tail = JobTail(lambda digests: self._call_sink(sink.read_blobs, digests))
        self._loop = loop
        self._sink = sink
        self._manifest_digests: list[bytes] = []
        self._head = AppendList([], [], [])

    def read_job(self) -> JobRecord:
        """Return the job's record, and bring tail up to it."""
        sink, known = self._sink, self._manifest_digests
        check_job_id(self.job_id)
        if (job := self._call_sink(sink.find_job, self.job_id)) is None:
            raise InvalidInputError(f"no job has the id {self.job_id!r}")
        parts = self._call_sink(read_append_parts, job, sink.read_blobs)
        digests = [job.manifest_digest, *(digest for part in parts for digest in part.manifest_digests)]
        if digests[: len(known)] != known:  # The job was replaced, or the stores have continued from old disks.
            self.tail, known = JobTail(self.tail.read_blobs), []
            self._manifest_digests = known
        manifests = list(map(MANIFEST_FORMAT.decode, self.tail.read_blobs(digests[len(known) :])))
        if not (known or manifests[0].is_open):
            raise InvalidInputError(f"cannot append to job {job.id!r}: it was not submitted with --open")
        self.tail.add_manifests(manifests)
        self._manifest_digests = digests
        self._head = parts[-1] if parts else AppendList([], [], self.tail.manifests[0].partition_starts)
        return job

    def link_tasks(self, job: JobRecord, compiled: CompiledJob) -> CompiledJob:
        """Return compiled as the next append of job, the latest result of read_job. Raises RepeatedAppendError."""
        if not compiled.relink:
            raise InvalidInputError("the job was not prepared for an append")
        if compiled.previous_manifest is not self.tail.manifests[-1]:
            compiled = compiled.relink(self.tail)
        if not job.is_open:
            raise InvalidInputError(f"cannot append to job {job.id!r}: it is closed")
        if job.state != "running":
            raise InvalidInputError(f"cannot append to job {job.id!r}: it is {job.state}; `retry` resumes it")
        return compiled

    def append_tasks(
        self, job: JobRecord, compiled: CompiledJob, add_reuse: Callable[[CompiledJob], CompiledJob]
    ) -> None:
        """job must be the latest result of read_job. Raises RepeatedAppendError."""
        stack = AsyncExitStack()
        upload = stack.enter_context(self._sink.blobs.open_upload())
        try:
            while new_job := self._append_in_run(job, add_reuse(self.link_tasks(job, compiled)), upload):
                job = new_job
        finally:
            self._loop.run(stack.aclose())

    def _append_in_run(self, job: JobRecord, compiled: CompiledJob, upload: ObjectUpload | None) -> JobRecord | None:
        """Return None after the append, or the job if it was retried or replaced, which outdates a plan for reuse.

        An append that is refused once reserves its turn. A large one would otherwise always lose to small ones.
        """
        ticket, tail, refusal_count = self._call_sink(self._sink.prepare_append, job), self.tail, 0
        if self._try_append(job, compiled, ticket, upload):
            return None
        reservation = self._loop.run(self._sink.reserve_append(job, ticket))
        try:
            while True:
                store_time = self._call_sink(self._sink.prepare_append, job, ticket)
                previous, job = job, self.read_job()
                if identify_job(job) != identify_job(previous):
                    raise InvalidInputError(f"job {job.id!r} was deleted during the append")
                if self.tail is not tail or (job.key, job.run) != (previous.key, previous.run):
                    return job
                if job == previous:
                    check_refusal_count(job.id, refusal_count := refusal_count + 1)
                    if upload:  # The stores may have given it up.
                        self._call_sink(upload.restart_if_closed)
                if self._try_append(job, compiled := self.link_tasks(job, compiled), store_time, upload):
                    return None
        finally:
            self._loop.run(cancel_tasks([reservation]))

    def _try_append(
        self, job: JobRecord, compiled: CompiledJob, store_time: float, upload: ObjectUpload | None
    ) -> bool:
        input_time = max(min(time.time(), store_time), self.tail.manifests[-1].input_time, job.input_time)
        compiled = compiled.replace_manifest(input_time=input_time)
        manifest = compiled.manifest
        blob = extend_append_list(job, self._head, compiled.manifest_digest, manifest)
        extended = replace(
            job,
            appends_digest=sha256(blob).digest(),
            append_count=job.append_count + 1,
            task_count=manifest.task_count,
            partition_count=manifest.partitions.stop,
            group_count=manifest.group_count,
            group_names_digest=b"",
            shared_groups=manifest.shared_groups,
        )
        return self._call_sink(self._sink.extend_job, job, extended, compiled, blob, upload)

    def _call_sink(self, function: Callable[[*Arguments], Awaitable[T]], *arguments: *Arguments) -> T:
        """Each request is repeated by itself, because the job file may be a pipe that cannot be read again."""
        return self._loop.run(retry_while_stores_reply(self._sink, function, *arguments))
