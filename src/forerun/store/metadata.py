"""Every etcd transaction on jobs, owners, logs and incarnations."""

from collections.abc import Mapping

from msgspec.structs import replace

from forerun.errors import FencedError, InvalidInputError
from forerun.sink import schema
from forerun.sink.protocol import AppendBatch, JobProgress, LogEntry
from forerun.sink.records import JobRecord, Ownership, PartitionSummary
from forerun.store.etcd.client import (
    Comparison,
    EtcdClient,
    KeyValue,
    Operation,
    compare_create_revision,
    compare_existence,
    compare_mod_revision,
    compare_value,
    compare_version,
    delete_key,
    delete_range,
    get_key,
    get_range,
    nest_transaction,
    put_key,
)

Acknowledgements = Mapping[str, int]  # Store name -> the incarnation under which it made a write's blobs durable.


class UnknownJobError(InvalidInputError):
    """The job was never submitted, or it was deleted."""


class Metadata:
    """Reads are linearizable. Each write is a compare-and-swap, and repeating it returns the same outcome."""

    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd = etcd

    async def list_jobs(self) -> list[JobRecord]:
        (items,) = await self._etcd.read_ranges(get_range(schema.JOBS_PREFIX))
        return sorted((schema.decode_job(item.value, item.create_revision) for item in items), key=lambda job: job.key)

    async def get_job(self, job_id: str) -> JobProgress:
        job_items, summary_items = await self._etcd.read_ranges(
            get_key(schema.get_job_key(job_id)), get_range(schema.get_job_prefix(schema.SUMMARIES_PREFIX, job_id))
        )
        job = _decode_job(job_items)
        if job is None:
            raise UnknownJobError(f"no job has the id {job_id!r}")
        summaries = [PartitionSummary() for _ in range(job.partition_count)]
        for item in summary_items:
            run, summary = schema.SUMMARY_FORMAT.decode(item.value)
            if run != job.run:
                summary = replace(summary, settled=False, failed_count=0, blocked_count=0)
            summaries[schema.parse_partition_key(item.key)[1]] = summary
        return job, summaries

    async def read_logs(self, job: JobRecord, start_indices: Mapping[int, int]) -> dict[int, list[LogEntry]]:
        reads = [
            get_range(schema.get_log_prefix(job, partition), schema.get_log_key(job, partition, start_index))
            for partition, start_index in start_indices.items()
        ]
        job_items, *logs = await self._etcd.read_ranges(get_key(schema.get_job_key(job.id)), *reads)
        if _decode_job(job_items, job.key) is None:
            raise UnknownJobError(f"job {job.id!r} was deleted")
        return {
            partition: [schema.LOG_ENTRY_FORMAT.decode(item.value) for item in items]
            for partition, items in zip(start_indices, logs, strict=True)
        }

    async def prepare_submission(self, job_id: str) -> JobRecord | int:
        job_items, deletion_items = await self._etcd.read_ranges(
            get_key(schema.get_job_key(job_id)), get_key(schema.DELETION_REVISION_KEY)
        )
        return _decode_job(job_items) or _get_mod_revision(deletion_items)

    async def create_job(
        self, job: JobRecord, deletion_revision: int, acknowledgements: Acknowledgements
    ) -> JobRecord | None:
        """Return the job that has job.id, or None if deletion_revision or an acknowledgement is outdated."""
        key = schema.get_job_key(job.id)
        comparisons = [
            compare_existence(key, False),
            compare_mod_revision(schema.DELETION_REVISION_KEY, deletion_revision),
            *_compare_incarnations(acknowledgements),
        ]
        result = await self._etcd.run_transaction(comparisons, [*_put_job(job), get_key(key)], [get_key(key)])
        return _decode_job(result.get_ranges()[0])

    async def cancel_job(self, job: JobRecord) -> JobRecord | None:
        is_running = job.state == "running"
        return await self._change_job(job, _put_job(replace(job, state="cancelled")) if is_running else [])

    async def retry_job(self, job: JobRecord) -> JobRecord | None:
        if job.state == "succeeded":
            raise InvalidInputError(f"job {job.id!r} has succeeded; only a failed or cancelled job can be retried")
        operations = [
            *_put_job(replace(job, state="running", run=job.run + 1)),
            delete_range(schema.get_job_prefix(schema.OUTCOMES_PREFIX, job.id)),
        ]
        return await self._change_job(job, [] if job.state == "running" else operations)

    async def delete_job(self, job: JobRecord) -> JobRecord | None:
        if job.state == "running":
            raise InvalidInputError(f"job {job.id!r} is running; cancel it before you delete it")
        prefixes = (schema.OWNERS_PREFIX, schema.LOGS_PREFIX, schema.SUMMARIES_PREFIX, schema.OUTCOMES_PREFIX)
        operations = [
            delete_key(schema.get_job_key(job.id)),
            *(delete_range(schema.get_job_prefix(prefix, job.id)) for prefix in prefixes),
            put_key(schema.DELETION_REVISION_KEY),
            put_key(schema.CONTROL_REVISION_KEY),
        ]
        return await self._change_job(job, operations)

    async def claim_partition(self, job: JobRecord, partition: int, ownership: Ownership) -> bool:
        key = schema.get_partition_key(schema.OWNERS_PREFIX, job, partition)
        value = schema.OWNER_FORMAT.encode((job.run, ownership))
        result = await self._etcd.run_transaction(
            [*_compare_running_job(job), compare_version(key, ownership.epoch - 1)],  # Only claims write the key.
            [put_key(key, value), put_key(schema.CONTROL_REVISION_KEY)],
            _read_fences(job, partition),
        )
        return result.succeeded or _describe_fence(job, ownership, *result.get_ranges()) is None

    async def append_entry(self, request: AppendBatch, acknowledgements: Acknowledgements) -> bool:
        """The commit point. Return False if only an acknowledgement is outdated. Raises FencedError."""
        job, partition, log_index = request.job, request.partition, request.log_index
        log_key = schema.get_log_key(job, partition, log_index)
        owner_key = schema.get_partition_key(schema.OWNERS_PREFIX, job, partition)
        summary_key = schema.get_partition_key(schema.SUMMARIES_PREFIX, job, partition)
        comparisons = [
            *_compare_running_job(job),
            compare_value(owner_key, schema.OWNER_FORMAT.encode((job.run, request.ownership))),
            compare_existence(log_key, False),
            *([compare_existence(schema.get_log_key(job, partition, log_index - 1), True)] if log_index else []),
            *_compare_incarnations(acknowledgements),
        ]
        writes = [
            put_key(log_key, schema.LOG_ENTRY_FORMAT.encode(request.entry)),
            put_key(summary_key, schema.SUMMARY_FORMAT.encode((job.run, request.summary))),
            *(_settle_partition(job, partition, request.summary) if request.summary.settled else []),
        ]
        result = await self._etcd.run_transaction(comparisons, writes, _read_append_state(request))
        return result.succeeded or _is_appended(request, result.get_ranges())

    async def is_entry_appended(self, request: AppendBatch) -> bool:
        """Return whether an earlier copy of request has committed. Raises FencedError if none ever can."""
        return _is_appended(request, await self._etcd.read_ranges(*_read_append_state(request)))

    async def register_incarnation(self, store_name: str) -> int:
        """Return a new incarnation of a store. Its earlier acknowledgements can no longer commit anything."""
        key = schema.get_incarnation_key(store_name)
        (items,) = await self._etcd.read_ranges(get_key(key))
        result = await self._etcd.run_transaction(
            [compare_mod_revision(key, _get_mod_revision(items))], [put_key(key), get_key(key)], [get_key(key)]
        )
        return _get_mod_revision(result.get_ranges()[0])

    async def _change_job(self, job: JobRecord, operations: list[Operation]) -> JobRecord | None:
        read = get_key(schema.get_job_key(job.id))
        if operations:
            result = await self._etcd.run_transaction(_compare_job(job), [*operations, read], [read])
        else:
            result = await self._etcd.run_reads([read])
        return _decode_job(result.get_ranges()[0], job.key)


