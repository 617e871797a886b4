"""Responds to failed audits and to executions that end without an output."""

import logging
from typing import NamedTuple

from forerun.lineage.attempt import COMPARE, PRIMARY, RECOMPUTE, Attempt
from forerun.lineage.records import FAILED, RUNNING, Lineage
from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.net.messages import ErrorKind, Failure
from forerun.outputs import FileSet
from forerun.scheduler.commits import CommitPipeline
from forerun.scheduler.context import SchedulerContext
from forerun.scheduler.output_table import OutputTable
from forerun.scheduler.policy import ReadyQueue
from forerun.scheduler.recovery import Recovery
from forerun.scheduler.retries import Retries
from forerun.scheduler.rollbacks import Rollbacks
from forerun.scheduler.workers import Worker
from forerun.sink.records import TaskFailure

logger = logging.getLogger(__name__)


class Comparison(NamedTuple):
    """The diagnosis of a task that never agrees with its audit."""

    attempt: Attempt  # Has the role COMPARE.
    failed_attempt: Attempt
    outputs: list[FileSet]


class FailureHandler:
    def __init__(
        self,
        lineage: Lineage,
        outputs: OutputTable,
        queue: ReadyQueue,
        commits: CommitPipeline,
        rollbacks: Rollbacks,
        recovery: Recovery,
        retries: Retries,
        context: SchedulerContext,
    ) -> None:
        self.comparisons: dict[int, Comparison] = {}  # By node.
        self._lineage = lineage
        self._outputs = outputs
        self._queue = queue
        self._commits = commits
        self._rollbacks = rollbacks
        self._recovery = recovery
        self._retries = retries
        self._context = context

    def handle_mismatch(self, attempt: Attempt) -> None:
        """Roll back an attempt whose executions disagree, and retry or diagnose it."""
        node = attempt.node
        may_retry = self._retries.record_mismatch(attempt, not self._lineage.unverified_counts[node])
        primary_files = self._outputs.values[node]
        if not attempt.live:
            return
        if may_retry:
            self._rollbacks.supersede_attempt(attempt)
        elif isinstance(primary_files, FileSet) and attempt.audit_files is not None:
            pins = self._outputs.pins.pop(node, {})  # The comparison needs both outputs.
            self._stop_task(attempt)
            self._outputs.add_pins(node, list(pins))
            comparison = Attempt(node, attempt.id, attempt.partition_key, role=COMPARE)
            self.comparisons[node] = Comparison(comparison, attempt, [primary_files, attempt.audit_files])
            self._context.backlog.add_executions([comparison], COMPARE)
        else:
            self.fail_task(attempt, attempt.worker, self._describe_mismatches(attempt))

    def handle_wrong_recomputation(self, attempt: Attempt, execution: int) -> None:
        may_retry = self._retries.record_mismatch(attempt, inputs_verified=True)
        self._retry_recomputation(attempt, execution, may_retry, "its digest differs from the committed digest")

    def handle_failure(self, worker: Worker, attempt: Attempt, failure: Failure) -> None:
        """Respond to an error of a current execution, which the caller has removed from worker."""
        node, lineage = attempt.node, self._lineage
        is_store_unreachable = failure.kind is ErrorKind.INPUT_UNAVAILABLE and not failure.failed_sources
        if failure.kind is ErrorKind.WORKER_FAULT or is_store_unreachable:
            logger.warning("worker %s reported a fault of its own", worker.name)
            self._context.pool.back_off(worker)
        is_speculative = attempt.role == PRIMARY and lineage.unverified_counts[node] > 0
        if attempt.role == COMPARE:
            failed = self.comparisons.pop(node).failed_attempt
            self._outputs.release_pins([node])
            self._record_failure(failed, failed.worker, f"{self._describe_mismatches(failed)}\n{failure.message}")
        elif failure.kind is ErrorKind.INPUT_UNAVAILABLE:
            self._context.backlog.reissue_execution(attempt, failure.execution)
            for index, input_node in enumerate(lineage.get_inputs(node)):
                self._recovery.remove_sources(input_node, failure.failed_sources.get(index, []))
        elif failure.kind is ErrorKind.WORKER_FAULT and not (is_speculative and lineage.states[node] == RUNNING):
            self._context.backlog.reissue_execution(attempt, failure.execution)
        elif attempt.role == RECOMPUTE:
            may_retry = self._retries.record_error(attempt, worker.name, failure.kind)
            self._retry_recomputation(attempt, failure.execution, may_retry, failure.message)
        else:
            attempt.end_execution(failure.execution)
            self._handle_task_error(attempt, worker.name, failure, is_speculative)

    def _handle_task_error(self, attempt: Attempt, worker: str, failure: Failure, is_speculative: bool) -> None:
        if is_speculative:
            # Bad input may have caused the error, and its message may quote unverified bytes: discard both.
            self.stop_speculation(attempt, worker, "failed on unverified inputs")
        elif self._retries.record_error(attempt, worker, failure.kind):
            self._rollbacks.supersede_attempt(attempt)
        else:
            self.fail_task(attempt, worker, failure.message)

    def stop_speculation(self, attempt: Attempt, worker: str, description: str) -> None:
        """Roll back a speculative attempt. Its task runs again when its inputs are verified."""
        self._retries.record_event(attempt, [worker], description)
        self._queue.require_verified_inputs(attempt.node)
        self._rollbacks.supersede_attempt(attempt)

    def reissue_elsewhere(self, attempt: Attempt, execution: int) -> None:
        attempt.constraints = self._retries.build_constraints(attempt.node)
        self._context.backlog.reissue_execution(attempt, execution)

    def _retry_recomputation(self, attempt: Attempt, execution: int, may_retry: bool, reason: str) -> None:
        if may_retry:
            self.reissue_elsewhere(attempt, execution)
        else:
            self.fail_consumers(attempt.node, reason)

    def fail_consumers(self, lost_node: int, reason: str) -> None:
        for attempt in self._recovery.abandon_output(lost_node, reason):
            self.fail_task(
                attempt, "", f"A committed output in its ancestry was lost and cannot be recomputed: {reason}"
            )

    def fail_task(self, attempt: Attempt, worker: str, message: str) -> None:
        if attempt.live:
            self._stop_task(attempt)
            self._record_failure(attempt, worker, message)

    def _stop_task(self, attempt: Attempt) -> None:
        self._rollbacks.supersede_attempt(attempt)
        self._lineage.states[attempt.node] = FAILED

    def _record_failure(self, attempt: Attempt, worker: str, message: str) -> None:
        self._commits.add_failure(TaskFailure(attempt.id & TASK_MASK, attempt.id >> TASK_BITS, worker, message))

    def _describe_mismatches(self, attempt: Attempt) -> str:
        return (
            f"The task never agreed with its audit in {self._retries.get_mismatch_limit(attempt.node)} attempts on "
            f"verified inputs; the last ran on {attempt.worker} and {attempt.auditor}."
        )
