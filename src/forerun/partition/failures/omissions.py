"""What follows for the consumers of a failed or blocked task (journal/omissions.md).

A consumer with max_failed_inputs omits the input: the edge leaves the graph, and the consumer may run once the log has
that. Any other consumer is blocked. Only an *omissible* failure, and what it blocks, can be omitted.
"""

from collections.abc import Callable

from msgspec.structs import replace

from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import SUPERSEDED, WAITING, TaskTable
from forerun.outputs import OMITTED_DIGEST, combine_input_digests
from forerun.partition.edges.exports import Exports
from forerun.partition.takeover.replay import ReplayedLog
from forerun.sink.records import TaskFailure

NOT_OMISSIBLE_MESSAGE = (
    "The task did not run: an input is missing, and max_failed_inputs covers only a task that exits with status 65 "
    "in every attempt. If machines caused the failure, repair them and run `forerun retry`. If the sample is bad, "
    "make its task check the data and exit with status 65, or submit the job without that sample and with --reuse."
)
KEPT_FAILED_MESSAGE = (
    "A consumer has committed without this task, so `retry` does not run it. "
    "To include it, submit the job again with --reuse."
)


class Omissions:
    def __init__(
        self,
        declared_graph: PartitionGraph,
        log: ReplayedLog,
        omitted_tasks: frozenset[int],
        tasks: TaskTable,
        exports: Exports,
    ) -> None:
        self.blocked_count = 0
        self.omitted: dict[int, set[int]] = {}  # Vertex -> its omitted inputs, logged or not.
        self.lost_vertices: set[int] = set()  # Those that will have no output in this run, remote ones included.
        self.unlogged: list[tuple[int, int]] = []  # (task index, input task index)
        self._tasks = tasks
        self._exports = exports
        self._limits = declared_graph.max_failed_inputs
        offsets, inputs = declared_graph.input_offsets, declared_graph.inputs
        self._declared_inputs = {each: inputs[offsets[each] : offsets[each + 1]] for each in self._limits}
        for vertex, input_vertex in log.omitted_edges:
            self.omitted.setdefault(vertex, set()).add(input_vertex)
        # By vertex: the failure of each task that a committed consumer has omitted in an earlier run.
        self._kept_failures = {
            task - tasks.first_task: _build_kept_failure(task, log.latest_failures.get(task))
            for task in omitted_tasks
            if 0 <= task - tasks.first_task < tasks.task_count
        }

    def propagate_losses(self, losses: dict[int, bool]) -> list[TaskFailure]:
        """Apply logged failures or blocked remote inputs, given as vertex -> is_omissible. Returns new failures."""
        tasks, edges, failures, lost = self._tasks, [], [], losses.copy()
        for is_omissible in True, False:
            queue = [vertex for vertex in losses if losses[vertex] is is_omissible]
            for vertex in queue:
                for consumer in tasks.get_consumers(vertex):
                    if tasks.states[consumer] not in (WAITING, SUPERSEDED):
                        continue
                    limit = self._limits.get(consumer, 0)
                    if len(self.omitted.get(consumer, ())) >= limit:
                        tasks.mark_blocked(consumer)
                        queue.append(consumer)
                        lost[consumer] = is_omissible
                    elif is_omissible:
                        self.omitted.setdefault(consumer, set()).add(vertex)
                        edges.append((consumer, vertex))
                    else:
                        # A failure is logged. A blocked task could run after a failover that reorders the losses.
                        tasks.mark_failed(consumer)
                        failures.append(TaskFailure(tasks.get_task(consumer), 0, "", NOT_OMISSIBLE_MESSAGE))
        if edges:
            tasks.remove_edges(edges)
            self.unlogged += [(tasks.get_task(consumer), tasks.get_task(vertex)) for consumer, vertex in edges]
        self.blocked_count += len(lost) - len(losses)
        self.lost_vertices.update(lost)
        self._exports.announce_blocked({vertex: each for vertex, each in lost.items() if vertex < tasks.task_count})
        return failures

    def take_unlogged(self) -> list[tuple[int, int]]:
        omissions, self.unlogged = self.unlogged, []
        return omissions

    def keep_omitted_tasks_failed(self, runnable: list[int]) -> list[TaskFailure]:
        """Return the failures of those of runnable that a committed consumer has omitted."""
        if not self._kept_failures:
            return []
        vertices = [
            each for each in sorted(self._kept_failures.keys() & runnable) if self._tasks.states[each] == WAITING
        ]
        return list(map(self._kept_failures.pop, vertices))

    def list_omitted_tasks(self, vertex: int) -> list[int]:
        omitted = self.omitted[vertex]
        return [self._tasks.get_task(each) for each in self._declared_inputs[vertex].tolist() if each in omitted]

    def compute_input_digest(self, vertex: int, get_digest: Callable[[int], bytes]) -> bytes:
        """Return the input digest in the commit record of a task that omits inputs."""
        omitted = self.omitted[vertex]
        return combine_input_digests(
            OMITTED_DIGEST if each in omitted else get_digest(each) for each in self._declared_inputs[vertex].tolist()
        )


def _build_kept_failure(task: int, previous: TaskFailure | None) -> TaskFailure:
    if previous is None:
        return TaskFailure(task, 0, "", KEPT_FAILED_MESSAGE, is_omissible=True)
    message = f"{previous.message.removesuffix(KEPT_FAILED_MESSAGE).rstrip()}\n{KEPT_FAILED_MESSAGE}".lstrip()
    return replace(previous, message=message, is_omissible=True)