def _settle_partition(job: JobRecord, partition: int, summary: PartitionSummary) -> list[Operation]:
    """Return operations that record the partition's outcome, and end the job if every other has one too."""
    keys = [schema.get_partition_key(schema.OUTCOMES_PREFIX, job, index) for index in range(job.partition_count)]
    own_key = keys.pop(partition)
    fail_job = nest_transaction([compare_existence(key, True) for key in keys], _put_job(replace(job, state="failed")))
    if summary.failed_count or summary.blocked_count:
        return [put_key(own_key, b"failed"), fail_job]
    end_job = nest_transaction(
        [compare_value(key, b"succeeded") for key in keys], _put_job(replace(job, state="succeeded")), [fail_job]
    )
    return [put_key(own_key, b"succeeded"), end_job]


def _read_append_state(request: AppendBatch) -> list[Operation]:
    job, partition = request.job, request.partition
    log_indices = (request.log_index, max(request.log_index - 1, 0))
    return [*_read_fences(job, partition), *(get_key(schema.get_log_key(job, partition, i)) for i in log_indices)]


def _is_appended(request: AppendBatch, state: list[list[KeyValue]]) -> bool:
    job_items, owner_items, entry_items, previous_items = state
    reason = _describe_fence(request.job, request.ownership, job_items, owner_items)
    if entry_items and _decode_job(job_items, request.job.key):
        if schema.LOG_ENTRY_FORMAT.decode(entry_items[0].value) == request.entry:
            return True
        reason = reason or "another batch has that index"
    elif request.log_index and not previous_items:
        reason = reason or "the log is shorter"
    if reason:
        raise FencedError(
            f"cannot append log_index={request.log_index} to partition {request.partition} "
            f"of job {request.job.id!r}: {reason}"
        )
    return False


