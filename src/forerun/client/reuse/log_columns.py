"""A part of a job's logs as columns. It imports no numpy, so that a process that reads logs starts quickly."""

from array import array
from collections import defaultdict
from itertools import count
from typing import Any

from msgspec import msgpack

from forerun.concurrency import split_batches
from forerun.outputs import DIGEST_BYTES, FileSet, Output
from forerun.sink.client import SinkClient
from forerun.sink.records import CommandRecord, Commands, CommitBatch, ToolSets, join_tool_sets, split_tool_sets

BATCHES_PER_READ = 64
SHORT_OUTPUT_BYTES = DIGEST_BYTES  # The size of job.reuse.SHORT_OUTPUT_TYPE.
_NO_SHORT_OUTPUT = bytes(SHORT_OUTPUT_BYTES)

# Where the bytes of a result are.
INLINE = 0
ON_WORKERS = 1
IN_SINK = 2
NOT_KEPT = 3


class LogColumns:
    """Collects commit records. Each batch can be freed at once, which is faster than holding millions of strings."""

    def __init__(self, job_id: str) -> None:
        self.tasks = array("i")
        self.attempts = array("q")
        self.digests = bytearray()
        self.input_digests = bytearray()
        self.short_outputs = bytearray()  # SHORT_OUTPUT_BYTES per record.
        self.other_outputs: dict[int, Output] = {}  # By task index.
        self.locations = bytearray()  # IN_SINK is not told from ON_WORKERS.
        self.workers = array("i")  # Values of site_indices, whose keys are (worker name, failure domain).
        self.auditors = array("i")
        self.site_indices: defaultdict[tuple[str, str], int] = defaultdict(count(1).__next__, {("", ""): 0})
        self.commands: dict[int, CommandRecord] = {}
        self.reused_from: dict[str, array[int]] = {job_id: array("i")}
        self.batch_sizes: list[int] = []
        self.mount_fingerprints: list[dict[str, bytes]] = []  # By batch.
        self.has_domains: list[bool] = []  # By batch. False in version 1 of the format.
        self._domains: dict[str, str] = {}
        self._name_indices: dict[str, int] = {}

    def __getstate__(self) -> tuple[dict[str, Any], bytes]:
        """pickle takes many times as long as MessagePack for a Struct."""
        state = vars(self).copy()
        return state, msgpack.encode((state.pop("other_outputs"), *split_tool_sets(state.pop("commands"))))

    def __setstate__(self, state: tuple[dict[str, Any], bytes]) -> None:
        vars(self).update(state[0])
        self.other_outputs, commands, tool_sets = msgpack.decode(
            state[1], type=tuple[dict[int, Output], Commands, ToolSets]
        )
        self.commands = join_tool_sets(commands, tool_sets)

    def add_batch(self, batch: CommitBatch) -> None:
        self.tasks.fromlist(batch.tasks)
        self.attempts.fromlist(batch.list_executed_attempts())
        self.digests += batch.digests
        self.input_digests += batch.input_digests
        self._add_outputs(batch)
        self.locations.extend([INLINE if type(each) is bytes else _locate_output(each) for each in batch.outputs])
        self.commands |= join_tool_sets(batch.commands, batch.tool_sets)
        self.batch_sizes.append(len(batch.tasks))
        self.mount_fingerprints.append(batch.mount_fingerprints)
        self.has_domains.append(bool(batch.domains))
        for origin, tasks in batch.reused_from.items():
            self.reused_from.setdefault(origin, array("i")).fromlist(tasks)
        if not batch.domains.items() <= self._domains.items():
            self._domains |= batch.domains
            self._name_indices |= {site[0]: self.site_indices[site] for site in batch.domains.items()}
        for indices, names in (self.workers, batch.workers), (self.auditors, batch.auditors):
            indices.fromlist(list(map(self._name_indices.__getitem__, names)) if batch.domains else [0] * len(names))

    def _add_outputs(self, batch: CommitBatch) -> None:
        short_outputs = self.short_outputs
        for task, output in zip(batch.tasks, batch.outputs, strict=True):
            if type(output) is bytes and len(output) == SHORT_OUTPUT_BYTES:
                short_outputs += output
            else:
                short_outputs += _NO_SHORT_OUTPUT
                if output is not None:
                    self.other_outputs[task] = output


async def read_columns(sink: SinkClient, job_id: str, digests: list[bytes]) -> LogColumns:
    columns = LogColumns(job_id)
    for page in split_batches(digests, BATCHES_PER_READ):
        for batch in await sink.read_batches(page):
            columns.add_batch(batch)
    return columns


def _locate_output(output: Output | None) -> int:
    if output is None:
        return NOT_KEPT
    return ON_WORKERS if isinstance(output, FileSet) and output.list_blob_digests() else INLINE
