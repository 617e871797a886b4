"""Responds to failed audits and to executions that end without an output."""

from collections.abc import Iterator
from hashlib import sha256
from heapq import heappop, heappush
from itertools import count
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from forerun.job.format.graph import COMMAND_FLAG
from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.lineage.tasks import TaskTable
from forerun.messages.worker import AUDIT, COMPARE, HASH, PRIMARY, RECOMPUTE, ErrorKind, Failure
from forerun.outputs import FileSet, Output
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.commit.planner import CommitPlanner
from forerun.partition.failures.attribution import MAX_REASON_LENGTH, FailureAttribution
from forerun.partition.failures.held_errors import HeldError, HeldErrors
from forerun.partition.failures.recovery import Recovery
from forerun.partition.failures.retries import (
    ATTEMPT_LIMITS,
    MAX_COMMAND_MISMATCHES,
    MAX_SYNTHETIC_MISMATCHES,
    Observation,
    Site,
)
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions
from forerun.partition.launch.policy import ReadyQueue
from forerun.partition.state.attempts import AWAITS_AUDIT, AWAITS_BOTH, CLOSED, Attempt, AttemptTable, EndedExecution
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.specs import SpecTable
from forerun.partition.state.steps import StepTable
from forerun.partition.tools.sources import describe_differing_sources
from forerun.sink.records import CommandRecord, TaskFailure

# The errors that a corrupt input can cause.
_INPUT_DEPENDENT = (ErrorKind.TASK_FAILED, ErrorKind.OUT_OF_MEMORY, ErrorKind.OUT_OF_SPACE, ErrorKind.WORKER_FAULT)
MIN_SPACE_WAIT_S = 7.0  # Every scheduler hears of a worker's shortage within this time.
MAX_SPACE_WAIT_S = 300.0
SPACE_RETRY_DELAY_S = 2.0
MISMATCH_MESSAGE = "The task did not agree with its audit."


class _Comparison(NamedTuple):
    """The pending diagnosis of a task that never agrees with its audit."""

    failure: TaskFailure
    outputs: list[FileSet]


