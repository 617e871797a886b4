"""Compares what a partition's executions saw with the job's pins.

An execution that saw another version is *void*: it is repeated elsewhere, and counts neither for nor against its task
and its worker. An attempt gets its verdict only once the tools that both executions saw are pinned.
"""

from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain, takewhile

from forerun.job.format.spec import CommandSpec, JobSettings, decode_spec, get_task_settings
from forerun.lru import LruCache
from forerun.messages.worker import Failure, Result
from forerun.partition.failures.retries import Site
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import CLOSED, Attempt, AttemptTable, EndedExecution
from forerun.partition.state.specs import SpecTable
from forerun.partition.tools.table import CapableWorkers, ToolTable
from forerun.tools.names import ABSENT, FILE, LARGE_FILE, PROGRAM, get_requirement, is_mount
from forerun.tools.sets import decode_tool_set
from forerun.tools.words import list_candidates, list_command_words, list_path_directories

_PINNED_SET_CACHE_BYTES = 1 << 20


class ToolChecks:
    def __init__(
        self,
        settings: JobSettings,
        has_commands: bool,
        specs: SpecTable,
        attempts: AttemptTable,
        rollbacks: Rollbacks,
        instructions: Instructions,
    ) -> None:
        self.table = ToolTable(settings)
        self.held_attempts: dict[Attempt, list[str]] = {}  # With the tools whose pins their verdicts await.
        self._has_commands = has_commands
        self._specs = specs
        self._attempts = attempts
        self._rollbacks = rollbacks
        self._instructions = instructions
        self._pinned_sets = LruCache[bytes, bytes](_PINNED_SET_CACHE_BYTES, len)  # All of their versions are pins.
        self._void_tools: dict[int, set[str]] = {}  # By vertex: those in which one of its executions differed.
        self._pin_version = 0

    def attach_table(self, table: ToolTable) -> None:
        """Share table with the job's other partitions."""
        self.table = table

    def list_required_programs(self, vertex: int) -> list[str]:
        """Return the task's programs in which some worker differs. Normally none does, and no script is read."""
        void_tools = self.table.disputed_tools.intersection(self._void_tools.get(vertex, ()))
        return sorted(tool for tool in void_tools.union(self._list_disputed_commands(vertex)) if not is_mount(tool))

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
        if self._pin_version == self.table.pin_version:
            return []
        self._pin_version, pins = self.table.pin_version, self.table.pins.keys()
        attempts = [attempt for attempt, tools in self.held_attempts.items() if not pins.isdisjoint(tools)]
        for attempt in attempts:
            del self.held_attempts[attempt]
        return self.select_decidable([attempt for attempt in attempts if attempt.phase != CLOSED])

    def _repeat_if_void(self, site: Site, execution: EndedExecution, outcome: Result | Failure) -> bool:
        if outcome.command is None:
            return False
        attempt, tool_set = execution.attempt, outcome.command.tool_set
        self.table.set_outcome(site.worker, site.domain, is_error := isinstance(outcome, Failure))
        if self._pinned_sets.get(tool_set) is not None and not self.table.disputed_tools:
            return False
        if self._report_conflicts(site, attempt.vertex, versions := decode_tool_set(tool_set).versions):
            self._attempts.update_requirements(attempt)
            self._instructions.request_executions([attempt], execution.role)
            return True
        if not self.table.list_unpinned(versions):
            self._pinned_sets[tool_set] = tool_set
        elif not is_error:  # A version that has only failed is not pinned, so that `retry` accepts its repair.
            self._open_ballot(attempt, versions, [tool for tool, version in versions.items() if version])
        return False

    def _check_attempt(self, attempt: Attempt) -> bool:
        assert attempt.command and attempt.worker and attempt.auditor
        table, tool_set = self.table, attempt.command.tool_set
        is_pinned = tool_set == attempt.audit_tool_set and self._pinned_sets.get(tool_set) is not None
        if is_pinned and not table.disputed_tools:
            return True
        first, second = decode_tool_set(tool_set).versions, decode_tool_set(attempt.audit_tool_set).versions
        executions = (attempt.worker, first), (attempt.auditor, second)
        if sum(self._report_conflicts(site, attempt.vertex, versions) for site, versions in executions):
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)
            return False
        # What only one execution saw has had no effect if the outputs are equal.
        tools = [tool for tool in first if tool in second]
        if attempt.digest != attempt.audit_digest:
            commands = chain.from_iterable(self._list_command_candidates(attempt.vertex))
            tools += sorted((first.keys() ^ second.keys()).intersection(commands))
        if not (unpinned := table.list_unpinned(tools)):
            return True
        self.held_attempts[attempt] = unpinned
        self._open_ballot(attempt, tools, [tool for tool in tools if first.get(tool) and second.get(tool)])
        # Other workers hash a large file only if its two readers disagree.
        files = [tool for tool in tools if tool.startswith(LARGE_FILE)]
        if disputed_files := [tool for tool in files if first[tool] != second[tool]][:1]:
            table.open_ballot(disputed_files, disputed_files)
        elif table.list_unpinned(files):
            table.propose_pins({tool: first[tool] for tool in files})
        return False

    def _open_ballot(self, attempt: Attempt, tools: Iterable[str], present_tools: list[str]) -> None:
        programs = [tool for tool in present_tools if tool.startswith((PROGRAM, FILE))]
        size = attempt.requirements.cpus, attempt.requirements.memory_mb
        capable_workers: CapableWorkers = {size: partial(self._instructions.list_capable_workers, attempt.requirements)}
        self.table.open_ballot([tool for tool in tools if not tool.startswith(LARGE_FILE)], programs, capable_workers)

    def _report_conflicts(self, site: Site, vertex: int, versions: dict[str, bytes]) -> bool:
        """Return whether an execution that saw versions is void. It is also if it lacked one of its commands."""
        if conflicts := self.table.find_conflicts(
            dict.fromkeys(self._list_disputed_commands(vertex), ABSENT) | versions
        ):
            self.table.record_versions(site.worker, site.domain, conflicts)
            self._void_tools.setdefault(vertex, set()).update(map(get_requirement, conflicts))
            self._require_programs()
        return bool(conflicts)

    def _list_disputed_commands(self, vertex: int) -> set[str]:
        tools, pins = set(), self.table.pins
        for candidates in self._list_command_candidates(vertex) if self.table.disputed_tools else ():
            absent_count = len(list(takewhile(lambda tool: pins.get(tool) == ABSENT, candidates)))
            tools.update(candidates[: absent_count + 1])
        return tools & self.table.disputed_tools

    def _list_command_candidates(self, vertex: int) -> list[list[str]]:
        """Return, for each word that starts a command of the task, the programs that it may name, in PATH order."""
        spec = decode_spec(self._specs.read_spec(vertex))
        if not isinstance(spec, CommandSpec) or (settings := get_task_settings(self.table.settings, spec)).image:
            return []
        directories, words = list_path_directories(settings.environment), list_command_words(spec.command)
        return [[PROGRAM + path for path in list_candidates(word, directories)] for word in words]

    def _require_programs(self) -> None:
        self._attempts.require_programs(self.list_required_programs if self.table.disputed_tools else None)
