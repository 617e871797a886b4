"""The last checks between an empty record and the commit pipeline."""

import logging

from forerun.job.graph import PUBLISH_FLAG
from forerun.lineage.attempt import Attempt
from forerun.lineage.records import Lineage
from forerun.lineage.tags import TASK_MASK
from forerun.outputs import DIGEST_BYTES, combine_input_digests
from forerun.scheduler.commits import CommitPipeline
from forerun.scheduler.effects import Claim, SchedulerEffects
from forerun.scheduler.output_table import OutputTable
from forerun.scheduler.retries import Retries
from forerun.scheduler.rollbacks import Rollbacks
from forerun.sink.records import Counters

logger = logging.getLogger(__name__)


class Frontier:
    def __init__(
        self,
        claim: Claim,
        lineage: Lineage,
        outputs: OutputTable,
        commits: CommitPipeline,
        rollbacks: Rollbacks,
        retries: Retries,
        counters: Counters,
        effects: SchedulerEffects,
    ) -> None:
        self.publishing: dict[int, Attempt] = {}  # By attempt id.
        self._claim = claim
        self._lineage = lineage
        self._outputs = outputs
        self._commits = commits
        self._rollbacks = rollbacks
        self._retries = retries
        self._counters = counters
        self._effects = effects
        self._rejected: list[Attempt] = []

    def release_attempts(self, candidates: list[Attempt]) -> None:
        """Advance the frontier from audited attempts and committed remote attempts."""
        verified = self._lineage.advance_frontier(candidates, self._may_release)
        if verified:
            self._commits.add_verified(verified)
        while self._rejected:
            attempt = self._rejected.pop()
            logger.critical(
                "task %d of job %s read inputs that are not the verified ones",
                attempt.id & TASK_MASK,
                self._claim.job.id,
            )
            self._counters.input_mismatch_count += 1
            self._rollbacks.supersede_attempt(attempt)

    def end_publication(self, attempt_id: int, succeeded: bool) -> None:
        attempt = self.publishing[attempt_id]
        if attempt.live and succeeded:
            self.release_attempts([attempt])
        elif attempt.live:
            self._rollbacks.supersede_attempt(attempt)
        del self.publishing[attempt_id]

    def _may_release(self, attempt: Attempt) -> bool:
        node, digests, lineage = attempt.node, self._outputs.digests, self._lineage
        # Independent of the tags: both executions must have read exactly the inputs' verified bytes.
        input_digests = []
        for input_node in lineage.get_inputs(node):
            offset = input_node * DIGEST_BYTES
            input_digests.append(digests[offset : offset + DIGEST_BYTES])
        if combine_input_digests(input_digests) != attempt.input_digest:
            self._rejected.append(attempt)
            return False
        assert attempt.worker != attempt.auditor
        if self._outputs.has_blobs and lineage.flags[node] & PUBLISH_FLAG and self._start_publication(attempt):
            return False
        self._outputs.set_digest(node, attempt.digest)
        if node in self._retries.histories:
            self._retries.assign_blame(attempt)
        return True

    def _start_publication(self, attempt: Attempt) -> bool:
        """Copy blobs to the stores before the attempt joins the log, so that a large copy delays no other commit."""
        files = self._outputs.get_blob_files(attempt.node)
        if files is None or attempt.id in self.publishing:
            return False
        self.publishing[attempt.id] = attempt
        self._effects.publish_blobs(self._claim, attempt.id, files.list_blob_digests(), files.sources.copy())
        return True
