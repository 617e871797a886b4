"""A part of a job's logs as columns. It imports no numpy, so that a process that reads logs starts quickly."""

from array import array
from collections import defaultdict
from itertools import compress, count
from typing import Any

from msgspec.structs import replace

from forerun.client.reading.trees import add_audit_trees
from forerun.concurrency import split_batches
from forerun.job.format.result_details import ResultDetails, encode_details
from forerun.outputs import DIGEST_BYTES, FileSet, Output
from forerun.sink.client import SinkClient
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.records import CommandRecord, CommitBatch
from forerun.tools.sets import decode_tool_set, encode_tool_set

BATCHES_PER_READ = 32
SHORT_OUTPUT_BYTES = DIGEST_BYTES  # The size of job.reuse.SHORT_OUTPUT_TYPE.

# Where the bytes of a result are.
INLINE = 0
ON_WORKERS = 1
IN_SINK = 2
NOT_KEPT = 3


class LogColumns:
    """Collects rows of logs. Each batch can be freed at once, which is faster than holding millions of strings."""

    def __init__(self, job_id: str) -> None:
        self.tasks = array("i")
        self.attempts = array("q")
        self.digests = bytearray()
        self.input_digests = bytearray()
        self.short_outputs = bytearray()  # Of the records with has_short_output.
        self.has_short_output = bytearray()
        self.details = bytearray()  # Encoded ResultDetails.
        self.detail_sizes = array("i")
        self.locations = bytearray()  # IN_SINK is not told from ON_WORKERS.
        self.workers = array("i")  # Values of site_indices, whose keys are (worker name, failure domain).
        self.auditors = array("i")
        self.site_indices: defaultdict[tuple[str, str], int] = defaultdict(count(1).__next__, {("", ""): 0})
        self.template_indices = array("i")  # Values of templates, as in ReusePlan.
        self.templates: defaultdict[CommandRecord | None, int] = defaultdict(count(1).__next__, {None: 0})
        self.logs_digest_indices = array("i")  # Values of logs_digests.
        self.logs_digests: defaultdict[bytes, int] = defaultdict(count(1).__next__, {b"": 0})
        self.reused_from: dict[str, array[int]] = {job_id: array("i")}
        self.has_domains = bytearray()  # False in version 1 of the format.
        self.has_sources = bytearray()
        self.is_committed = bytearray()
        self._domains: dict[str, str] = {}
        self._name_indices: dict[str, int] = {}

    def add_batch(self, batch: CommitBatch, is_committed: bool = True) -> None:
        self.tasks.fromlist(batch.tasks)
        self.attempts.fromlist(batch.list_executed_attempts())
        self.digests += batch.digests
        self.input_digests += batch.input_digests
        self._add_details(batch)
        self.locations.extend([INLINE if type(each) is bytes else _locate_output(each) for each in batch.outputs])
        self.has_domains += bytes([bool(batch.domains)]) * len(batch.tasks)
        self.is_committed += bytes([is_committed]) * len(batch.tasks)
        for origin, tasks in batch.reused_from.items():
            self.reused_from.setdefault(origin, array("i")).fromlist(tasks)
        if not batch.domains.items() <= self._domains.items():
            self._domains |= batch.domains
            self._name_indices |= {site[0]: self.site_indices[site] for site in batch.domains.items()}
        for indices, names in (self.workers, batch.workers), (self.auditors, batch.auditors):
            indices.fromlist(list(map(self._name_indices.__getitem__, names)) if batch.domains else [0] * len(names))

    def _add_details(self, batch: CommitBatch) -> None:
        is_short = [type(output) is bytes and len(output) == SHORT_OUTPUT_BYTES for output in batch.outputs]
        self.has_short_output += bytes(is_short)
        short_outputs: list[Any] = list(compress(batch.outputs, is_short))
        self.short_outputs += b"".join(short_outputs)
        tool_sets: dict[int, bytes] = {}
        for data, tasks in batch.tool_sets.items():
            tool_sets |= dict.fromkeys(tasks, encode_tool_set(add_audit_trees(decode_tool_set(data), batch.trees)))
        sizes, template_indices, logs_digest_indices = (array("i", bytes(4 * len(batch.tasks))) for _ in range(3))
        has_sources = bytearray(len(batch.tasks))
        for row in [row for row, flag in enumerate(is_short) if not flag and batch.outputs[row] is not None]:
            details = ResultDetails(batch.outputs[row])
            if record := batch.commands.get(task := batch.tasks[row]):
                details = ResultDetails(
                    details.output,
                    record.duration_s,
                    record.cpu_s,
                    record.peak_memory_mb,
                    record.logs_index,
                    source_digests=record.source_digests,
                )
                template = replace(
                    record,
                    duration_s=0,
                    cpu_s=0,
                    peak_memory_mb=0,
                    tool_set=tool_sets.get(task, b""),
                    logs_digest=b"",
                    logs_index=0,
                    started_at=0,
                    source_digests=(),
                )
                template_indices[row] = self.templates[template]
                has_sources[row] = bool(record.source_digests)
                logs_digest_indices[row] = self.logs_digests[record.logs_digest]
            self.details += (data := encode_details(details))
            sizes[row] = len(data)
        self.detail_sizes += sizes
        self.has_sources += has_sources
        self.template_indices += template_indices
        self.logs_digest_indices += logs_digest_indices


async def read_columns(sink: SinkClient, job_id: str, digests: list[bytes]) -> LogColumns:
    columns = LogColumns(job_id)
    for page in split_batches(digests, BATCHES_PER_READ):
        blobs = await sink.blobs.read_blobs(page)
        for digest in page:
            columns.add_batch(BATCH_FORMAT.decode(blobs[digest]))
    return columns


def _locate_output(output: Output | None) -> int:
    if output is None:
        return NOT_KEPT
    return ON_WORKERS if isinstance(output, FileSet) and output.list_blob_digests() else INLINE
