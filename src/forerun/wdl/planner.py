"""Decides what to append to a workflow's job, given what has committed. It needs no cluster.

A value in a command has no edge. It is taken only from a committed result, which its job never replaces.
"""

import gc
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from shlex import quote
from typing import NamedTuple

from forerun.errors import InvalidInputError
from forerun.outputs import FileSet
from forerun.wdl.calls import CallOptions, TaskLine
from forerun.wdl.document import Invocation
from forerun.wdl.expansion import Expansion, History
from forerun.wdl.files import JobResults, RunFiles
from forerun.wdl.manifests import iterate_referenced_outputs
from forerun.wdl.paths import CallOutput
from forerun.wdl.publications import PUBLISHER_SUFFIX, has_all_outputs, iterate_publishers, list_selections
from forerun.wdl.values import iterate_outputs, list_undecided_operands

PLACEHOLDER_STEP = "unexpanded+calls"


class Append(NamedTuple):
    """The first submission of the job, or a later one."""

    lines: list[TaskLine]
    open_groups: Sequence[str] = ()
    complete_groups: Sequence[str] = ()
    is_last: bool = False  # The job is closed after it.


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """With 40,000 calls, the collector takes 30% of the time to traverse objects that stay in use."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class JobPlanner:
    """The constructor expands the workflow without any result. expansion is always the latest one."""

    def __init__(self, invocation: Invocation, options: CallOptions, files_directory: Path) -> None:
        self._invocation, self._options = invocation, options
        self.results, self.history = JobResults(), History()
        self._files = RunFiles(files_directory, invocation.host_paths, self.results)
        self.lines: dict[str, TaskLine] = {}  # Those that the job has, by id.
        self._open_groups, self._complete_groups = set[str](), set[str]()
        self._requested_outputs: set[CallOutput] = set()  # Those for which a publishing task was planned.
        self.add_results({})

    @pause_garbage_collection()
    def add_results(self, file_sets: Mapping[str, FileSet], is_idle: bool = False) -> None:
        """is_idle says that no other task of the job can commit."""
        if self.history.partial_use_keys and not self.results.failed_ids.isdisjoint(file_sets):
            raise InvalidInputError("a failed call was retried after a scatter had gone on without its item")
        self.results.file_sets.update(file_sets)
        if is_idle:
            self.results.failed_ids = self.lines.keys() - self.results.file_sets.keys()
        invocation = self._invocation
        self.expansion = Expansion(invocation.target, invocation.inputs, self._files, self._options, self.history)

    @pause_garbage_collection()
    def plan_append(self, is_idle: bool = False) -> Append:
        """Return what the job lacks of expansion. A group stays open while it may get a task, or an expression fail."""
        lines, unpublished_groups = self._list_added_lines()
        while is_idle and not lines and (key := self.expansion.evaluator.partial_uses.first_denied_key) is not None:
            self.history.partial_use_keys.add(key)
            self.add_results({})
            lines, unpublished_groups = self._list_added_lines()
        expansion, groups = self.expansion, _list_groups(self.expansion.lines)
        incomplete_groups = expansion.list_incomplete_groups() | (_list_groups(self.lines.values()) - groups)
        held_groups = groups
        if not (expansion.has_undecided_outputs or expansion.has_unnamed_failures):
            held_groups = groups & (expansion.unverified_groups | unpublished_groups)
        held_groups = (held_groups | incomplete_groups) - self._complete_groups
        is_last = not (expansion.open_nodes or expansion.unverified_groups or held_groups or unpublished_groups)
        if is_idle and not lines:
            if is_last or (expansion.is_complete and not (expansion.errors or self.results.failed_ids)):
                return Append([], is_last=True)
            return self._plan_failure(held_groups & (incomplete_groups | self._list_unfinished_groups()))
        # An export redacts only the names that the job has, so a skipped or filtered sample is a group without tasks.
        open_groups = held_groups | (expansion.list_sample_names() - groups - self._complete_groups)
        open_groups -= self._open_groups - _list_groups(lines)
        return Append(lines, sorted(open_groups), sorted((self._open_groups & groups) - held_groups), is_last)

    def record_append(self, append: Append) -> None:
        for line in append.lines:
            self.lines[line["id"]] = line
            if "keep" in line:
                self.history.kept_ids.add(line["id"])
            if line["publish"]:
                self.results.publisher_ids.setdefault(line["id"].partition(PUBLISHER_SUFFIX)[0], []).append(line["id"])
        self._complete_groups.update(append.complete_groups, _list_groups(append.lines).difference(append.open_groups))
        self._open_groups = self._open_groups.union(append.open_groups) - self._complete_groups

    def has_same_calls(self) -> bool:
        """Return whether expansion has each call of the job, which another process has appended."""
        tasks, ignored = self.history.tasks, {"after": None, "keep": None, "publish": None}
        return all(
            task_id in tasks and tasks[task_id].line | ignored == line | ignored
            for task_id, line in self.lines.items()
            if not line["step"].endswith((PUBLISHER_SUFFIX, PLACEHOLDER_STEP))
        )

    def _list_added_lines(self) -> tuple[list[TaskLine], set[str | None]]:
        """Also return the groups of the calls that may need another publishing task once theirs have committed."""
        outputs, kept_ids = self._index_unpublished_outputs(), self.expansion.list_kept_ids()
        lines, unpublished_groups = [], set()
        for call in self.expansion.lines:
            selections = list_selections(outputs[call["id"]]) if call["id"] in outputs else []
            publisher_ids = self.results.publisher_ids.get(call["id"], [])
            if call["id"] not in self.lines:
                is_whole = any(has_all_outputs(selection, call) for selection in selections)
                lines.append(call | {"publish": is_whole} | ({"keep": True} if call["id"] in kept_ids else {}))
                selections = [] if is_whole else selections
            elif call["id"] in publisher_ids or call["id"] in self.results.failed_ids:
                continue
            elif selections and not all(map(self._files.is_committed, publisher_ids)):
                unpublished_groups.add(call.get("group"))  # The pattern of one of those may match the files.
                continue
            lines += iterate_publishers(call, selections, len(publisher_ids))
            self._requested_outputs.update(outputs.get(call["id"], ()))
        return list(map(self._make_acceptable, lines)), unpublished_groups

    def _index_unpublished_outputs(self) -> dict[str, set[CallOutput]]:
        """Return, by task id, the outputs of the workflow and the files that its expressions read."""
        files, values, outputs = self._files, list(self.expansion.outputs.values()), defaultdict(set)
        if (
            self.results.failed_ids or self.expansion.errors
        ):  # An output may never get a value, but samples are released.
            values += list_undecided_operands(values)
        referenced = (iterate_referenced_outputs(value, files) for value in values)
        for output in chain(files.unavailable_outputs, *map(iterate_outputs, values), *referenced):
            if self._needs_publisher(output):
                outputs[output.task_id].add(output)
        return outputs

    def _needs_publisher(self, output: CallOutput) -> bool:
        return not (output in self._requested_outputs or self._files.is_published(output))

    def _make_acceptable(self, line: TaskLine) -> TaskLine:
        """Replace what would make the job refuse the whole append."""
        if line.get("group") in self._complete_groups:
            line = {name: value for name, value in line.items() if name != "group"}
            if not line["step"].endswith(PUBLISHER_SUFFIX):  # A file that an expression reads need not be the group's.
                return create_failing_line(
                    line, "The call's group is complete, because an earlier expansion lacked it."
                )
        for task_id in chain(line["inputs"], line.get("after", ())):
            if task_id in self.lines and task_id not in self.history.kept_ids:
                return create_failing_line(line, f"The call needs a file of {task_id}, which no expression had named.")
        return line

    def _list_unfinished_groups(self) -> set[str | None]:
        """Return those with a failed task, an expression without a value, or an unpublished candidate output."""
        candidates = self.expansion.iterate_candidate_outputs()
        task_ids = self.results.failed_ids | {each.task_id for each in candidates if self._needs_publisher(each)}
        return self.expansion.unevaluated_groups | {self.lines.get(each, {}).get("group") for each in task_ids}

    def _plan_failure(self, groups: Iterable[str]) -> Append:
        """A placeholder follows a failed call, so that it counts as blocked instead of failed."""
        failed_lines = (self.lines[task_id] for task_id in sorted(self.results.failed_ids, reverse=True))
        blockers: dict[str | None, TaskLine] = {}
        for line in (each for each in failed_lines if "keep" in each):
            blockers[line.get("group")] = blockers[None] = {"after": [line["id"]]}
        lines = (each for each in create_placeholders(groups, self.lines.values()) if each["id"] not in self.lines)
        return Append([line | blockers.get(line.get("group"), {}) for line in lines], is_last=True)


def create_placeholders(groups: Iterable[str], calls: Iterable[TaskLine] = ()) -> list[TaskLine]:
    """Closing completes the job and each group. These tasks fail the job and groups instead, also after `retry`.

    They run in the image of the first of calls, because the hosts may have no common bash.
    """
    fields = {name: value for name, value in next(iter(calls), {}).items() if name == "image"}
    fields |= {"step": PLACEHOLDER_STEP, "publish": False}
    owners = {str(index): {"group": group} for index, group in enumerate(sorted(groups))}
    owners["workflow"] = {}
    message = "A call or an expression has failed, or the run has ended before it had every call."
    return [
        create_failing_line(fields | {"id": f"{PLACEHOLDER_STEP}/{name}", **owner}, message)
        for name, owner in owners.items()
    ]


def create_failing_line(line: TaskLine, message: str) -> TaskLine:
    names = sorted(line.keys() & {"id", "step", "group", "image", "keep", "publish"})
    return {name: line[name] for name in names} | {"command": f"echo {quote(message)} >&2; exit 1"}


def _list_groups(lines: Iterable[TaskLine]) -> set[str]:
    return {line["group"] for line in lines if "group" in line}
