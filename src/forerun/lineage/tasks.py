"""The task states and exact tags of one partition, and the two decisions made from them: verification and rollback.

A *vertex* is an index within the partition. Those below task_count are its own tasks, and the rest are its inputs
from other partitions.

A task has at most one live attempt, and an attempt is superseded as soon as one of its inputs is. The unverified
direct inputs of a live attempt are therefore exactly the live attempts of its task's inputs, so the graph's edges
serve as the lineage edges. An attempt's tag is the closure over them. It is empty, apart from the attempt
itself, when unverified_counts is 0.

| From                       | To         | Method            | When                                         |
| WAITING                    | RUNNING    | open_attempts     | An attempt is launched                       |
| WAITING                    | RUNNING    | adopt_attempt     | An earlier epoch or another partition has one|
| RUNNING                    | PRODUCED   | mark_produced     | Its primary output exists                    |
| PRODUCED                   | AUDITED    | mark_audited      | Its audit agrees                             |
| AUDITED                    | VERIFIED   | advance_frontier  | Its tag is empty                          |
| WAITING                    | VERIFIED   | verify_reused     | It reuses a result, and its tag is empty  |
| VERIFIED                   | COMMITTED  | mark_committed    | The log has it as a committed row            |
| VERIFIED                   | AUDITED    | revoke_verified   | Its lost output was not reproduced           |
| PRODUCED (remote)          | COMMITTED  | advance_frontier  | Its own partition's log has it               |
| RUNNING, PRODUCED, AUDITED | SUPERSEDED | roll_back         | Its tag names a failed attempt            |
| The same (remote)          | WAITING    | roll_back         | Its own partition has superseded it          |
| SUPERSEDED                 | WAITING    | reopen_tasks      | The log has the supersession                 |
| WAITING, SUPERSEDED        | FAILED     | mark_failed       | Its retries are exhausted                    |
| WAITING, SUPERSEDED        | BLOCKED    | mark_blocked      | A log has the failure of an ancestor         |
"""

from array import array
from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import filterfalse, repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

from forerun.job.arrays import RaggedArray
from forerun.job.format.graph import HUB_FLAG, NETWORK_FLAG, PartitionGraph
from forerun.lineage.edges import remove_entries
from forerun.lineage.tags import TASK_BITS, HubTable, encode_hub, make_attempt_id

# Plain integers, because an enum lookup costs more than the rest of a transition.
WAITING = 0
RUNNING = 1  # RUNNING to AUDITED have a live attempt.
PRODUCED = 2  # PRODUCED to COMMITTED have an output.
AUDITED = 3
VERIFIED = 4
COMMITTED = 5
SUPERSEDED = 6
FAILED = 7
BLOCKED = 8


def copy_to_array(values: NDArray[Any]) -> "array[int]":
    """Copy values into an array.array, whose scalar reads and slices are several times faster than numpy's."""
    return array(values.dtype.char, values.tobytes())


def narrow_integers(values: NDArray[Any]) -> NDArray[Any]:
    """Return a copy of constant values in the smallest signed type that holds them."""
    limit = max(int(values.max(initial=0)), -int(values.min(initial=0)))
    return values.astype(np.min_scalar_type(-limit - 1))


def copy_to_narrow_array(values: NDArray[Any]) -> "array[int]":
    return copy_to_array(narrow_integers(values))


def _gather_rows(offsets: "array[int]", values: "array[int]", rows: NDArray[np.int32]) -> RaggedArray:
    bounds = np.frombuffer(offsets, np.int32)
    starts = bounds[rows]
    lengths = bounds[rows + 1] - starts
    indices = np.repeat(starts - np.cumsum(lengths) + lengths, lengths) + np.arange(lengths.sum())
    return RaggedArray(lengths, np.frombuffer(values, np.int32)[indices])


