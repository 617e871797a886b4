"""Continues the revocable rows of earlier epochs and runs."""

from collections.abc import Callable, Iterator

from forerun.lineage.tasks import TaskTable
from forerun.partition.commit.frontier import Frontier
from forerun.partition.commit.rows import decode_rows
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Claim
from forerun.partition.state.attempts import CLOSED, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.sink.records import CommitBatch


class Restoration:
    """A row becomes an audited attempt, and passes the frontier again once its remote inputs are known."""

    def __init__(
        self,
        claim: Claim,
        rows: list[CommitBatch],
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        rollbacks: Rollbacks,
        frontier: Frontier,
    ) -> None:
        self._repinned_run = claim.job.repinned_run
        self._rollbacks = rollbacks
        self._frontier = frontier
        self._restored = [(batch, list(decode_rows(claim.key, tasks.first_task, batch))) for batch in rows]
        for batch, restored in self._restored:
            for attempt, output in zip(restored, batch.outputs, strict=True):
                tasks.adopt_attempt(attempt.vertex, attempt.id, b"")
                attempts.add_reported(attempt)
                if output is not None:
                    outputs.store_output(attempt.vertex, output)
            tasks.mark_produced(vertices := [attempt.vertex for attempt in restored])
            tasks.mark_audited(vertices)

    def verify_rows(self, has_trees: Callable[[int], bool]) -> Iterator[None]:
        """Verify the rows, except those that ran on deleted pins or omitted inputs, which a retry may now supply."""
        restored, self._restored = self._restored, []
        for batch, attempts in restored:
            for task, attempt in zip(batch.tasks, attempts, strict=True):
                is_outdated = batch.run < self._repinned_run and has_trees(attempt.vertex)
                if attempt.phase != CLOSED and (is_outdated or task in batch.omitted_inputs):
                    self._rollbacks.supersede_attempt(attempt)
            yield
        live = [each.vertex for _, attempts in restored for each in attempts if each.phase != CLOSED]
        self._frontier.verify_attempts(live)
        while self._frontier.deferred:
            yield
            self._frontier.verify_deferred()