class FailureHandler:
    """Applies the rules of retries.py. It owns the comparisons in progress and the retries that wait out a delay."""

    def __init__(
        self,
        specs: SpecTable,
        steps: StepTable,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        queue: ReadyQueue,
        commits: CommitPipeline,
        rollbacks: Rollbacks,
        recovery: Recovery,
        planner: CommitPlanner,
        attribution: FailureAttribution,
        instructions: Instructions,
    ) -> None:
        self.held = HeldErrors(steps, tasks, attempts)
        self._specs = specs
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._queue = queue
        self._commits = commits
        self._rollbacks = rollbacks
        self._recovery = recovery
        self._planner = planner
        self._attribution = attribution
        self._instructions = instructions
        self._comparisons: dict[int, _Comparison] = {}  # By vertex.
        self._deferred: list[tuple[float, int, Attempt, int]] = []  # Heap of (due time, sequence, attempt, role).
        self._sequence = count()
        self._failed_hashes: list[Attempt] = []

    # Failed audits

    def handle_mismatch(self, attempt: Attempt, primary_output: Output | None) -> None:
        """Roll back an attempt whose executions disagree, and retry or diagnose it."""
        vertex, worker, auditor = attempt.vertex, attempt.worker, attempt.auditor
        assert worker and auditor
        observations = [
            _build_observation(worker, attempt.input_digest, attempt.digest, primary_output, attempt.source_digests),
            _build_observation(
                auditor, attempt.input_digest, attempt.audit_digest, attempt.audit_files, attempt.audit_source_digests
            ),
        ]
        history = self._attempts.get_history(vertex)
        history.add_note(attempt.id, [worker, auditor], "failed its audit")
        history.record_mismatch(observations, not self._tasks.unverified_counts[vertex])
        if is_one_domain_wrong := history.is_explained_by_one_domain():
            self._instructions.record_mismatch(worker, auditor, self._steps.get_verdicts(attempt))
        self._recheck_inputs(vertex, [worker, auditor])
        if attempt.phase == CLOSED:
            return
        if history.mismatch_count >= self._get_mismatch_limit(vertex):
            if not is_one_domain_wrong:
                return self._diagnose_mismatches(attempt, primary_output)
            history.record_stall(
                f"{worker.worker} and {auditor.worker} keep disagreeing, and no third failure domain can decide"
            )
        failure = _build_failure(attempt, worker.worker, MISMATCH_MESSAGE, attempt.command)
        self._rollbacks.supersede_attempt(attempt)
        if self._tasks.flags[vertex] & COMMAND_FLAG and not self._tasks.unverified_counts[vertex]:
            self._attribution.add_mismatch(vertex, failure)

    def decide_deferred_audits(self, produced: list[Attempt]) -> None:
        """Fail each task whose unaudited output shows that no one domain explains its failed audit. Audit the rest."""
        for attempt in produced:
            if not attempt.requirements.defers_audit or attempt.phase != AWAITS_AUDIT:
                continue
            assert attempt.worker
            vertex, output = attempt.vertex, self._outputs.get_output(attempt.vertex)
            observation = _build_observation(
                attempt.worker, attempt.input_digest, attempt.digest, output, attempt.source_digests
            )
            is_explained = self._attempts.histories[vertex].is_explained_by_one_domain(unaudited=observation)
            hint = self._attribution.describe_disagreeing_step(vertex)
            if is_explained or not hint or self._is_speculative(attempt):
                self._request_deferred_audit(attempt)
            else:
                message = f"{MISMATCH_MESSAGE}\n{hint}"
                self._fail_task(attempt, _build_failure(attempt, attempt.worker.worker, message, attempt.command))

    def _request_deferred_audit(self, attempt: Attempt) -> None:
        self._attempts.histories[attempt.vertex].set_audit_deferral(False)
        self._attempts.update_requirements(attempt)
        self._instructions.request_executions([attempt], AUDIT)

    def _diagnose_mismatches(self, attempt: Attempt, primary_output: Output | None) -> None:
        assert attempt.worker and attempt.auditor
        history = self._attempts.histories[attempt.vertex]
        message = (
            f"The task never agreed with its audit in {history.mismatch_count} "
            f"attempts on verified inputs; the last ran on {attempt.worker.worker} and {attempt.auditor.worker}."
        )
        if cause := describe_differing_sources(self._specs, attempt):
            message += f"\n{cause}"
        failure = _build_failure(attempt, attempt.worker.worker, message, attempt.command)
        if cause or not isinstance(primary_output, FileSet) or attempt.audit_files is None:
            self._stop_task(attempt)
            return self._attribution.add_failure(attempt.vertex, failure)
        self._comparisons[attempt.vertex] = _Comparison(failure, [primary_output, attempt.audit_files])
        self._instructions.request_executions([self._attempts.open_auxiliary(attempt.vertex, COMPARE)], COMPARE)
        self._stop_task(attempt)

    def get_compared_outputs(self, vertex: int) -> list[FileSet]:
        return self._comparisons[vertex].outputs

    def _end_comparison(self, vertex: int, description: str) -> None:
        attempt, failure = self._attempts.close_auxiliary(vertex), self._comparisons.pop(vertex).failure
        self._instructions.withdraw_executions([attempt], None)
        self._outputs.discard_outputs([vertex])
        self._attribution.add_failure(vertex, replace(failure, message=f"{failure.message}\n{description}"))

    def handle_wrong_recomputation(self, attempt: Attempt, site: Site, digest: bytes) -> None:
        if (vertex := attempt.vertex) in self._attempts.verified:
            return self._planner.revoke_attempt(vertex)
        history = self._attempts.get_history(vertex)
        history.add_note(attempt.id, [site], "was recomputed with another digest")
        history.record_mismatch([_build_observation(site, b"", digest)], inputs_verified=True)
        self._recheck_inputs(vertex, [site])
        if history.mismatch_count >= self._get_mismatch_limit(vertex):
            if not history.is_explained_by_one_domain(_build_observation(site, b"", self._outputs.get_digest(vertex))):
                return self._abandon_recomputation(vertex, "its digest differs from the committed digest")
            history.record_stall(f"{site.worker} does not reproduce its committed output, and no other domain can try")
        self._reissue_execution(attempt, RECOMPUTE)

    def check_reproducibility(self, verified: Attempt) -> None:
        """Count toward a command's step whether an execution of each of its failed audits had the verified output."""
        assert verified.worker
        if self._tasks.flags[vertex := verified.vertex] & COMMAND_FLAG and not verified.reused_from:
            output = self._outputs.get_output(vertex)
            observation = _build_observation(
                verified.worker, verified.input_digest, verified.digest, output, verified.source_digests
            )
            history = self._attempts.histories[vertex]
            if history.take_unjudged_mismatches(observation):
                self._steps.record_failed_audits(
                    self._steps.get_step(vertex), not history.has_audit_without(observation)
                )

    def assign_blame(self, verified: Attempt) -> None:
        """Now that the task's output is known, blame the domain that failed or computed others, unless several did."""
        history = self._attempts.pop_history(verified.vertex)
        assert history and verified.worker and verified.auditor
        if verified.reused_from:
            return  # The task's executions read other inputs.
        step, domains = self._steps.get_step(verified.vertex), {site.domain for site in history.blamable_sites}
        for site, role in history.blamable_sites.items() if len(domains) == 1 else ():
            if site not in (verified.worker, verified.auditor):
                self._instructions.record_blame(site, verified.auditor if role == PRIMARY else verified.worker, None)
        signature = _compute_signature(
            verified.digest, self._outputs.get_output(verified.vertex), verified.source_digests
        )
        observation = Observation(verified.worker, verified.input_digest, verified.digest, signature)
        if history.is_explained_by_one_domain(observation):
            for index, each in enumerate(history.observations):
                if each.input_digest == verified.input_digest and each.signature != signature:
                    self._instructions.record_blame(
                        each.site, history.observations[index ^ 1].site, step.first_attempts
                    )

    def _recheck_inputs(self, vertex: int, sites: list[Site]) -> None:
        blob_inputs = self._outputs.list_blob_inputs(vertex)
        if blob_inputs or self._tasks.flags[vertex] & COMMAND_FLAG:
            self._instructions.recheck_inputs(sites, [(blob.task, blob.digest) for blob in blob_inputs])

    def _get_mismatch_limit(self, vertex: int) -> int:
        return MAX_COMMAND_MISMATCHES if self._tasks.flags[vertex] & COMMAND_FLAG else MAX_SYNTHETIC_MISMATCHES

    # Errors

    def handle_error(self, attempt: Attempt, role: int, site: Site, failure: Failure) -> None:
        """Respond to the error of a current execution."""
        if attempt.requirements.defers_audit and role == PRIMARY:
            self._request_deferred_audit(attempt)
        error = HeldError(attempt, role, site, failure, self._is_speculative(attempt))
        if (failure.kind is ErrorKind.TASK_FAILED and attempt.role == PRIMARY) or self.held.follows_data_error(error):
            self.held.add_error(error)
            if self.held.awaits_confirmation(error):
                return
        else:
            self._apply_error(*error)
        self.apply_held_errors([attempt])

    def _is_speculative(self, attempt: Attempt) -> bool:
        return attempt.role == PRIMARY and self._tasks.unverified_counts[attempt.vertex] > 0

    def apply_held_errors(self, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            for error in (errors := self.held.take_due_errors(attempt)):  # The first may end the attempt.
                history = self._attempts.get_history(attempt.vertex)
                history.record_exit_status(attempt.id, error.site, error.failure, error.was_speculative)
            for error in errors:
                if attempt.awaits_result(error.role):
                    self._apply_error(*error)

    def _apply_error(self, attempt: Attempt, role: int, site: Site, failure: Failure, was_speculative: bool) -> None:
        vertex, kind = attempt.vertex, failure.kind
        if role == COMPARE:
            return self._end_comparison(vertex, failure.message)
        if kind in ATTEMPT_LIMITS:
            self._queue.buckets.prioritize_retry(vertex)
            self._rollbacks.record_successes([attempt])
        is_speculative = self._is_speculative(attempt)
        if is_speculative and kind in _INPUT_DEPENDENT and attempt.phase == AWAITS_BOTH:
            return self.stop_speculation(attempt, site, "failed on unverified inputs")
        had_sources = self._recovery.record_failed_fetches(vertex, site, failure)
        if had_sources and not failure.unreachable_sources:
            return self._instructions.request_executions([attempt], role)

        history = self._attempts.get_history(vertex)
        is_repeated = history.record_error(attempt.id, role, site, failure, was_speculative)
        confirmed_kind = history.find_confirmed_error()
        if is_speculative and confirmed_kind is not None:
            return self.stop_speculation(attempt, site, "failed on unverified inputs")
        history.add_note(attempt.id, [site], "ran out of memory" if kind is ErrorKind.OUT_OF_MEMORY else "failed")
        if confirmed_kind is not None:
            return self._end_failed_attempt(attempt, role, site, confirmed_kind, failure)
        if is_repeated and kind is ErrorKind.TASK_FAILED and not is_speculative:
            task_failure = _build_failure(attempt, site.worker, failure.message, failure.command)
            if self._attribution.swap_trees(attempt, role, site, task_failure):
                return
        if is_repeated:
            # The message of an error on unverified inputs may quote unverified bytes.
            is_quotable = not is_speculative or kind in (ErrorKind.INPUT_UNAVAILABLE, ErrorKind.SOURCE_UNAVAILABLE)
            cause = failure.message.partition("\n")[0][:MAX_REASON_LENGTH] if is_quotable else "on unverified inputs"
            history.record_stall(f"it keeps failing on {site.worker} ({cause}), and needs another failure domain")
        self._reissue_execution(attempt, role)

    def _end_failed_attempt(self, attempt: Attempt, role: int, site: Site, kind: ErrorKind, error: Failure) -> None:
        history = self._attempts.histories[attempt.vertex]
        has_result = bool(attempt.worker or attempt.auditor)
        may_retry = history.count_failed_attempt(kind, has_result)
        failure = _build_failure(attempt, site.worker, error.message, error.command)
        if may_retry and (role > AUDIT or (has_result and kind in (ErrorKind.TERMINATED, ErrorKind.TASK_FAILED))):
            self._reissue_execution(attempt, role)  # The other execution's result is still audited.
        elif kind is ErrorKind.TASK_FAILED and attempt.role == PRIMARY:
            self._rollbacks.supersede_attempt(attempt)
            self._attribution.add_failure(attempt.vertex, failure)
        elif may_retry:
            self._rollbacks.supersede_attempt(attempt)
        elif attempt.role != PRIMARY:
            self.fail_attempt(attempt, error.message)
        else:
            self._fail_task(attempt, failure)

    def stop_speculation(self, attempt: Attempt, site: Site, description: str) -> None:
        """Roll back a speculative attempt. Its task runs again when its inputs are verified."""
        self._attempts.get_history(attempt.vertex).add_note(attempt.id, [site], description)
        self._queue.require_verified_inputs(attempt.vertex)
        self._rollbacks.supersede_attempt(attempt)

    # Retries

    def _reissue_execution(self, attempt: Attempt, role: int) -> None:
        self._attempts.update_requirements(attempt)
        if not self.defer_if_stalled(attempt, role):
            self._instructions.request_executions([attempt], role)

    def defer_if_stalled(self, attempt: Attempt, role: int) -> bool:
        """If retrying the task at once has not helped, request its execution after a delay, and return True."""
        history = self._attempts.histories.get(attempt.vertex)
        if history is None or not history.stall_count:
            return False
        due_at = self._instructions.get_time() + history.retry_delay_s
        heappush(self._deferred, (due_at, next(self._sequence), attempt, role))
        return True

    def await_space(self, execution: EndedExecution, failure: Failure, is_freeing_space: bool) -> bool:
        """If its worker's outputs may yet leave, repeat an execution that did not fit, uncounted, and return True."""
        attempt, now = execution.attempt, self._instructions.get_time()
        if failure.kind is not ErrorKind.OUT_OF_SPACE or attempt.phase == CLOSED or self._is_speculative(attempt):
            return False
        first_error_at = self._attempts.get_history(attempt.vertex).record_space_error(now)
        timeout_s = MAX_SPACE_WAIT_S if is_freeing_space else MIN_SPACE_WAIT_S
        if is_repeated := now < first_error_at + timeout_s:
            heappush(self._deferred, (now + SPACE_RETRY_DELAY_S, next(self._sequence), attempt, execution.role))
        return is_repeated

    def await_store_space(self, execution: EndedExecution, site: Site, failure: Failure) -> bool:
        """Like await_space, without a timeout: site's outputs can leave only once the stores have space."""
        attempt, is_space_error = execution.attempt, failure.kind in (ErrorKind.OUT_OF_SPACE, ErrorKind.WORKER_FAULT)
        if not is_space_error or attempt.phase == CLOSED or self._is_speculative(attempt):
            return False
        self._attempts.get_history(attempt.vertex).record_full_stores(attempt.id, site)
        self._reissue_execution(attempt, execution.role)
        return True

    def request_due_retries(self, now: float) -> None:
        self.apply_held_errors(self.held.take_verified_attempts())
        while self._deferred and self._deferred[0][0] <= now:
            _, _, attempt, role = heappop(self._deferred)
            self._instructions.request_executions([attempt], role)

    def describe_stalls(self) -> Iterator[str]:
        yield from self._attribution.describe_undecided()
        for vertex, history in self._attempts.histories.items():
            if history.stall_count and (vertex in self._attempts.live or vertex in self._attempts.auxiliary):
                yield f"Task {self._specs.read_task_id(vertex)!r} is retried slowly: {history.stall_reason}."

    # Final failures

    def fail_attempt(self, attempt: Attempt, message: str) -> None:
        """Give up an attempt that cannot be executed. Its task is not at fault, so it is not omitted."""
        if attempt.role == COMPARE:
            self._end_comparison(attempt.vertex, message)
        elif attempt.role == RECOMPUTE:
            self._abandon_recomputation(attempt.vertex, message)
        elif attempt.role == HASH:
            self._instructions.withdraw_executions([self._attempts.close_auxiliary(attempt.vertex)], None)
            self._commits.fail_task(TaskFailure(attempt.id & TASK_MASK, 0, "", message))
            self._failed_hashes.append(attempt)
        else:
            self._fail_task(attempt, _build_failure(attempt, "", message, None))

    def take_failed_hashes(self) -> list[Attempt]:
        """Return the attempts with the role HASH that have failed their tasks since the previous call."""
        attempts, self._failed_hashes = self._failed_hashes, []
        return attempts

    def _abandon_recomputation(self, vertex: int, cause: str) -> None:
        """A revocable task runs again instead, and fails as any other would."""
        if vertex in self._attempts.verified:
            return self._planner.revoke_attempt(vertex)
        task_id = self._specs.read_task_id(vertex)
        message = f"The committed output of {task_id!r} was lost and cannot be recomputed"
        if self._recovery.absent.has_absent_store():
            message += ", but an absent store may have it for `retry`"
        self.fail_consumers(vertex, f"{message} (a new submission with --reuse runs it afresh): {cause}")

    def fail_consumers(self, lost_vertex: int, message: str) -> None:
        for attempt in self._recovery.abandon_output(lost_vertex, message):
            if attempt.phase != CLOSED and attempt.role == RECOMPUTE:
                self._abandon_recomputation(attempt.vertex, message)
            elif attempt.phase != CLOSED:
                self._fail_task(attempt, _build_failure(attempt, "", message, None))

    def _fail_task(self, attempt: Attempt, failure: TaskFailure) -> None:
        self._rollbacks.supersede_attempt(attempt)
        self._commits.fail_task(failure)

    def _stop_task(self, attempt: Attempt) -> None:
        self._rollbacks.supersede_attempt(attempt)
        self._tasks.mark_failed(attempt.vertex)


def _build_failure(attempt: Attempt, worker: str, message: str, command: CommandRecord | None) -> TaskFailure:
    return TaskFailure(attempt.id & TASK_MASK, attempt.id >> TASK_BITS, worker, message, command=command)


def _build_observation(
    site: Site, input_digest: bytes, digest: bytes, output: Output | None = None, sources: tuple[bytes, ...] = ()
) -> Observation:
    return Observation(site, input_digest, digest, _compute_signature(digest, output, sources))


def _compute_signature(digest: bytes, output: Output | None, sources: tuple[bytes, ...]) -> bytes:
    return sha256(digest + msgpack.encode((output.files, sources))).digest() if isinstance(output, FileSet) else digest
