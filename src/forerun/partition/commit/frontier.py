"""The last checks between an empty tag and the commit planner."""

import logging

from forerun.lineage.tasks import TaskTable
from forerun.outputs import DIGEST_BYTES, combine_input_digests
from forerun.partition.commit.planner import CommitPlanner
from forerun.partition.failures.handler import FailureHandler
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.state.attempts import CLOSED, Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable

logger = logging.getLogger(__name__)


class Frontier:
    def __init__(
        self,
        job_id: str,
        steps: StepTable,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        planner: CommitPlanner,
        rollbacks: Rollbacks,
        failures: FailureHandler,
        statistics: Statistics,
    ) -> None:
        self._job_id = job_id
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._planner = planner
        self._rollbacks = rollbacks
        self._failures = failures
        self._statistics = statistics
        self._rejected: list[Attempt] = []

    def release_attempts(self, candidates: list[int]) -> None:
        """Advance the frontier from audited tasks and committed remote inputs."""
        if verified := self._tasks.advance_frontier(candidates, self._select_released):
            self._steps.record_verified(attempts := self._attempts.close_attempts(verified))
            self._planner.add_verified(attempts)
        while self._rejected:
            attempt = self._rejected.pop()
            task = self._tasks.get_task(attempt.vertex)
            logger.critical("task %d of job %s read inputs that are not the verified ones", task, self._job_id)
            self._statistics.add_counts(input_mismatch_count=1)
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)

    def _select_released(self, vertices: list[int]) -> list[int]:
        live, histories = self._attempts.live, self._attempts.histories
        edges, offsets = self._tasks.inputs, self._tasks.input_offsets
        digests = self._outputs.digests
        released, released_digests = [], []
        previous_digests, input_digest = None, b""
        for vertex in vertices:
            attempt, input_digests = live[vertex], []
            # Independent of the tags: both executions must have read exactly the inputs' verified bytes.
            for input_vertex in edges[offsets[vertex] : offsets[vertex + 1]]:
                offset = input_vertex * DIGEST_BYTES
                input_digests.append(digests[offset : offset + DIGEST_BYTES])
            if input_digests != previous_digests:  # The tasks of a fan-out have the same inputs.
                previous_digests, input_digest = input_digests, combine_input_digests(input_digests)
            if input_digest != attempt.input_digest:
                self._rejected.append(attempt)
                continue
            assert attempt.worker and attempt.auditor and attempt.worker.domain != attempt.auditor.domain
            if vertex in histories:
                self._failures.check_reproducibility(attempt)
            released.append(vertex)
            released_digests.append(attempt.digest)
        self._outputs.set_digests(released, released_digests)
        for vertex in histories.keys() & released:
            self._failures.assign_blame(live[vertex])
        return released
