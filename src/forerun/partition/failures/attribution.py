"""Decides, from the rest of its step, whether a failed task runs again, fails or is omitted (journal/omissions.md).

An exit status does not tell a truncated input from a missing library. So a failure is the task's own only if it occurs
in two *qualified* domains: those that have verified another task of the step. A task is *undecided*, and suspended,
while the other tasks of its step can still qualify domains. The only task of a step has no such evidence, so it tries
other domains before it is omitted.
"""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import astuple, replace

from forerun.costs.estimates import CostEstimates
from forerun.lineage.tasks import FAILED, TaskTable
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.failures.retries import CapableWorker, TaskHistory
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import AttemptTable
from forerun.partition.state.specs import SpecTable
from forerun.partition.state.steps import Step, StepTable
from forerun.sink.records import TaskFailure

MAX_REASON_LENGTH = 300

_WorkerLists = tuple[list[CapableWorker], list[CapableWorker]]


class FailureAttribution:
    def __init__(
        self,
        specs: SpecTable,
        steps: StepTable,
        tasks: TaskTable,
        attempts: AttemptTable,
        costs: CostEstimates,
        commits: CommitPipeline,
        instructions: Instructions,
        may_omit_inputs: bool,
    ) -> None:
        self.undecided: defaultdict[Step, dict[int, TaskFailure]] = defaultdict(dict)  # Latest failures, by vertex.
        self._specs = specs
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts
        self._costs = costs
        self._commits = commits
        self._instructions = instructions
        self._may_omit_inputs = may_omit_inputs
        # Until a task of a step is verified, only the first and the last of its tasks to fail are retried.
        self._first_failed_vertices: dict[Step, int] = {}
        self._last_failed_vertices: dict[Step, int] = {}
        self._capable_workers: dict[tuple[object, ...], _WorkerLists] = {}  # By requirements, within one call.

    def add_failure(self, vertex: int, failure: TaskFailure) -> None:
        """Take a task whose attempt has failed in two domains and is superseded. A FAILED one does not run again."""
        self._capable_workers.clear()
        if not self._decide_task(vertex, failure, is_step_exhausted=False):
            self.undecided[self._steps.get_step(vertex)][vertex] = failure
            self._tasks.suspend_task(vertex)

    def review_step(self, step: Step, is_exhausted: bool) -> None:
        """is_exhausted says that, in the whole job, no task of step can run but the undecided ones."""
        self._capable_workers.clear()
        failures = self.undecided[step]
        vertices = list(failures) if is_exhausted or step.verified_domains else []
        if is_exhausted and not step.verified_domains and step not in self._last_failed_vertices:
            candidates = [vertex for vertex in vertices if self._attempts.histories[vertex].has_retries]
            self._last_failed_vertices[step], is_exhausted = (candidates or vertices)[-1], not candidates
        for vertex in vertices:
            if self._decide_task(vertex, failures[vertex], is_exhausted):
                del failures[vertex]
                self._tasks.resume_task(vertex)
        if not failures:
            del self.undecided[step]

    def describe_undecided(self) -> Iterator[str]:
        for step, failures in self.undecided.items():
            vertex, failure = next(iter(failures.items()))
            lines = failure.message.splitlines()
            cause = ": ".join(dict.fromkeys(lines[:1] + lines[-1:]))[:MAX_REASON_LENGTH]
            yield (
                f"Task {self._specs.read_task_id(vertex)!r} has failed ({cause}). It waits, with the other failed "
                f"tasks of step {step.name!r}, for failure domains in which that step succeeds."
            )

    def _decide_task(self, vertex: int, failure: TaskFailure, is_step_exhausted: bool) -> bool:
        """Fail the task or let it run again, or else return False."""
        history, step = self._attempts.histories[vertex], self._steps.get_step(vertex)
        qualified, can_run = step.verified_domains, self._tasks.states[vertex] != FAILED
        failed_domains = history.failed_domains - history.early_domains  # Those may have been repaired since.
        if can_run and history.has_retries:
            retried = self._first_failed_vertices.setdefault(step, vertex), self._last_failed_vertices.get(step)
            if qualified or history.has_succeeded or vertex in retried:
                return True
        elif history.has_succeeded:
            return self._fail_task(vertex, _add_hint(failure, history, "it succeeded elsewhere"))
        elif step.job_task_count == 1:
            is_omissible = len(history.conclusive_domains) > 1
            if is_omissible and self._may_omit_inputs and can_run and history.has_extra_attempts:
                workers, _ = self._list_capable_workers(vertex, qualified)
                if any(each.is_usable and each.site.domain not in history.failed_domains for each in workers):
                    return True
            return self._fail_task(vertex, replace(failure, is_omissible=is_omissible))
        elif len(failed_domains & qualified) > 1:
            conclusive_count = len(history.conclusive_domains & failed_domains & qualified)
            is_omissible = conclusive_count > 1 and (can_run or step.is_reproducible)
            return self._fail_task(vertex, replace(failure, is_omissible=is_omissible))
        elif can_run and qualified and history.has_extra_attempts:
            workers, qualified_workers = self._list_capable_workers(vertex, qualified)
            targets = [each for each in qualified_workers if each.site.domain not in failed_domains]
            if any(each.is_usable for each in targets):
                history.avoid_sites([each.site for each in workers if each.site.domain not in qualified])
                return True
            if targets and min(each.absence_s for each in targets) <= self._estimate_attempt_s(vertex):
                return False
        if is_step_exhausted and history.conclusive_domains:
            reason = f"fewer than two of them have verified another task of step {step.name!r}"
            failure = _add_hint(failure, history, reason)
        return is_step_exhausted and self._fail_task(vertex, failure)

    def _list_capable_workers(self, vertex: int, qualified: set[str]) -> _WorkerLists:
        """Return the workers that are large enough for the task, and those of them in qualified domains."""
        requirements = self._attempts.build_requirements(vertex)
        if (key := astuple(requirements)) not in self._capable_workers:
            workers = self._instructions.list_capable_workers(requirements)
            self._capable_workers[key] = workers, [each for each in workers if each.site.domain in qualified]
        return self._capable_workers[key]

    def _estimate_attempt_s(self, vertex: int) -> float:
        return (self._costs.estimate_duration_s(vertex) or 0) + (self._costs.estimate_verdict_latency_s(vertex) or 0)

    def _fail_task(self, vertex: int, failure: TaskFailure) -> bool:
        self._tasks.mark_failed([vertex])
        self._commits.add_failure(failure)
        return True


def _add_hint(failure: TaskFailure, history: TaskHistory, reason: str) -> TaskFailure:
    first_line, newline, details = failure.message.partition("\n")
    hint = f"hint: it failed on {', '.join(sorted(history.failed_domains))}, and {reason}"
    return replace(failure, message=f"{first_line}\n{hint}{newline}{details}")
