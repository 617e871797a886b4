"""The last checks between an empty tag and the commit pipeline."""

import logging

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.outputs import DIGEST_BYTES, combine_input_digests
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.commit.publication import Publisher
from forerun.partition.commit.retention import OutputRetention
from forerun.partition.failures.handler import FailureHandler
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.reuse.deferrals import DeferralTable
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
        deferrals: DeferralTable,
        commits: CommitPipeline,
        publisher: Publisher,
        retention: OutputRetention,
        rollbacks: Rollbacks,
        failures: FailureHandler,
        statistics: Statistics,
    ) -> None:
        self._job_id = job_id
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._deferrals = deferrals
        self._commits = commits
        self._publisher = publisher
        self._retention = retention
        self._rollbacks = rollbacks
        self._failures = failures
        self._statistics = statistics
        self._rejected: list[Attempt] = []

    def release_attempts(self, candidates: list[int]) -> None:
        """Advance the frontier from audited tasks and committed remote inputs."""
        if verified := self._tasks.advance_frontier(candidates, self._select_released):
            self._commits.add_verified(attempts := self._attempts.close_attempts(verified))
            self._retention.add_verified(verified)
            self._retention.add_unreplayable(attempts)
        while self._rejected:
            attempt = self._rejected.pop()
            task = self._tasks.get_task(attempt.vertex)
            logger.critical("task %d of job %s read inputs that are not the verified ones", task, self._job_id)
            self._statistics.add_counts(input_mismatch_count=1)
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)

    def _select_released(self, vertices: list[int]) -> list[int]:
        live, histories, deferred = self._attempts.live, self._attempts.histories, self._deferrals.deferred
        edges, offsets = self._tasks.inputs, self._tasks.input_offsets
        digests, has_blobs = self._outputs.digests, self._outputs.has_blobs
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
            if vertex in deferred or (has_blobs and not self._ensure_published(attempt)):
                continue
            released.append(vertex)
            released_digests.append(attempt.digest)
        self._outputs.set_digests(released, released_digests)
        for vertex in histories.keys() & released:
            self._failures.assign_blame(live[vertex])
        return released

    def _ensure_published(self, attempt: Attempt) -> bool:
        """Returns whether the stores have a published or irreplaceable output, or no drain has lost another one."""
        vertex = attempt.vertex
        if not self._outputs.find_blob(vertex):
            return True
        if self._tasks.flags[vertex] & PUBLISH_FLAG:
            return bool(attempt.reused_from) or self._publisher.ensure_stored(attempt)
        if not self._outputs.is_published(vertex):
            has_consumers = self._outputs.reference_counts[vertex] > 1  # Its pending commit is one reference.
            is_reproducible = self._steps.get_step(vertex).is_reproducible and not attempt.is_unreplayable
            needs_retention = has_consumers and not (attempt.reused_from or is_reproducible)
            if needs_retention and self._retention.defer_until_space_is_known(attempt):
                return False
            if not (self._publisher.has_stored(attempt) or (needs_retention and self._retention.admit_output(vertex))):
                return self._publisher.ensure_held(attempt)
            if not self._publisher.ensure_stored(attempt):
                return False
        self._outputs.mark_retained(vertex)
        return True
