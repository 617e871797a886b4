"""The encoded specs of a partition's tasks. A scheduler reads nothing of them but the task's id."""

from msgspec import Struct, msgpack

from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import copy_to_narrow_array


class _SpecPrefix(Struct, array_like=True):
    """The fields that every encoded TaskSpec starts with."""

    tag: int
    id: str


_decode_prefix = msgpack.Decoder(_SpecPrefix).decode


class SpecTable:
    def __init__(self, graph: PartitionGraph) -> None:
        self.offsets = copy_to_narrow_array(graph.spec_offsets)
        self.data = graph.specs

    def read_spec(self, vertex: int) -> bytes:
        return self.data[self.offsets[vertex] : self.offsets[vertex + 1]]

    def read_task_id(self, vertex: int) -> str:
        return _decode_prefix(memoryview(self.data)[self.offsets[vertex] : self.offsets[vertex + 1]]).id