class TaskTable:
    """Flat arrays by vertex. Transitions collect the tasks whose inputs all exist, for take_runnable."""

    def __init__(self, graph: PartitionGraph, committed: NDArray[np.bool_], attempt_numbers: NDArray[np.int64]) -> None:
        self.task_count = graph.task_count
        self.first_task = graph.first_task
        self.remote_tasks = copy_to_array(graph.remote_tasks)
        self.input_offsets = copy_to_array(graph.input_offsets)
        self.inputs = copy_to_array(graph.inputs)
        self.consumer_offsets = copy_to_array(graph.consumer_offsets)
        self.consumers = copy_to_array(graph.consumers)
        self.flags = graph.flags.tobytes()
        self.states = bytearray((committed * np.uint8(COMMITTED)).tobytes())
        self.attempt_numbers = copy_to_array(attempt_numbers)  # Of the latest attempt.
        self.hubs: dict[int, bytes] = {}  # By vertex, for the live attempts whose tag has any.
        self.running_count = 0  # This and live_count count own tasks only.
        self.live_count = 0
        self.hub_table = HubTable()
        self._watched: set[int] = set()
        self._watched_with_verified_inputs: list[int] = []

        uncommitted_edges = np.concatenate(([0], np.cumsum(~committed[graph.inputs])))
        counts = np.diff(uncommitted_edges[graph.input_offsets]).astype(np.int32)
        self.missing_counts = copy_to_array(counts)  # Inputs without an output.
        self.unverified_counts = copy_to_array(counts)
        self._runnable: list[int] = np.flatnonzero((counts == 0) & ~committed[: self.task_count]).tolist()

    def get_inputs(self, vertex: int) -> "array[int]":
        return self.inputs[self.input_offsets[vertex] : self.input_offsets[vertex + 1]]

    def gather_inputs(self, vertices: NDArray[np.int32]) -> RaggedArray:
        return _gather_rows(self.input_offsets, self.inputs, vertices)

    def get_consumers(self, vertex: int) -> "array[int]":
        return self.consumers[self.consumer_offsets[vertex] : self.consumer_offsets[vertex + 1]]

    def _list_consumers(self, vertices: list[int]) -> "array[int]":
        """Return the consumer of each edge that leaves one of vertices. Consecutive vertices take one slice."""
        offsets, consumers, listed = self.consumer_offsets, self.consumers, self.consumers[:0]
        start = stop = 0
        for vertex in vertices:
            if vertex != stop:
                listed += consumers[offsets[start] : offsets[stop]]
                start = vertex
            stop = vertex + 1
        return listed + consumers[offsets[start] : offsets[stop]]

    def count_consumers(self, vertex: int) -> int:
        return self.consumer_offsets[vertex + 1] - self.consumer_offsets[vertex]

    def get_task(self, vertex: int) -> int:
        return self.first_task + vertex if vertex < self.task_count else self.remote_tasks[vertex - self.task_count]

    def get_vertex(self, task: int) -> int:
        """Return the vertex of a task for which has_task holds."""
        vertex = task - self.first_task
        return vertex if 0 <= vertex < self.task_count else self.task_count + bisect_left(self.remote_tasks, task)

    def has_task(self, task: int) -> bool:
        vertex = self.get_vertex(task)
        return vertex < len(self.states) and self.get_task(vertex) == task

    def get_attempt_id(self, vertex: int) -> int:
        return make_attempt_id(self.get_task(vertex), self.attempt_numbers[vertex])

    def is_live(self, vertex: int) -> bool:
        return RUNNING <= self.states[vertex] <= AUDITED

    def has_output(self, vertex: int) -> bool:
        return PRODUCED <= self.states[vertex] <= COMMITTED

    def take_runnable(self) -> list[int]:
        """Return the tasks that have gained their last input, or a verified one, since the previous call."""
        runnable, self._runnable = self._runnable, []
        return runnable

    def open_attempts(self, vertices: list[int]) -> None:
        """Number and tag the next attempts of WAITING tasks whose inputs all have an output."""
        states, numbers, flags = self.states, self.attempt_numbers, self.flags
        hubs_by_vertex, unverified_counts = self.hubs, self.unverified_counts
        for vertex in vertices:
            numbers[vertex] += 1
            states[vertex] = RUNNING
            if (hubs_by_vertex and unverified_counts[vertex]) or flags[vertex] & HUB_FLAG:
                self._set_hubs(vertex, self._collect_hubs(vertex))
        self.running_count += len(vertices)
        self.live_count += len(vertices)

    def _collect_hubs(self, vertex: int) -> bytes:
        hubs = b"".join(dict.fromkeys(map(self.hubs.get, self.get_inputs(vertex), repeat(b""))))
        if self.flags[vertex] & HUB_FLAG:
            hubs += encode_hub(self.get_attempt_id(vertex))
        return self.hub_table.rebuild_list(hubs)

    def _set_hubs(self, vertex: int, hubs: bytes) -> None:
        if hubs:
            self.hubs[vertex] = hubs

    def adopt_attempt(self, vertex: int, attempt_id: int, hubs: bytes) -> None:
        """Make an attempt of an earlier epoch, or of another partition, the live attempt of a vertex."""
        self.attempt_numbers[vertex] = attempt_id >> TASK_BITS
        self._set_hubs(vertex, hubs)
        self.states[vertex] = RUNNING
        if vertex < self.task_count:
            self.running_count += 1
            self.live_count += 1

    def mark_produced(self, vertices: list[int]) -> None:
        """Record the primary outputs of RUNNING vertices, which are all own or all remote."""
        if vertices[0] < self.task_count:
            self.running_count -= len(vertices)
        states, missing_counts, runnable = self.states, self.missing_counts, self._runnable
        for vertex in vertices:
            states[vertex] = PRODUCED
        for consumer in self._list_consumers(vertices):
            count = missing_counts[consumer] = missing_counts[consumer] - 1
            if not count:
                runnable.append(consumer)

    def mark_audited(self, vertices: list[int]) -> None:
        for vertex in vertices:
            self.states[vertex] = AUDITED

    def advance_frontier(self, candidates: list[int], select_verified: Callable[[list[int]], list[int]]) -> list[int]:
        """Verify the candidates whose tag is empty, and every attempt whose tag that empties.

        The candidates are all AUDITED tasks, or all remote inputs that are committed. select_verified filters the
        own tasks. Returns the verified ones, inputs before consumers.
        """
        if candidates and candidates[0] >= self.task_count:
            frontier = self._clear_from_tags(candidates, COMMITTED)
        else:
            frontier = list(filterfalse(self.unverified_counts.__getitem__, candidates))
        verified = []
        while frontier:
            verified += (selected := select_verified(frontier))
            frontier = self._clear_from_tags(selected, VERIFIED)
        self.live_count -= len(verified)
        return verified

    def _clear_from_tags(self, vertices: list[int], new_state: int) -> list[int]:
        """Returns the AUDITED consumers whose tag becomes empty."""
        states, unverified_counts, missing_counts = self.states, self.unverified_counts, self.missing_counts
        for hubs in set(map(self.hubs.pop, vertices, repeat(b""))) if self.hubs else ():
            self.hub_table.mark_verified(hubs)
        if not self.hubs:
            self.hubs.clear()  # Frees the hash table.
        frontier = []
        for vertex in vertices:
            states[vertex] = new_state
        for consumer in self._list_consumers(vertices):
            count = unverified_counts[consumer] = unverified_counts[consumer] - 1
            state = states[consumer]
            if state == WAITING:
                if not missing_counts[consumer]:
                    self._runnable.append(consumer)
            elif not count and state == AUDITED:
                frontier.append(consumer)
            elif not count and consumer in self._watched:
                self._watched.remove(consumer)
                self._watched_with_verified_inputs.append(consumer)
        return frontier

    def verify_reused(self, vertices: NDArray[np.int32]) -> None:
        """Combine the transitions from open_attempts to advance_frontier, for distinct tasks on verified inputs."""
        np.frombuffer(self.attempt_numbers, np.int64)[vertices] += 1
        np.frombuffer(self.states, np.uint8)[vertices] = VERIFIED
        edges = _gather_rows(self.consumer_offsets, self.consumers, vertices).values
        consumers, counts = np.unique(edges, return_counts=True)
        missing_counts = np.frombuffer(self.missing_counts, np.int32)
        missing_counts[consumers] -= counts
        np.frombuffer(self.unverified_counts, np.int32)[consumers] -= counts
        self._runnable += consumers[missing_counts[consumers] == 0].tolist()

    def mark_committed(self, vertices: NDArray[np.int32]) -> None:
        np.frombuffer(self.states, np.uint8)[vertices] = COMMITTED

    def revoke_verified(self, root: int) -> list[int]:
        """Make a VERIFIED task and its VERIFIED descendants live again, for roll_back. Returns them, root first."""
        states, revoked = self.states, [root]
        states[root] = AUDITED
        for vertex in revoked:
            for consumer in self.get_consumers(vertex):
                self.unverified_counts[consumer] += 1
                assert states[consumer] != COMMITTED
                if states[consumer] == VERIFIED:
                    states[consumer] = AUDITED
                    revoked.append(consumer)
        self.live_count += len(revoked)
        return revoked

    def is_frontier_idle(self) -> bool:
        """Return whether no further task can be verified before some task commits."""
        states = np.frombuffer(self.states, np.uint8, self.task_count)
        awaits_commit = (states == WAITING) & (np.frombuffer(self.flags, np.uint8) & NETWORK_FLAG > 0)
        is_open = ((states <= PRODUCED) | (states == SUPERSEDED)) & ~awaits_commit
        blockers = np.frombuffer(self.missing_counts, np.int32) | np.frombuffer(self.unverified_counts, np.int32)
        return not (is_open & (blockers == 0)).any()

    def roll_back(self, roots: list[int]) -> list[int]:
        """Supersede the live attempts of roots and every attempt whose tag names one. Returns them, roots first.

        The roots are all own or all remote.
        """
        states, missing_counts, hubs_by_vertex = self.states, self.missing_counts, self.hubs
        offsets, consumers = self.consumer_offsets, self.consumers
        superseded, had_outputs = roots.copy(), [states[root] != RUNNING for root in roots]
        for root in roots:
            states[root] = SUPERSEDED if root < self.task_count else WAITING
        # Even a RUNNING attempt can have live consumers: adopted ones, which read an output that is no longer known.
        for vertex, had_output in zip(superseded, had_outputs, strict=True):
            hubs_by_vertex.pop(vertex, None)
            for consumer in consumers[offsets[vertex] : offsets[vertex + 1]]:
                missing_counts[consumer] += had_output
                state = states[consumer]
                if RUNNING <= state <= AUDITED:
                    states[consumer] = SUPERSEDED
                    superseded.append(consumer)
                    had_outputs.append(state != RUNNING)
        remote_count = len(roots) if roots[0] >= self.task_count else 0
        self.running_count -= had_outputs[remote_count:].count(False)
        self.live_count -= len(superseded) - remote_count
        return superseded

    def reopen_tasks(self, vertices: list[int], min_attempt_number: int) -> None:
        """Let tasks run again, now that no later owner can adopt their superseded attempts."""
        states, numbers = self.states, self.attempt_numbers
        for vertex in vertices:
            if states[vertex] == SUPERSEDED:
                states[vertex] = WAITING
                if numbers[vertex] < min_attempt_number:
                    numbers[vertex] = min_attempt_number
                if not self.missing_counts[vertex]:
                    self._runnable.append(vertex)

    def watch_inputs(self, vertex: int) -> None:
        self._watched.add(vertex)

    def take_watched_with_verified_inputs(self) -> list[int]:
        """Return the watched tasks whose last input was verified, during an attempt, since the previous call."""
        vertices, self._watched_with_verified_inputs = self._watched_with_verified_inputs, []
        return vertices

    def suspend_task(self, vertex: int) -> None:
        """Keep a task without a live attempt from launching, as a missing input does, until resume_task."""
        self.missing_counts[vertex] += 1

    def resume_task(self, vertex: int) -> None:
        self.missing_counts[vertex] -= 1
        if not self.missing_counts[vertex] and self.states[vertex] == WAITING:
            self._runnable.append(vertex)

    def mark_failed(self, vertex: int) -> bool:
        """Returns False for a BLOCKED task. It stays so, because its consumers and the counts already reflect that."""
        if self.states[vertex] == BLOCKED:
            return False
        assert self.states[vertex] in (WAITING, SUPERSEDED, FAILED)
        self.states[vertex] = FAILED
        return True

    def mark_blocked(self, vertex: int) -> None:
        assert self.states[vertex] in (WAITING, SUPERSEDED)
        self.states[vertex] = BLOCKED

    def remove_edges(self, edges: list[tuple[int, int]]) -> None:
        """Remove (task, input without an output) pairs. Each input counts as missing until confirm_omissions."""
        inputs = remove_entries(self.input_offsets, self.inputs, edges)
        consumers = remove_entries(self.consumer_offsets, self.consumers, [edge[::-1] for edge in edges])
        self.input_offsets, self.inputs = map(copy_to_array, inputs)
        self.consumer_offsets, self.consumers = map(copy_to_array, consumers)

    def confirm_omissions(self, vertices: list[int]) -> None:
        """Stop waiting for one removed input of each of vertices."""
        for vertex in vertices:
            self.unverified_counts[vertex] -= 1
            self.missing_counts[vertex] -= 1
            if not self.missing_counts[vertex]:
                self._runnable.append(vertex)

    def walk_tag(self, vertex: int) -> Iterator[int]:
        """Yield the unverified ancestors of a task, nearest first. The tag continues behind remote inputs."""
        visited = {vertex}
        queue = [vertex]
        for current in queue:
            for input_vertex in self.get_inputs(current):
                if RUNNING <= self.states[input_vertex] <= AUDITED and input_vertex not in visited:
                    visited.add(input_vertex)
                    if input_vertex < self.task_count:
                        queue.append(input_vertex)
                    yield input_vertex
