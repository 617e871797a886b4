"""Queued tasks by size class and rank."""

from array import array
from collections import deque
from collections.abc import Hashable, Iterable
from heapq import heappop, heappush

import numpy as np

from forerun.job.format.graph import DOWNLOAD_FLAG, HUB_FLAG, PartitionGraph
from forerun.lineage.tasks import copy_to_narrow_array
from forerun.messages.worker import WIDE_INPUT_COUNT

RETRY_RANK = -(1 << 62)


class _RankHeap:
    def __init__(self) -> None:
        self.task_count = 0
        self.buckets: dict[int, deque[int]] = {}  # By rank.
        self.ranks: list[int] = []  # A heap of the keys of buckets.


class _SizeQueue:
    def __init__(self) -> None:
        self.downloads = _RankHeap()  # The tasks with DOWNLOAD_FLAG.
        self.others = _RankHeap()

    @property
    def task_count(self) -> int:
        return self.downloads.task_count + self.others.task_count

    def select_heap(self, defers_downloads: bool) -> _RankHeap:
        """Return the heap with the next task, or an empty one. A retry is never deferred."""
        if not (download_ranks := self.downloads.ranks):
            return self.others
        if not self.others.ranks:
            return self.downloads
        is_deferred = defers_downloads and download_ranks[0] != RETRY_RANK
        return self.others if is_deferred or self.others.ranks[0] <= download_ranks[0] else self.downloads


class RankedBuckets:
    """Tasks of equal size class and rank leave in their order of arrival. A *kind* is a set of equal requirements."""

    def __init__(self, graph: PartitionGraph, task_ranks: "array[int]") -> None:
        keys = graph.memory_mb.astype(np.int64) << 18 | graph.cpus.astype(np.int64) << 2 | graph.flags & HUB_FLAG
        keys |= np.diff(graph.input_offsets) >= WIDE_INPUT_COUNT
        for indices in filter(len, (graph.mount_set_indices, graph.resource_set_indices)):
            keys = np.unique(keys, return_inverse=True)[1] * (int(indices.max()) + 1) + indices
        starts = np.flatnonzero(np.diff(keys, prepend=-1))  # Sorting only the runs is quick if most tasks are alike.
        _, examples, kinds = np.unique(keys[starts], return_index=True, return_inverse=True)
        self.example_vertices: list[int] = starts[examples].tolist()  # By kind.
        self.is_queued = bytearray(graph.task_count)
        self._kinds = copy_to_narrow_array(kinds.repeat(np.diff(starts, append=graph.task_count)))
        self._has_download = (graph.flags & DOWNLOAD_FLAG).tobytes()
        self._task_ranks = task_ranks
        self._retried: set[int] = set()
        self._queues: dict[Hashable, _SizeQueue] = {}
        self.set_sizes([None] * len(examples))

    def set_sizes(self, sizes: list[Hashable]) -> None:
        """sizes has the size class of each of example_vertices."""
        vertices = self._take_all()
        self._queues = {size: _SizeQueue() for size in dict.fromkeys(sizes)}
        self._queues_by_kind = [self._queues[size] for size in sizes]
        self.add_tasks(vertices)

    def set_ranks(self, task_ranks: "array[int]") -> None:
        if task_ranks != self._task_ranks:
            self._task_ranks = task_ranks
            self.add_tasks(self._take_all())

    def prioritize_retry(self, vertex: int) -> None:
        """From now on queue the task before all others, so that a final failure is known early."""
        self._retried.add(vertex)

    def count_tasks(self) -> int:
        return sum([queue.task_count for queue in self._queues.values()])

    def count_by_size(self) -> dict[Hashable, int]:
        return {size: queue.task_count for size, queue in self._queues.items() if queue.task_count}

    def count_by_example(self) -> dict[int, int]:
        """Return the count of each kind that has queued tasks, by its element of example_vertices."""
        counts = np.bincount(np.asarray(self._kinds)[np.frombuffer(self.is_queued, np.bool_)])
        return {vertex: count for vertex, count in zip(self.example_vertices, counts.tolist(), strict=False) if count}

    def get_best_rank(self, size: Hashable) -> int:
        return self._queues[size].select_heap(False).ranks[0]

    def is_download_next(self, size: Hashable, defers_downloads: bool) -> bool:
        """With defers_downloads, the tasks with DOWNLOAD_FLAG come after all others."""
        return self._queues[size].select_heap(defers_downloads) is self._queues[size].downloads

    def add_tasks(self, vertices: Iterable[int]) -> None:
        is_queued, task_ranks, kinds, queues = self.is_queued, self._task_ranks, self._kinds, self._queues_by_kind
        retried, has_download = self._retried, self._has_download
        for vertex in vertices:
            if not is_queued[vertex]:
                is_queued[vertex] = 1
                queue, rank = queues[kinds[vertex]], RETRY_RANK if vertex in retried else task_ranks[vertex]
                heap = queue.downloads if has_download[vertex] else queue.others
                heap.task_count += 1
                if rank not in heap.buckets:
                    heap.buckets[rank] = deque()
                    heappush(heap.ranks, rank)
                heap.buckets[rank].append(vertex)

    def take_tasks(self, size: Hashable, count: int, excludes_downloads: bool = False) -> list[int]:
        """Remove up to count of the tasks that have the best rank of their size class."""
        heap = self._queues[size].others if excludes_downloads else self._queues[size].select_heap(False)
        if not heap.ranks:
            return []
        bucket = heap.buckets[heap.ranks[0]]
        vertices = [bucket.popleft() for _ in range(min(count, len(bucket)))]
        if not bucket:
            del heap.buckets[heappop(heap.ranks)]
        heap.task_count -= len(vertices)
        for vertex in vertices:
            self.is_queued[vertex] = 0
        return vertices

    def _take_all(self) -> list[int]:
        vertices: list[int] = []
        for size, queue in self._queues.items():
            while queue.task_count:
                vertices += self.take_tasks(size, queue.task_count)
        return vertices
