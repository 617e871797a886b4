"""Decides whether a failed task runs again, fails or is omitted (docs/failed-inputs.md).

No observation tells bad data from a machine's limit that only one sample reaches, so only a *data error*, which the
task declares with exit status 65, is omissible. After any other error, a task is *undecided*, and suspended, until a
task of its step is verified or none can run. That bounds the cost of a typo. So is a command that fails its audit on
verified inputs, unless it is one of the first two of its step. That bounds the cost of a timestamp.
"""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import astuple, replace

from forerun.costs.estimates import CostEstimates
from forerun.lineage.tasks import BLOCKED, FAILED, TaskTable
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.failures.retries import MAX_COMMAND_MISMATCHES, CapableWorker, Site, TaskHistory
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.specs import SpecTable
from forerun.partition.state.steps import Step, StepTable
from forerun.partition.tools.checks import ToolChecks
from forerun.partition.tools.pins import RETRY_REMEDY
from forerun.sink.records import TaskFailure
from forerun.tools.names import describe_tree

MAX_REASON_LENGTH = 300


class FailureAttribution:
    def __init__(
        self,
        specs: SpecTable,
        steps: StepTable,
        tasks: TaskTable,
        attempts: AttemptTable,
        costs: CostEstimates,
        rollbacks: Rollbacks,
        commits: CommitPipeline,
        tools: ToolChecks,
        instructions: Instructions,
        may_omit_inputs: bool,
        is_append: bool,
    ) -> None:
        self.undecided: defaultdict[Step, dict[int, TaskFailure]] = defaultdict(dict)  # Latest failures, by vertex.
        self._specs = specs
        self._steps = steps
        self._tasks = tasks
        self._attempts = attempts
        self._costs = costs
        self._rollbacks = rollbacks
        self._commits = commits
        self._tools = tools
        self._instructions = instructions
        self._may_omit_inputs = may_omit_inputs
        self._is_append = is_append  # The first two tasks of a step to disagree may then be in earlier submissions.
        # Until a task of a step is verified, only the first and the last of its tasks to fail are retried.
        self._first_failed_vertices: dict[Step, int] = {}
        self._last_failed_vertices: dict[Step, int] = {}
        self._early_vertices: set[int] = set()  # Undecided since before the first verified task of their step.
        self._unpinned_vertices: set[int] = set()  # Omissible once the large files of their errors are pinned.
        self._capable_workers: dict[tuple[object, ...], list[CapableWorker]] = {}  # By requirements, within one call.
        self._disagreeing_vertices: defaultdict[Step, set[int]] = defaultdict(set)  # Undecided after a failed audit.
        self._probe_vertices: defaultdict[Step, set[int]] = defaultdict(set)  # The two that are retried at once.
        self._never_agreed_ids: defaultdict[Step, list[str]] = defaultdict(list)

    def add_mismatch(self, vertex: int, failure: TaskFailure) -> None:
        """Take a command whose attempt has failed its audit on verified inputs and is superseded."""
        step = self._steps.get_step(vertex)
        if len(probes := self._probe_vertices[step]) < 2 and not self._is_append:
            probes.add(vertex)
        if not (step.has_verified_task or vertex in probes):
            self._disagreeing_vertices[step].add(vertex)
            self.undecided[step][vertex] = failure
            self._tasks.suspend_task(vertex)

    def get_disagreements(self, step: Step) -> tuple[int, tuple[str, ...]]:
        """Return the last fields of StepEvidence."""
        states, vertices = self._tasks.states, self._probe_vertices[step] | self._disagreeing_vertices[step]
        return sum(states[each] not in (FAILED, BLOCKED) for each in vertices), tuple(self._never_agreed_ids[step][:2])

    def record_disagreements(self, step: Step, earlier_count: int, never_agreed_ids: list[str]) -> None:
        """earlier_count is the disagreeing_count of earlier partitions. Retry own tasks until the job retries two."""
        known_ids = self._never_agreed_ids[step] = list(dict.fromkeys(self._never_agreed_ids[step] + never_agreed_ids))
        probes, waiting = self._probe_vertices[step], self._disagreeing_vertices[step]
        busy_count = earlier_count + self.get_disagreements(step)[0] - len(waiting)
        for vertex in sorted(waiting)[: max(2 - len(known_ids) - busy_count, 0)] if self._is_append else ():
            probes.add(vertex)
            waiting.remove(vertex)
            del self.undecided[step][vertex]
            self._tasks.resume_task(vertex)

    def swap_trees(self, attempt: Attempt, role: int, site: Site, failure: TaskFailure) -> bool:
        """Take a repeated error that no third domain can confirm. Return whether that has ended its attempt.

        If the other role has succeeded on another tree, the cause may be the tree or the host, so they change places.
        """
        vertex, partner = attempt.vertex, attempt.worker or attempt.auditor
        if not (partner and any(pin.has_two_versions for pin in self._tools.get_task_pins(vertex).values())):
            return False
        history = self._attempts.histories[vertex]
        if not (domain_count := history.add_repeated_error(role, site)):
            return False
        history.swap_roles(attempt.worker or site)
        self._rollbacks.supersede_attempt(attempt)
        return domain_count < 2 or self._fail_disputed_task(vertex, failure, history)

    def describe_disagreeing_step(self, vertex: int) -> str | None:
        """Return None unless two tasks of the task's step have never agreed with their audits, and none has."""
        step = self._steps.get_step(vertex)
        if step.has_verified_task or len(task_ids := self._never_agreed_ids[step]) < 2:
            return None
        return f"Two other tasks of step {step.name!r} never agreed; see {task_ids[0]!r} for what differs."

    def list_disagreeing_steps(self) -> list[str]:
        return [step.name for step, vertices in self._disagreeing_vertices.items() if vertices]

    def add_failure(self, vertex: int, failure: TaskFailure) -> None:
        """Take a task whose attempt has failed in two domains and is superseded. A FAILED one does not run again."""
        self._capable_workers.clear()
        if not self._decide_task(vertex, failure, is_step_exhausted=False):
            step = self._steps.get_step(vertex)
            self.undecided[step][vertex] = failure
            if not step.has_verified_task:
                self._early_vertices.add(vertex)
            self._tasks.suspend_task(vertex)

    def review_step(self, step: Step, is_exhausted: bool) -> None:
        """is_exhausted says that, in the whole job, no task of step can run but the undecided ones."""
        self._capable_workers.clear()
        failures = self.undecided[step]
        for vertex in [each for each in failures if self._tasks.states[each] in (FAILED, BLOCKED)]:
            del failures[vertex]  # The failure of an input has decided it.
            self._disagreeing_vertices[step].discard(vertex)
        vertices = (
            list(failures)
            if is_exhausted or step.has_verified_task
            else sorted(failures.keys() & self._unpinned_vertices)
        )
        if vertices and is_exhausted and not step.has_verified_task and step not in self._last_failed_vertices:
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
                f"tasks of step {step.name!r}, until a task of that step succeeds or none can run."
            )

    def _decide_task(self, vertex: int, failure: TaskFailure, is_step_exhausted: bool) -> bool:
        """Fail the task or let it run again, or else return False."""
        history, step = self._attempts.histories[vertex], self._steps.get_step(vertex)
        self._unpinned_vertices.discard(vertex)
        if vertex in self._disagreeing_vertices[step]:
            return (is_step_exhausted or step.has_verified_task) and self._decide_disagreement(vertex, failure, step)
        if self._tasks.states[vertex] == FAILED:
            if history.mismatch_count >= MAX_COMMAND_MISMATCHES:
                self._never_agreed_ids[step].append(self._specs.read_task_id(vertex))
                failure = self._add_tree_difference(vertex, failure) if history.depends_on_role else failure
            return self._fail_task(vertex, failure)
        if step.has_verified_task and history.has_extra_attempts and vertex in self._early_vertices:
            self._early_vertices.remove(vertex)
            return True  # Its errors precede the step's first success, so their cause may have been repaired.
        if history.has_retries:
            if step.has_verified_task or history.has_succeeded or history.has_data_error:
                return True
            if vertex in (self._first_failed_vertices.setdefault(step, vertex), self._last_failed_vertices.get(step)):
                return True
        elif history.has_succeeded or self._rollbacks.has_success(vertex):
            return self._fail_disputed_task(vertex, failure, history)
        elif history.has_only_data_errors and not self._tools.have_errors_on_both_trees(
            vertex, history.data_error_sites
        ):
            reason = "only one of the job's two versions of its tools has exited with status 65"
            return self._fail_task(vertex, self._add_tree_difference(vertex, _add_hint(failure, history, reason)))
        elif history.has_only_data_errors or step.job_task_count == 1 or step.has_verified_task:
            if self._may_omit_inputs or (step.has_verified_task and not history.has_only_data_errors):
                workers = self._list_untried_workers(vertex) if history.has_extra_attempts else []
                if any(each.is_usable for each in workers):
                    return True
                if workers and min(each.absence_s for each in workers) <= self._estimate_attempt_s(vertex):
                    return False
            if self._may_omit_inputs and history.has_only_data_errors:
                return self._omit_task(vertex, failure, history)
            return self._fail_task(vertex, replace(failure, is_omissible=history.has_only_data_errors))
        reason = f"no task of step {step.name!r} has been executed and verified in this job"
        return is_step_exhausted and self._fail_task(vertex, _add_hint(failure, history, reason))

    def _decide_disagreement(self, vertex: int, failure: TaskFailure, step: Step) -> bool:
        """One failed audit may be one machine's fault. A third execution is the cheapest way to exclude that."""
        self._disagreeing_vertices[step].remove(vertex)
        history, hint = self._attempts.histories[vertex], self.describe_disagreeing_step(vertex)
        if hint and not history.is_explained_by_one_domain():
            return self._fail_task(vertex, replace(failure, message=f"{failure.message}\n{hint}"))
        history.set_audit_deferral(bool(hint))
        return True

    def _omit_task(self, vertex: int, failure: TaskFailure, history: TaskHistory) -> bool:
        """Like _decide_task. An omission enters a result, so it rests on the job's pinned tools as a result does."""
        match self._tools.pin_errors(history.data_error_sites):
            case "pinned":
                return self._fail_task(vertex, replace(failure, is_omissible=True))
            case "pending":
                self._unpinned_vertices.add(vertex)
                return False
            case "disputed":
                reason = "no two failure domains have the same version of a large mounted file"
                return history.has_extra_attempts or self._fail_task(vertex, _add_hint(failure, history, reason))
            case "void":
                history.discard_data_errors()
                return True

    def _list_untried_workers(self, vertex: int) -> list[CapableWorker]:
        """Return the workers that are large enough for the task, and on which it has not failed."""
        requirements = self._attempts.build_requirements(vertex)
        if (key := astuple(requirements)) not in self._capable_workers:
            self._capable_workers[key] = self._instructions.list_capable_workers(requirements)
        error_sites = self._attempts.histories[vertex].error_sites
        return [each for each in self._capable_workers[key] if each.site not in error_sites]

    def _estimate_attempt_s(self, vertex: int) -> float:
        return (self._costs.estimate_duration_s(vertex) or 0) + (self._costs.estimate_verdict_latency_s(vertex) or 0)

    def _fail_disputed_task(self, vertex: int, failure: TaskFailure, history: TaskHistory) -> bool:
        failure = _add_hint(failure, history, "it succeeded elsewhere")
        return self._fail_task(
            vertex, self._add_tree_difference(vertex, failure) if history.depends_on_role else failure
        )

    def _add_tree_difference(self, vertex: int, failure: TaskFailure) -> TaskFailure:
        for name, pin in self._tools.get_task_pins(vertex).items():
            if pin.has_two_versions:
                paths, other_count = pin.difference.paths, pin.difference.count - len(pin.difference.paths)
                hint = (
                    f"primaries see {describe_tree(name)} of {pin.donors[0]} and audits of {pin.donors[1]}. They "
                    f"differ in {', '.join(paths)}{f' and {other_count:,} more' if other_count else ''}. Make the "
                    f"hosts agree, and {RETRY_REMEDY}"
                )
                failure = _insert_hint(failure, hint)
        return failure

    def _fail_task(self, vertex: int, failure: TaskFailure) -> bool:
        self._commits.fail_task(failure)
        return True


def _add_hint(failure: TaskFailure, history: TaskHistory, reason: str) -> TaskFailure:
    domains = ", ".join(sorted({site.domain for site in history.error_sites}))
    return _insert_hint(failure, f"it failed on {domains}, and {reason}")


def _insert_hint(failure: TaskFailure, hint: str) -> TaskFailure:
    first_line, newline, details = failure.message.partition("\n")
    return replace(failure, message=f"{first_line}\nhint: {hint}{newline}{details}")
