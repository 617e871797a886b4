"""Errors that wait, like results, for the attempt's other execution and for its inputs' audits."""

from typing import NamedTuple

from forerun.lineage.tasks import TaskTable
from forerun.messages.worker import Failure
from forerun.partition.failures.retries import ATTEMPT_LIMITS, Site
from forerun.partition.state.attempts import AWAITS_BOTH, CLOSED, Attempt, AttemptTable
from forerun.partition.state.steps import StepTable


class HeldError(NamedTuple):
    attempt: Attempt
    role: int
    site: Site
    failure: Failure
    was_speculative: bool  # It arrived before the inputs were verified, and so uses no retry.


class HeldErrors:
    """A held error has no effect: its attempt stays live, and its execution is not repeated."""

    def __init__(self, steps: StepTable, tasks: TaskTable, attempts: AttemptTable) -> None:
        self.errors: dict[Attempt, list[HeldError]] = {}
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts

    def add_error(self, error: HeldError) -> None:
        errors = self.errors.setdefault(error.attempt, [])
        errors.append(error)
        self._attempts.set_held_error_sites(error.attempt, {each.role: each.site for each in errors})

    def awaits_confirmation(self, error: HeldError) -> bool:
        """Return whether a data error would end its attempt while the other execution may still report a second one."""
        attempt, history = error.attempt, self._attempts.histories.get(error.attempt.vertex)
        return (
            not error.failure.is_inconclusive
            and attempt.phase == AWAITS_BOTH
            and all(each.role == error.role for each in self.errors[attempt])
            and bool(history and history.has_only_inconclusive_errors(attempt.id))
        )

    def follows_data_error(self, error: HeldError) -> bool:
        """Like awaits_confirmation, for another error of the execution that repeats one with a data error."""
        attempt, history = error.attempt, self._attempts.histories.get(error.attempt.vertex)
        return (
            error.failure.kind in ATTEMPT_LIMITS
            and attempt.phase == AWAITS_BOTH
            and bool(history and history.has_data_error_only_in_role(attempt.id, error.role))
        )

    def take_due_errors(self, attempt: Attempt) -> list[HeldError]:
        if attempt not in self.errors or not self._is_due(attempt):
            return []
        self._attempts.set_held_error_sites(attempt, None)
        return self.errors.pop(attempt)

    def take_verified_attempts(self) -> list[Attempt]:
        """Return the attempts whose errors waited for inputs that are now verified."""
        return list(filter(None, map(self._attempts.live.get, self._tasks.take_watched_with_verified_inputs())))

    def discard_superseded(self) -> None:
        self.errors = {attempt: errors for attempt, errors in self.errors.items() if attempt.phase != CLOSED}

    def _is_due(self, attempt: Attempt) -> bool:
        if attempt.phase != AWAITS_BOTH:
            return True
        if self._tasks.unverified_counts[attempt.vertex]:
            self._tasks.watch_inputs(attempt.vertex)
            return False
        history, step = self._attempts.histories.get(attempt.vertex), self._steps.get_step(attempt.vertex)
        roles = [*(history.get_error_roles(attempt.id) if history else ()), *(e.role for e in self.errors[attempt])]
        if len(roles) > 1:
            # A success usually takes longer than an error, so errors in one role must not cancel the other.
            return len(set(roles)) > 1
        return step.has_verified_task or step.own_task_count == 1
