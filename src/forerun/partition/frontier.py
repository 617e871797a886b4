"""The last checks between an empty record and the commit pipeline."""

import logging

from forerun.job.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.outputs import DIGEST_BYTES, combine_input_digests
from forerun.partition.attempts import CLOSED, Attempt, AttemptTable
from forerun.partition.commits import CommitPipeline
from forerun.partition.failures import FailureHandler
from forerun.partition.holds import HoldTable
from forerun.partition.outputs import OutputTable
from forerun.partition.publication import Publisher
from forerun.partition.rollbacks import Rollbacks
from forerun.partition.statistics import Statistics

logger = logging.getLogger(__name__)


class Frontier:
    def __init__(
        self,
        job_id: str,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        holds: HoldTable,
        commits: CommitPipeline,
        publisher: Publisher,
        rollbacks: Rollbacks,
        failures: FailureHandler,
        statistics: Statistics,
    ) -> None:
        self._job_id = job_id
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._holds = holds
        self._commits = commits
        self._publisher = publisher
        self._rollbacks = rollbacks
        self._failures = failures
        self._statistics = statistics
        self._rejected: list[Attempt] = []

    def release_attempts(self, candidates: list[int]) -> None:
        """Advance the frontier from audited tasks and committed remote inputs."""
        if verified := self._tasks.advance_frontier(candidates, self._may_release):
            self._commits.add_verified(self._attempts.close_attempts(verified))
        while self._rejected:
            attempt = self._rejected.pop()
            task = self._tasks.get_task(attempt.vertex)
            logger.critical("task %d of job %s read inputs that are not the verified ones", task, self._job_id)
            self._statistics.add_counts(input_mismatch_count=1)
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)

    def _may_release(self, vertex: int) -> bool:
        attempt, outputs, tasks = self._attempts.live[vertex], self._outputs, self._tasks
        # Independent of the tags: both executions must have read exactly the inputs' verified bytes.
        digests, input_digests = outputs.digests, []
        for input_vertex in tasks.get_inputs(vertex):
            offset = input_vertex * DIGEST_BYTES
            input_digests.append(digests[offset : offset + DIGEST_BYTES])
        if combine_input_digests(input_digests) != attempt.input_digest:
            self._rejected.append(attempt)
            return False
        assert attempt.worker and attempt.auditor and attempt.worker.domain != attempt.auditor.domain
        if vertex in self._holds.held:
            return False
        has_published_blobs = tasks.flags[vertex] & PUBLISH_FLAG and outputs.find_blob(vertex)
        if has_published_blobs and not (attempt.reused_from or self._publisher.ensure_stored(attempt)):
            return False
        outputs.set_digest(vertex, attempt.digest)
        if vertex in self._attempts.histories:
            self._failures.assign_blame(attempt)
        return True
