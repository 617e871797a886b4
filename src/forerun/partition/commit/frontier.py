"""The last checks between an empty tag and the commit planner."""

import logging
from collections import deque

from forerun.lineage.tasks import TaskTable
from forerun.outputs import DIGEST_BYTES, combine_input_digests
from forerun.partition.commit.planner import CommitPlanner
from forerun.partition.failures.handler import FailureHandler
from forerun.partition.failures.recovery import Recovery
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Replicas
from forerun.partition.state.attempts import CLOSED, Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable

logger = logging.getLogger(__name__)

# With blobs, each verified attempt is planned singly. One hub or remote input can release a whole partition.
MAX_VERIFIED_PER_EVENT = 4096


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
        recovery: Recovery,
        statistics: Statistics,
        replicas: Replicas,
    ) -> None:
        self.deferred: deque[Attempt] = deque()  # Their tags are empty, but their event had verified too many others.
        self._job_id = job_id
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._planner = planner
        self._rollbacks = rollbacks
        self._failures = failures
        self._statistics = statistics
        self._recovery = recovery
        self._replicas = replicas
        self._remaining_count = 0  # Of MAX_VERIFIED_PER_EVENT.
        self._rejected: list[Attempt] = []
        self._withheld: list[Attempt] = []  # Their outputs have left with drained workers.

    def verify_attempts(self, candidates: list[int]) -> None:
        """Advance the frontier from audited tasks and committed remote inputs."""
        self._remaining_count = MAX_VERIFIED_PER_EVENT
        if verified := self._tasks.advance_frontier(candidates, self._select_verified):
            self._steps.record_verified(attempts := self._attempts.close_attempts(verified))
            self._planner.add_verified(attempts)
        while self._rejected:
            attempt = self._rejected.pop()
            task = self._tasks.get_task(attempt.vertex)
            logger.critical("task %d of job %s read inputs that are not the verified ones", task, self._job_id)
            self._statistics.add_counts(input_mismatch_count=1)
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)

    def verify_deferred(self) -> None:
        attempts = [self.deferred.popleft() for _ in range(min(len(self.deferred), MAX_VERIFIED_PER_EVENT))]
        self.verify_attempts([each.vertex for each in attempts if each.phase != CLOSED])

    def verify_withheld(self) -> None:
        """Verify some deferred attempts, and the withheld ones whose output is back. Recovery supersedes the others."""
        if self.deferred:
            self.verify_deferred()
        live, missing = [each for each in self._withheld if each.phase != CLOSED], self._recovery.missing
        self._withheld = [each for each in live if each.vertex in missing]
        self.verify_attempts([each.vertex for each in live if each.vertex not in missing])

    def _withhold_if_drained(self, attempt: Attempt) -> bool:
        """No store could take an output that was unverified in a drain. Its verification would only log a loss."""
        blob = None if attempt.is_logged or attempt.reused_from else self._outputs.find_blob(attempt.vertex)
        if is_withheld := bool(blob and self._replicas.has_left_in_drain(blob.task, blob.digest)):
            self._recovery.request_output(attempt.vertex)
            self._withheld.append(attempt)
        return is_withheld

    def _select_verified(self, vertices: list[int]) -> list[int]:
        live, histories = self._attempts.live, self._attempts.histories
        if self._outputs.has_blobs:
            self.deferred += map(live.__getitem__, vertices[self._remaining_count :])
            vertices = vertices[: self._remaining_count]
            self._remaining_count -= len(vertices)
        edges, offsets = self._tasks.inputs, self._tasks.input_offsets
        digests, has_seen_drain = self._outputs.digests, self._outputs.has_blobs and self._replicas.has_seen_drain
        verified, verified_digests = [], []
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
            if has_seen_drain and self._withhold_if_drained(attempt):
                continue
            if vertex in histories:
                self._failures.check_reproducibility(attempt)
            verified.append(vertex)
            verified_digests.append(attempt.digest)
        self._outputs.set_digests(verified, verified_digests)
        for vertex in histories.keys() & verified:
            self._failures.assign_blame(live[vertex])
        return verified
