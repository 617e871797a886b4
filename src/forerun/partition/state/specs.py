"""The encoded specs of a partition's tasks. A scheduler reads nothing of them but the task's id."""

import numpy as np
from msgspec import Struct, msgpack

from forerun.job.arrays import Array
from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import copy_to_narrow_array


class _SpecPrefix(Struct, array_like=True):
    """The fields that every encoded TaskSpec starts with."""

    tag: int
    id: str


_decode_prefix = msgpack.Decoder(_SpecPrefix).decode

_STR8, _STR16 = 0xD9, 0xDA  # MessagePack's markers of a string with a 1-byte and a 2-byte length.


def locate_task_ids(graph: PartitionGraph) -> tuple[Array, Array]:
    """Return the offset in graph.specs and the size of each task's id, without a Python object for each."""
    data = np.frombuffer(graph.specs, np.uint8)
    offsets = graph.spec_offsets[:-1] + 2  # After the array's marker and the tag.
    markers, first, second = (data.take(offsets + index).astype(np.int32) for index in range(3))
    cases = [markers == _STR8, markers == _STR16]
    return offsets + np.select(cases, [2, 3], 1), np.select(cases, [first, first << 8 | second], markers & 0x1F)


class SpecTable:
    def __init__(self, graph: PartitionGraph) -> None:
        self.offsets = copy_to_narrow_array(graph.spec_offsets)
        self.data = graph.specs

    def read_spec(self, vertex: int) -> bytes:
        return self.data[self.offsets[vertex] : self.offsets[vertex + 1]]

    def read_task_id(self, vertex: int) -> str:
        return _decode_prefix(memoryview(self.data)[self.offsets[vertex] : self.offsets[vertex + 1]]).id
