"""Compares what a partition's executions saw with the job's pins.

An execution that saw another version is *void*: it is repeated, and counts neither for nor against its task and its
worker. An attempt gets its verdict only once the large mounted files that both executions opened, and its shared
sources, are pinned.
"""

from collections.abc import Mapping, Sequence
from typing import Literal

from forerun.job.format.graph import COMMAND_FLAG, PartitionGraph
from forerun.job.format.spec import SOURCE_PIN_PREFIX, CommandSpec, JobSettings, decode_spec, get_task_settings
from forerun.messages.worker import AUDIT, Failure, Result
from forerun.partition.failures.retries import MAX_HISTORY_LENGTH, Site, format_note
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import CLOSED, Attempt, EndedExecution
from forerun.partition.state.specs import SpecTable
from forerun.partition.tools.pins import JobPins
from forerun.partition.tools.sources import SourceSpecs
from forerun.sink.records import TreePin
from forerun.tools.names import describe_tool
from forerun.tools.sets import decode_tool_set
from forerun.trees.versions import SYSTEM


class ToolChecks:
    def __init__(
        self,
        settings: JobSettings,
        graph: PartitionGraph,
        specs: SpecTable,
        rollbacks: Rollbacks,
        instructions: Instructions,
    ) -> None:
        self.pins = JobPins()
        self.settings = settings
        self.held_attempts: dict[Attempt, list[str]] = {}  # With the large files whose pins their verdicts await.
        self.void_notes: dict[int, list[str]] = {}  # By vertex. A TaskHistory would count against the worker.
        self.sources = SourceSpecs(specs)
        self._specs = specs
        self._rollbacks = rollbacks
        self._instructions = instructions
        self._pin_version = 0
        commands = (graph.flags & COMMAND_FLAG).nonzero()[0]
        self.has_commands = bool(len(commands))
        self.needs_system = not settings.image and any(SYSTEM in self._list_tree_names(int(each)) for each in commands)

    def attach_pins(self, pins: JobPins) -> None:
        """Share pins with the job's other partitions."""
        self.pins = pins

    def get_task_pins(self, vertex: int) -> dict[str, TreePin]:
        return {name: self.pins.trees[name] for name in self._list_tree_names(vertex) if name in self.pins.trees}

    def has_trees(self, vertex: int) -> bool:
        return bool(self._list_tree_names(vertex))

    def remove_void_executions(
        self, site: Site, executions: Sequence[EndedExecution | None], outcomes: Sequence[Result | Failure]
    ) -> Sequence[EndedExecution | None]:
        """Return executions with None for each that is void, and request those again."""
        if not self.has_commands:
            return executions
        return [
            None if execution is None or self._repeat_if_void(site, execution, outcome) else execution
            for execution, outcome in zip(executions, outcomes, strict=True)
        ]

    def select_decidable(self, attempts: list[Attempt]) -> list[Attempt]:
        """Return those of attempts, each with both results, that may get a verdict. The others are held or redone."""
        if not self.has_commands:
            return attempts
        return [attempt for attempt in attempts if attempt.command is None or self._check_attempt(attempt)]

    def take_decidable(self) -> list[Attempt]:
        """Like select_decidable, for the held attempts. Call this after every batch of events."""
        if self._pin_version == self.pins.pin_version:
            return []
        self._pin_version, pinned = self.pins.pin_version, self.pins.files.keys()
        attempts = [attempt for attempt, files in self.held_attempts.items() if not pinned.isdisjoint(files)]
        for attempt in attempts:
            del self.held_attempts[attempt]
        return self.select_decidable([attempt for attempt in attempts if attempt.phase != CLOSED])

    def have_errors_on_both_trees(self, vertex: int, sites: Mapping[bytes, Site]) -> bool:
        """sites has a worker for each tool set with which the task has failed."""
        seen = {(name, each.version) for data in sites for name, each in decode_tool_set(data).trees.items()}
        pins = self.get_task_pins(vertex).items()
        return all((name, each.version) in seen for name, pin in pins if pin.has_two_versions for each in pin.ids)

    def pin_errors(self, sites: Mapping[bytes, Site]) -> Literal["pinned", "pending", "disputed", "void"]:
        """Have the large files of a task's errors pinned, like those of a result. sites is by tool set."""
        observed = [(site, decode_tool_set(data).versions) for data, site in sites.items()]
        if any(self.pins.list_conflicts(versions) for _, versions in observed):
            return "void"
        if not observed or not (unpinned := self._request_pins(observed)):
            return "pinned"
        return "pending" if self.pins.disputes.keys().isdisjoint(unpinned) else "disputed"

    def _list_tree_names(self, vertex: int) -> list[str]:
        if not isinstance(spec := decode_spec(self._specs.read_spec(vertex)), CommandSpec):
            return []
        settings = get_task_settings(self.settings, spec)
        return settings.mounts if settings.image else [SYSTEM, *settings.mounts]

    def _repeat_if_void(self, site: Site, execution: EndedExecution, outcome: Result | Failure) -> bool:
        if outcome.command is None:
            return False
        attempt, tool_set, pins = execution.attempt, decode_tool_set(outcome.command.tool_set), self.pins.trees
        # After `recover`, the stores may have lost the pin on which an adopted execution ran.
        has_pinned_trees = all(
            name in pins and pins[name].versions[execution.role == AUDIT] == each.version
            for name, each in tool_set.trees.items()
        )
        versions = tool_set.versions | self.sources.map_versions(attempt.vertex, outcome.command.source_digests)
        if has_pinned_trees and not self._report_conflicts(site, attempt, versions):
            return False
        self._instructions.request_executions([attempt], execution.role)
        return True

    def _check_attempt(self, attempt: Attempt) -> bool:
        assert attempt.command and attempt.worker and attempt.auditor
        if attempt.source_digests != attempt.audit_source_digests:
            return True  # Its audit fails.
        sources = self.sources.map_versions(attempt.vertex, attempt.source_digests)
        observed = [
            (attempt.worker, decode_tool_set(attempt.command.tool_set).versions | sources),
            (attempt.auditor, decode_tool_set(attempt.audit_tool_set).versions | sources),
        ]
        if sum(self._report_conflicts(site, attempt, versions) for site, versions in observed):
            if attempt.phase != CLOSED:
                self._rollbacks.supersede_attempt(attempt)
            return False
        if unpinned := self._request_pins(observed):
            self.held_attempts[attempt] = unpinned
        return not unpinned

    def _request_pins(self, observed: list[tuple[Site, dict[str, bytes]]]) -> list[str]:
        """Return the files whose pins are awaited. One that only some executions opened has had no effect."""
        pins, first = self.pins, observed[0][1]
        common = [file for file in first if all(file in versions for _, versions in observed)]
        unpinned = [file for file in common if file not in pins.files]
        for file in unpinned:
            if any(versions[file] != first[file] for _, versions in observed):
                pins.open_dispute(file, {site: versions[file] for site, versions in observed})
                return [file]
        if unpinned:
            pins.propose_files({file: first[file] for file in common})
        return unpinned

    def _report_conflicts(self, site: Site, attempt: Attempt, versions: dict[str, bytes]) -> bool:
        """Return whether an execution that saw those versions of large files is void."""
        if conflicts := self.pins.list_conflicts(versions):
            notes = self.void_notes.setdefault(attempt.vertex, [])
            files = [file for file in conflicts if not file.startswith(SOURCE_PIN_PREFIX)]
            subject = describe_tool(min(files)) if files else self.sources.describe_pin(attempt.vertex, conflicts[0])
            notes.append(format_note(attempt.id, [site], f"saw another version of the {subject}"))
            del notes[:-MAX_HISTORY_LENGTH]
            self.pins.record_versions(site, {file: versions[file] for file in files})
        return bool(conflicts)
