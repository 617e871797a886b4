"""The compiled form of a job: one graph of integer arrays per partition.

A *task index* numbers the tasks of a whole job; each partition owns one contiguous range. A *vertex* is an index
within one partition: vertices below task_count are its own tasks, and the rest stand for its remote inputs.
"""

from dataclasses import dataclass

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from forerun.job.format.input_rules import InputRules
from forerun.resources import Resources

PUBLISH_FLAG = 1
HUB_FLAG = 2
COMMAND_FLAG = 4
EARLY_FLAG = 8  # The task may have started before the job's size was known.
NETWORK_FLAG = 16  # A command with the host's network. It starts only on committed inputs, and is never reused.
DOWNLOAD_FLAG = 32  # Each execution reads large sources. It affects only the order and the rate of launches.
LAST_POSITION = 0xFFFF


@dataclass(frozen=True)
class PartitionGraph:
    """One partition's tasks and edges. Each pair of *_offsets and values arrays is in CSR form."""

    index: int
    first_task: int  # Task index of vertex 0.
    task_count: int
    remote_tasks: NDArray[np.int32]  # Ascending task indices of vertices task_count and above.
    input_offsets: NDArray[np.int32]  # One row per own task.
    inputs: NDArray[np.int32]  # Vertices, in the order of the task's "inputs" field and then of "after".
    consumer_offsets: NDArray[np.int32]  # One row per vertex, remote inputs included.
    consumers: NDArray[np.int32]  # Own tasks only, ascending.
    export_offsets: NDArray[np.int32]  # One row per own task.
    export_partitions: NDArray[np.int32]  # The partitions that consume the task: other ones, or its own for `keep`.
    heights: NDArray[np.int32]  # Edges on the longest path from the task to a sink of the whole job.
    levels: NDArray[np.int32]  # Edges on the longest path from a source of the whole job to the task.
    remote_levels: NDArray[np.int32]  # Likewise, of remote_tasks. Empty in an older format, until a scheduler loads it.
    flags: NDArray[np.uint8]
    cpus: NDArray[np.uint16]
    memory_mb: NDArray[np.uint32]  # 0 if the task declares none.
    spec_offsets: NDArray[np.int64]
    specs: bytes  # Concatenated MessagePack encodings of TaskSpec.
    max_failed_inputs: dict[int, int]  # By vertex, for the tasks that have it above 0.
    input_rules: dict[int, InputRules]  # By vertex, for the tasks that have other than DEFAULT_RULES.
    mount_sets: list[list[str]]  # The distinct values of the tasks' own mounts. The first is empty.
    mount_set_indices: NDArray[np.int32]  # Into mount_sets, by own task. Empty if no task has mounts of its own.
    resource_sets: list[Resources]  # This and the next field are like those for mounts.
    resource_set_indices: NDArray[np.int32]
    group_numbers: NDArray[np.int32]  # This and the next field are described by GroupNumbers.
    group_partition_counts: NDArray[np.uint16]
    shared_group_indices: NDArray[np.int32]  # Into JobRecord.shared_groups. Empty unless the job is an open one.
    # Into JobManifest.step_names, by own task. Readers of an older format fill both from derive_stored_steps.
    step_indices: NDArray[np.uint16]
    # By own task: the share of the grouped tasks that precede the first group that needs it, up to LAST_POSITION.
    positions: NDArray[np.uint16]  # Empty unless the job's order is "groups".

    def list_inputs(self, vertex: int) -> list[int]:
        inputs: list[int] = self.inputs[self.input_offsets[vertex] : self.input_offsets[vertex + 1]].tolist()
        return inputs


class PartitionNames(Struct):
    """Task ids and groups of one partition, by vertex. Only clients load them."""

    ids: list[str]
    groups: list[str | None]
