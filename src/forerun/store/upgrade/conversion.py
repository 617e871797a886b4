"""Converts the keys that etcd held into a snapshot of the records. Performs no I/O."""

from collections.abc import Sequence
from urllib.parse import quote

from msgspec.structs import replace

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.sink.protocol import LogEntry
from forerun.sink.records import Assignment, JobRecord, Ownership, PartitionSummary
from forerun.store import tables
from forerun.store.commands import put_assignment, put_log_state
from forerun.store.etcd.client import KeyValue
from forerun.store.ordering.position import Head, Position
from forerun.store.ordering.table import Snapshot, Transaction, apply_changes

_JOB_FORMAT = StoredFormat("job", 1, JobRecord)
_LOG_ENTRY_FORMAT = StoredFormat("log-entry", 1, LogEntry)
# These two carry the run that wrote them. A retry outdated them without rewriting them.
_OWNER_FORMAT = StoredFormat("owner", 1, tuple[int, Ownership])
_SUMMARY_FORMAT = StoredFormat("summary", 1, tuple[int, PartitionSummary])
_OBSOLETE_PREFIXES = (b"control/revision", b"deletion-revision", b"incarnations/", b"outcomes/")
_LEGACY_GENERATION_ID = 1
_REVISION_BITS = 32


def convert_keys(cluster_id: int, term: int, items: Sequence[KeyValue]) -> Snapshot:
    """Return the records as generation 0, with their job keys. Raises InvalidInputError if they are inconsistent."""
    head = Head(cluster_id, Position(0, max((item.mod_revision for item in items), default=0), b""))
    transaction = Transaction(head, {}, {})
    values = {item.key: item.value for item in items if not item.key.startswith(_OBSOLETE_PREFIXES)}
    for item in items:
        if item.key.startswith(b"control/jobs/"):
            job = replace(_JOB_FORMAT.decode(item.value), key=item.create_revision)
            encoded_id = quote(job.id, safe="").encode()
            values.pop(b"control/jobs/" + encoded_id, None)
            owners = [
                _convert_partition(transaction, job, partition, b"%b/%d" % (encoded_id, partition), values)
                for partition in range(job.partition_count)
            ]
            put_assignment(transaction, Assignment(job, owners))
    if values:
        raise InvalidInputError(f"key {min(values)!r} belongs to no job or follows a gap in a log")
    head = head.advance(b"", b"", transaction.records_hash)
    # A log that is greater in Raft's order, by its last term and then its length, has every committed entry of another.
    ancestry = ((_LEGACY_GENERATION_ID, (term << _REVISION_BITS) + head.position.revision),)
    snapshot = Snapshot(head.replace_ancestry(_LEGACY_GENERATION_ID, ancestry))
    apply_changes(snapshot.tables, transaction.changes)
    return snapshot


def _convert_partition(
    transaction: Transaction, job: JobRecord, partition: int, suffix: bytes, values: dict[bytes, bytes]
) -> Ownership:
    """Move the partition's keys, which contain suffix, from values into transaction. Return its ownership."""
    log_key, length = tables.format_log_key(job.key, partition), 0
    while value := values.pop(b"logs/%b/%010d" % (suffix, length), None):
        entry_key = tables.format_entry_key(log_key, length)
        transaction.put_record(tables.LOG_ENTRIES, entry_key, _LOG_ENTRY_FORMAT.decode(value))
        length += 1
    value = values.pop(b"summaries/" + suffix, None)
    run, summary = _SUMMARY_FORMAT.decode(value) if value else (job.run, PartitionSummary())
    if run != job.run:
        summary = replace(summary, settled=False, failed_count=0, blocked_count=0)
    put_log_state(transaction, job, partition, tables.LogState(length, 0, summary))
    value = values.pop(b"control/owners/" + suffix, None)
    run, ownership = _OWNER_FORMAT.decode(value) if value else (job.run, Ownership())
    return ownership if run == job.run else Ownership(epoch=ownership.epoch)
