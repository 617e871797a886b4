"""Compares what a partition's executions saw with the job's pins.

An execution that saw another version is *void*: it is repeated elsewhere, and counts neither for nor against its task
and its worker. An attempt gets its verdict only once the tools that both executions saw are pinned.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from typing import Literal

from forerun.job.format.spec import JobSettings
from forerun.lru import LruCache
from forerun.messages.worker import Failure, Result
from forerun.partition.failures.retries import MAX_HISTORY_LENGTH, Site, format_note
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import CLOSED, Attempt, AttemptTable, EndedExecution
from forerun.partition.state.steps import StepTable
from forerun.partition.tools.table import ToolTable
from forerun.tools.modules import add_claims, is_claim, list_references, merge_references
from forerun.tools.names import (
    ABSENT,
    FILE,
    INSTALLATION,
    LARGE_FILE,
    TRACING,
    describe_tool,
    get_requirement,
    is_generated,
    is_mount,
)
from forerun.tools.sets import decode_tool_set

_PINNED_SET_CACHE_BYTES = 1 << 20


class ToolChecks:
    def __init__(
        self,
        settings: JobSettings,
        has_commands: bool,
        steps: StepTable,
        attempts: AttemptTable,
        rollbacks: Rollbacks,
        instructions: Instructions,
    ) -> None:
        self.table = ToolTable(settings)
        self.held_attempts: dict[Attempt, list[str]] = {}  # With the tools whose pins their verdicts await.
        self.void_notes: dict[int, list[str]] = {}  # By vertex. A TaskHistory would count against the worker.
        self._has_commands = has_commands
        self._steps = steps
        self._attempts = attempts
        self._rollbacks = rollbacks
        self._instructions = instructions
        # By step and tool set, if all of its versions are pins.
        self._pinned_sets = LruCache[tuple[str, bytes], bytes](_PINNED_SET_CACHE_BYTES, len)
        self._void_tools: dict[int, set[str]] = {}  # By vertex: those in which one of its executions differed.
        self._step_tools: dict[str, set[str]] = {}  # The same by step.
        self._table_versions = 0, 0

    def attach_table(self, table: ToolTable) -> None:
        """Share table with the job's other partitions."""
        self.table = table

    def add_mount_sizes(self, example_vertices: Iterable[int]) -> None:
        """Tell the ballots on mounts, which precede every execution, the sizes of their tasks."""
        for each in map(self._attempts.build_requirements, example_vertices if self.table.has_ballots else ()):
            for mounts in (self.table.settings.mounts, *([path] for path in each.mounts)):
                self.table.add_task_size(mounts, each.cpus, each.memory_mb)

    def list_required_programs(self, vertex: int) -> list[str]:
        """Return the task's tools in which some worker differs. At first, those of its step stand for them."""
        tools = self._void_tools.get(vertex)
        if tools is None and vertex not in self._attempts.histories:
            tools = self._step_tools.get(self._steps.get_step(vertex).name)
        return sorted(tool for tool in self.table.disputed_tools.intersection(tools or ()) if not is_mount(tool))

    def drop_step_tools(self, attempt: Attempt) -> bool:
        """Return whether attempt has required tools only because of its step, and now no longer does."""
        if is_assumed := attempt.vertex not in self._void_tools and not all(map(is_mount, attempt.requirements.mounts)):
            self._void_tools[attempt.vertex] = set()
            self._attempts.update_requirements(attempt)
        return is_assumed

    def remove_void_executions(
        self, site: Site, executions: Sequence[EndedExecution | None], outcomes: Sequence[Result | Failure]
    ) -> Sequence[EndedExecution | None]:
        """Return executions with None for each that is void, and request those again."""
        if not self._has_commands:
            return executions
        return [
            None if execution is None or self._repeat_if_void(site, execution, outcome) else execution
            for execution, outcome in zip(executions, outcomes, strict=True)
        ]

    def select_decidable(self, attempts: list[Attempt]) -> list[Attempt]:
        """Return those of attempts, each with both results, that may get a verdict. The others are held or redone."""
        if not self._has_commands:
            return attempts
        return [attempt for attempt in attempts if attempt.command is None or self._check_attempt(attempt)]

    def take_released(self) -> list[Attempt]:
        """Like select_decidable, for the held attempts. Call this after every batch of events."""
        self._require_programs()
        if self._table_versions == (table_versions := (self.table.pin_version, self.table.eligibility_version)):
            return []
        self._table_versions, pins = table_versions, self.table.pins.keys()
        attempts = [
            attempt
            for attempt, tools in self.held_attempts.items()
            if not pins.isdisjoint(tools) or INSTALLATION in tools  # It may have unseen conflicts now.
        ]
        for attempt in attempts:
            del self.held_attempts[attempt]
        return self.select_decidable([attempt for attempt in attempts if attempt.phase != CLOSED])

    def pin_errors(
        self, vertex: int, sites: Mapping[bytes, Site]
    ) -> Literal["pinned", "pending", "deadlocked", "void"]:
        """Have the tools of a task's errors pinned, like those of a result. sites are by tool set."""
        observed = [decode_tool_set(each).versions for each in sites]
        step = self._steps.get_step(vertex).name
        for site, versions in zip(sites.values(), observed, strict=True):
            if self._find_conflicts(site, add_claims(versions, step, self.table.pins.get)[0]):
                return "void"
        if not observed or not (unpinned := self._request_pins(vertex, sites.values(), observed)):
            return "pinned"
        return "pending" if self.table.list_deadlocked_tools().isdisjoint(unpinned) else "deadlocked"

    def _repeat_if_void(self, site: Site, execution: EndedExecution, outcome: Result | Failure) -> bool:
        if outcome.command is None:
            return False
        attempt, tool_set = execution.attempt, outcome.command.tool_set
        self.table.set_outcome(site.worker, site.domain, is_error := isinstance(outcome, Failure))
        step = self._steps.get_step(attempt.vertex).name
        if self._pinned_sets.get((step, tool_set)) is not None and not self.table.disputed_tools:
            return False
        observed = decode_tool_set(tool_set).versions
        if self._report_conflicts(site, attempt, versions := add_claims(observed, step, self.table.pins.get)[0]):
            self._attempts.update_requirements(attempt)
            self._instructions.request_executions([attempt], execution.role)
            return True
        if not self.table.list_unpinned(versions | list_references(observed, step)):
            self._pinned_sets[step, tool_set] = tool_set
        elif not is_error:  # Unless it is omissible, an error pins nothing, so that `retry` accepts a repair.
            self._open_ballot(attempt.vertex, versions, [tool for tool, version in versions.items() if version])
        return False

    def _check_attempt(self, attempt: Attempt) -> bool:
        assert attempt.command and attempt.worker and attempt.auditor
        table, tool_set, step = self.table, attempt.command.tool_set, self._steps.get_step(attempt.vertex).name
        is_pinned = tool_set == attempt.audit_tool_set and self._pinned_sets.get((step, tool_set)) is not None
        if is_pinned and not table.disputed_tools:
            return True
        observed = [decode_tool_set(each).versions for each in (tool_set, attempt.audit_tool_set)]
        claimed = [add_claims(each, step, table.pins.get)[0] for each in observed]
        executions = zip((attempt.worker, attempt.auditor), claimed, strict=True)
        if sum(self._report_conflicts(site, attempt, versions) for site, versions in executions):
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)
            return False
        if unpinned := self._request_pins(attempt.vertex, (attempt.worker, attempt.auditor), observed):
            self.held_attempts[attempt] = unpinned
        return not unpinned

    def _request_pins(self, vertex: int, sites: Iterable[Site], observed: list[dict[str, bytes]]) -> list[str]:
        """Return the next tools whose pins are awaited, given the versions of executions that had equal outcomes."""
        table, step = self.table, self._steps.get_step(vertex).name
        claims = [add_claims(each, step, table.pins.get) for each in observed]
        claimed, new_modules = [each for each, _ in claims], [tool for _, each in claims for tool in each]
        # What only some executions saw has had no effect if the outcomes are equal.
        tools = [tool for tool in claimed[0] if all(tool in each for each in claimed) and not is_generated(tool)]
        references = reduce(merge_references, (list_references(each, step) for each in observed))
        if unpinned := table.list_unpinned(filter(_needs_ballot, tools)):
            self._open_ballot(vertex, tools, [tool for tool in tools if all(each[tool] for each in claimed)])
        elif unpinned := table.list_unpinned([*references, *new_modules]):
            for tool in unpinned:
                table.propose_pins({tool: references.get(tool, ABSENT)})
        elif unpinned := table.list_unpinned(tools):
            # Other workers are asked for a large file or a claim only if the executions disagree in it.
            if disputed_tools := [tool for tool in unpinned if len({each[tool] for each in claimed}) > 1][:1]:
                table.open_ballot(disputed_tools, [tool for tool in disputed_tools if not is_claim(tool)])
            else:
                table.propose_pins({tool: claimed[0][tool] for tool in tools if not _needs_ballot(tool)})
        else:
            for site, versions in zip(sites, observed, strict=True):
                unpinned += table.pin_generated_tools(site.worker, versions)
        return unpinned

    def _open_ballot(self, vertex: int, tools: Iterable[str], present_tools: list[str]) -> None:
        files = [
            tool for tool in filter(_needs_ballot, present_tools) if tool.startswith((FILE, TRACING, INSTALLATION))
        ]
        requirements, tools = self._attempts.build_requirements(vertex), list(filter(_needs_ballot, tools))
        self.table.open_ballot(tools, files)
        self.table.add_task_size(tools, requirements.cpus, requirements.memory_mb)

    def _find_conflicts(self, site: Site, versions: dict[str, bytes]) -> dict[str, bytes]:
        return self.table.find_conflicts(site.worker, versions) | self.table.find_unseen_conflicts(
            site.worker, versions
        )

    def _report_conflicts(self, site: Site, attempt: Attempt, versions: dict[str, bytes]) -> bool:
        """Return whether an execution that saw versions is void."""
        if conflicts := self._find_conflicts(site, versions):
            notes = self.void_notes.setdefault(vertex := attempt.vertex, [])
            notes.append(format_note(attempt.id, [site], f"saw another version of the {describe_tool(min(conflicts))}"))
            del notes[:-MAX_HISTORY_LENGTH]
            self.table.record_versions(site.worker, site.domain, conflicts)
            requirements = set(map(get_requirement, conflicts))
            self._void_tools.setdefault(vertex, set()).update(requirements)
            self._step_tools.setdefault(self._steps.get_step(vertex).name, set()).update(requirements)
            self._require_programs()
        return bool(conflicts)

    def _require_programs(self) -> None:
        self._attempts.require_programs(self.list_required_programs if self.table.disputed_tools else None)


def _needs_ballot(tool: str) -> bool:
    return not (tool.startswith(LARGE_FILE) or is_claim(tool) or is_generated(tool))
