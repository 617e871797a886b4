"""Supersedes attempts, and carries that to the workers, the other partitions and the log."""

from collections.abc import Iterable

from forerun.job.format.graph import COMMAND_FLAG, HUB_FLAG
from forerun.lineage.tags import encode_hub
from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.messages.worker import Cause
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.edges.exports import Exports
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.sink.records import CommitBatch


class Rollbacks:
    """Safety needs only the walk over the tags. The messages merely stop workers from wasting slots."""

    def __init__(
        self,
        batches: list[CommitBatch],
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        exports: Exports,
        commits: CommitPipeline,
        statistics: Statistics,
        instructions: Instructions,
    ) -> None:
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._exports = exports
        self._commits = commits
        self._statistics = statistics
        self._instructions = instructions
        self._successes: dict[int, tuple[bytes, ...]] = {}  # The input digests, by uncommitted task.
        for batch in batches:
            for success in batch.successes:
                self._add_success(*success)
            self.forget_successes(batch.tasks)

    def record_successes(self, attempts: list[Attempt]) -> None:
        """Log the inputs on which those of attempts that may never commit have a command's result."""
        for attempt in attempts:
            if self._tasks.flags[attempt.vertex] & COMMAND_FLAG and (attempt.worker or attempt.auditor):
                success = self._tasks.get_task(attempt.vertex), attempt.input_digest
                if self._add_success(*success):
                    self._commits.add_success(*success)

    def add_reported_successes(self, successes: list[tuple[int, bytes]]) -> None:
        """Log Inventory.successes."""
        for task, input_digest in successes:
            vertex = task - self._tasks.first_task
            is_open = 0 <= vertex < self._tasks.task_count and self._tasks.states[vertex] != COMMITTED
            if is_open and self._add_success(task, input_digest):
                self._commits.add_success(task, input_digest)

    def _add_success(self, task: int, input_digest: bytes) -> bool:
        """Returns whether it is new."""
        if is_new := input_digest not in (known := self._successes.get(task, ())):
            self._successes[task] = *known, input_digest
        return is_new

    def forget_successes(self, committed_tasks: Iterable[int]) -> None:
        for task in committed_tasks if self._successes else ():
            self._successes.pop(task, None)

    def has_success(self, vertex: int) -> bool:
        """Return whether record_successes has seen a result on the task's present inputs, which must be verified."""
        return self._outputs.compute_input_digest(vertex) in self._successes.get(self._tasks.get_task(vertex), ())

    def supersede_attempt(self, attempt: Attempt) -> None:
        """Roll back a live attempt of this partition and everything that descends from it."""
        tasks, hub, now = self._tasks, encode_hub(attempt.id), self._instructions.get_time()
        is_hub = tasks.has_output(attempt.vertex) and tasks.flags[attempt.vertex] & HUB_FLAG
        cause = Cause(attempt.id, now, hub + tasks.hub_table.list_aliases(hub) if is_hub else b"")
        # Sent before the walk, which takes longer than the broadcast does.
        self._roll_back([attempt.vertex], cause, self._instructions.revoke_hub(cause) if is_hub else [])

    def supersede_remote_attempts(self, vertices: list[int], cause: Cause | None = None) -> None:
        """Roll back the descendants of the live attempts of remote inputs."""
        if vertices:
            root = self._tasks.get_attempt_id(vertices[0])
            self._roll_back(vertices, cause or Cause(root, self._instructions.get_time()), [])

    def _roll_back(self, roots: list[int], cause: Cause, broadcast_sizes: list[int]) -> None:
        started_at = self._instructions.get_time()
        superseded = self._tasks.roll_back(roots)
        own_vertices = superseded if roots[0] < self._tasks.task_count else superseded[len(roots) :]
        own = self._attempts.close_attempts(own_vertices)
        messages = self._instructions.withdraw_executions(own, cause, self._outputs.has_blobs)
        messages += self._exports.announce_superseded(own, cause)
        self.record_successes(own)
        self._commits.add_superseded(own, is_urgent=bool(cause.revoked_hubs))
        self._outputs.discard_outputs(superseded, kept_replicas=self._attempts.auxiliary)
        self._statistics.record_rollback(cause, len(superseded) - len(roots), broadcast_sizes, messages, started_at)