def _read_fences(job: JobRecord, partition: int) -> list[Operation]:
    return [
        get_key(schema.get_job_key(job.id)),
        get_key(schema.get_partition_key(schema.OWNERS_PREFIX, job, partition)),
    ]


def _describe_fence(
    job: JobRecord, ownership: Ownership, job_items: list[KeyValue], owner_items: list[KeyValue]
) -> str | None:
    """Return why ownership is not current, or None if it is."""
    current = _decode_job(job_items, job.key)
    if current is None:
        return "the job was deleted"
    if current != replace(job, state="running"):
        return f"run {job.run} has ended; run {current.run} is {current.state}"
    if not owner_items or schema.OWNER_FORMAT.decode(owner_items[0].value) != (job.run, ownership):
        return f"{ownership.scheduler} does not own the partition in epoch {ownership.epoch}"
    return None


def _compare_job(job: JobRecord) -> list[Comparison]:
    key = schema.get_job_key(job.id)
    return [compare_create_revision(key, job.key), compare_value(key, schema.encode_job(job))]


def _compare_running_job(job: JobRecord) -> list[Comparison]:
    return _compare_job(replace(job, state="running"))


def _compare_incarnations(acknowledgements: Acknowledgements) -> list[Comparison]:
    return [compare_mod_revision(schema.get_incarnation_key(name), value) for name, value in acknowledgements.items()]


def _put_job(job: JobRecord) -> list[Operation]:
    return [put_key(schema.get_job_key(job.id), schema.encode_job(job)), put_key(schema.CONTROL_REVISION_KEY)]


def _decode_job(items: list[KeyValue], expected_key: int | None = None) -> JobRecord | None:
    if not items or expected_key not in (None, items[0].create_revision):
        return None
    return schema.decode_job(items[0].value, items[0].create_revision)


def _get_mod_revision(items: list[KeyValue]) -> int:
    return items[0].mod_revision if items else 0
