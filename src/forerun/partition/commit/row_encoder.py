"""Encodes the rows of a log entry, with the tree pins, values and command logs that are stored for them."""

from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.outputs import SKIPPED_OUTPUT, Output
from forerun.partition.commit.rows import encode_rows
from forerun.partition.failures.omissions import Omissions
from forerun.partition.interfaces import Claim
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import OutputTable
from forerun.sink.command_logs import has_inline_logs, split_logs
from forerun.sink.records import CommitBatch, TreePin
from forerun.tools.sets import decode_tool_set

MAX_REUSABLE_VALUE_BYTES = 128 << 20  # Per job: inline values that are logged only so that a later job can reuse them.


class RowEncoder:
    def __init__(self, claim: Claim, tasks: TaskTable, outputs: OutputTable, omissions: Omissions) -> None:
        self._claim = claim
        self._tasks = tasks
        self._outputs = outputs
        self._omissions = omissions
        self._trees: dict[str, TreePin] = {}

    def set_trees(self, trees: dict[str, TreePin]) -> None:
        self._trees = trees

    def encode_attempts(self, attempts: list[Attempt]) -> CommitBatch:
        """Return a batch with every field that describes rows, apart from outputs."""
        batch = encode_rows(self._claim.job.run, attempts, self._outputs, self._omissions)
        names = {name for data in batch.tool_sets for name in decode_tool_set(data).trees}
        return replace(batch, trees={name: self._trees[name] for name in sorted(names & self._trees.keys())})

    def select_logged_values(
        self, attempts: list[Attempt], vertices: NDArray[np.int32]
    ) -> tuple[list[Output | None], list[int]]:
        """Return the values that the sink, a new owner or a later job needs, and the published vertices with files."""
        outputs = self._outputs
        is_published = np.frombuffer(self._tasks.flags, np.uint8)[vertices] & PUBLISH_FLAG > 0
        values: list[Any] = list(map(outputs.values.__getitem__, vertices.tolist()))
        published = []
        max_kept_bytes = max(MAX_REUSABLE_VALUE_BYTES // self._claim.job.task_count, len(SKIPPED_OUTPUT))
        for row, is_needed in enumerate((is_published | (outputs.reference_counts[vertices] > 0)).tolist()):
            if type(values[row]) is not bytes:
                values[row] = outputs.get_output(vertex := attempts[row].vertex)
                if is_published[row]:
                    published.append(vertex)
            elif len(values[row]) > max_kept_bytes and not (is_needed or attempts[row].reused_from):
                values[row] = None
        return values, published


def extract_logs(attempts: list[Attempt]) -> bytes:
    """Return the entry's blob of logs. A revocable attempt keeps only a reference to it until its commit."""
    commands = {row: each.command for row, each in enumerate(attempts) if each.command}
    if not any(map(has_inline_logs, commands.values())):
        return b""
    commands, logs = split_logs(commands)
    for row, command in commands.items():
        attempts[row].replace_command(command)
    return logs
