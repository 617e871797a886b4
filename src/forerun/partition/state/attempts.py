"""Attempts, from their launch until they are irrevocable or superseded.

| From                 | To             | Method                       |
| (new)                | AWAITS_BOTH    | open_attempts                |
| (new)                | AWAITS_PRIMARY | open_auxiliary               |
| (new)                | REPORTED       | add_reported                 |
| AWAITS_BOTH          | AWAITS_AUDIT   | record_results: the primary  |
| AWAITS_BOTH          | AWAITS_PRIMARY | record_results: the audit    |
| AWAITS_AUDIT/PRIMARY | REPORTED       | record_results: the other    |
| Any                  | CLOSED         | close_attempts               |
| CLOSED, if revocable | REPORTED       | add_reported                 |
"""

from collections.abc import Container, Iterable, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from forerun.job.format.graph import HUB_FLAG, PartitionGraph
from forerun.lineage.tags import TASK_BITS
from forerun.lineage.tasks import TaskTable, copy_to_narrow_array
from forerun.messages.worker import AUDIT, PRIMARY, WIDE_INPUT_COUNT, PartitionKey, Result
from forerun.outputs import FileSet, Output, compute_output_digest
from forerun.partition.failures.retries import Site, TaskHistory
from forerun.resources import Resources
from forerun.sink.records import CommandRecord

# Phases. The low bits say which results are outstanding.
REPORTED = 0
AWAITS_PRIMARY = 1
AWAITS_AUDIT = 2
AWAITS_BOTH = 3
CLOSED = 4
PHASE_BITS = (AWAITS_PRIMARY, AWAITS_AUDIT, AWAITS_PRIMARY, AWAITS_PRIMARY, AWAITS_PRIMARY)  # By role.


class Requirements(Struct, frozen=True, eq=False, gc=False):
    """What placement must know of an attempt. Attempts that share one object can share a Dispatch."""

    cpus: int = 1
    memory_mb: int = 0
    preferred_memory_mb: int = 0  # Granted as far as two failure domains have it.
    urgent: bool = False
    avoided: tuple[Site, ...] = ()  # Where the task failed, the latest last.
    mounts: tuple[str, ...] = ()  # Besides the job's.
    is_wide: bool = False  # Its inline inputs alone can make a large frame.
    needs_untried_worker: bool = False  # It waits for a worker outside avoided, even in an avoided domain.
    resources: Resources = ()
    limited: Resources = ()  # Those of resources that the job limits.
    defers_audit: bool = False  # The partition requests the audit once the primary has ended.


DEFAULT_REQUIREMENTS = Requirements()


class Attempt(Struct, gc=False, eq=False):
    vertex: int
    id: int
    partition_key: PartitionKey
    hubs: bytes = b""
    launched_at: float = 0
    requirements: Requirements = DEFAULT_REQUIREMENTS
    phase: int = AWAITS_BOTH
    role: int = PRIMARY  # An *auxiliary* attempt has the role RECOMPUTE, COMPARE or HASH, no audit and no lineage.
    # The rest describes the accepted results.
    worker: Site | None = None
    auditor: Site | None = None
    primary_execution: int = 0
    audit_execution: int = 0
    reported_at: float = 0
    duration_s: float | None = None  # Of the primary execution.
    digest: bytes = b""
    audit_digest: bytes = b""
    unhashed_audit: bytes | None = None  # An audit's output until the primary's arrives, which is probably equal.
    input_digest: bytes = b""  # Empty if the two executions read different inputs.
    audit_files: FileSet | None = None  # Until the audit has passed.
    file_count: int = 0  # From then on.
    command: CommandRecord | None = None
    audit_tool_set: bytes = b""
    audit_source_digests: tuple[bytes, ...] = ()
    reused_from: str = ""  # The job that ran the two executions, if it is another one.
    original_number: int = 0  # The attempt's number in that job.
    held_error_sites: dict[int, Site] | None = None  # By role. Placement treats a held error like a result.
    is_logged: bool = False  # As a revocable row.
    excluded_domain: str = ""  # With the role HASH: the failure domain whose finding another one must confirm.

    @property
    def source_digests(self) -> tuple[bytes, ...]:
        return self.command.source_digests if self.command else ()

    def mark_logged(self) -> None:
        self.is_logged = True

    def replace_command(self, command: CommandRecord) -> None:
        self.command = command

    def discard_audit_files(self) -> None:
        assert self.audit_files is not None
        self.file_count, self.audit_files, self.audit_digest = len(self.audit_files.files), None, self.digest

    def record_start(self, started_at: float) -> None:
        self.launched_at = min(self.launched_at, started_at)

    def awaits_result(self, role: int) -> bool:
        return bool(self.phase & PHASE_BITS[role])


class EndedExecution(Protocol):
    """A current execution whose result has arrived."""

    attempt: Attempt
    role: int
    cpus: int  # 0 if it was reported to have ended before its result was due.


class RecordedResults(NamedTuple):
    produced: list[Attempt]  # The attempts that have gained their primary result.
    outputs: list[Output]  # Of produced.
    compared: list[Attempt]  # The attempts that have gained their second result.
    # Superseded results, auxiliary ones, and those that are not independent of the attempt's other result.
    unrecorded: list[tuple[EndedExecution | None, Result]]


class AttemptTable:
    """Holds the live and the revocable attempts by vertex, and the history of each task that has had a failure."""

    def __init__(self, key: PartitionKey, graph: PartitionGraph, tasks: TaskTable, limits: Container[str] = ()) -> None:
        self.live: dict[int, Attempt] = {}
        self.verified: dict[int, Attempt] = {}  # The revocable ones.
        self.auxiliary: dict[int, Attempt] = {}
        self.histories: dict[int, TaskHistory] = {}
        self._key = key
        self._tasks = tasks
        self._cpus = copy_to_narrow_array(graph.cpus)
        self._memory_mb = copy_to_narrow_array(graph.memory_mb)
        vertices = graph.mount_set_indices.nonzero()[0]
        mount_sets = map(
            [tuple(each) for each in graph.mount_sets].__getitem__, graph.mount_set_indices[vertices].tolist()
        )
        self._mounts = dict(zip(vertices.tolist(), mount_sets, strict=True))
        has_requirements = (graph.flags & HUB_FLAG > 0) | (graph.cpus > 1) | (graph.memory_mb > 0)
        has_requirements[vertices] = True
        has_requirements |= np.diff(graph.input_offsets) >= WIDE_INPUT_COUNT
        self._resource_sets = [
            (resources, tuple(each for each in resources if each[0] in limits)) for resources in graph.resource_sets
        ]
        self._resource_set_indices = copy_to_narrow_array(graph.resource_set_indices)
        has_requirements[graph.resource_set_indices.nonzero()[0]] = True
        self._has_requirements = has_requirements.tobytes()

    def open_attempts(self, vertices: Iterable[int], now: float) -> list[Attempt]:
        """Create the attempts that the TaskTable has just opened or adopted."""
        tasks, key, live = self._tasks, self._key, self.live
        first_task, numbers, hubs = tasks.first_task, tasks.attempt_numbers, tasks.hubs
        has_requirements, histories = self._has_requirements, self.histories
        opened = []
        for vertex in vertices:
            attempt_id = numbers[vertex] << TASK_BITS | first_task + vertex
            attempt = live[vertex] = Attempt(vertex, attempt_id, key, hubs.get(vertex, b""), now)
            if has_requirements[vertex] or vertex in histories:
                self.update_requirements(attempt)
            opened.append(attempt)
        return opened

    def add_reported(self, attempt: Attempt) -> None:
        """Make a reused, restored or revoked attempt live."""
        attempt.phase = REPORTED
        self.live[attempt.vertex] = attempt

    def add_verified(self, attempt: Attempt) -> None:
        self.verified[attempt.vertex] = attempt

    def remove_verified(self, vertices: list[int]) -> list[Attempt]:
        return list(map(self.verified.pop, vertices))

    def open_auxiliary(self, vertex: int, role: int) -> Attempt:
        assert vertex not in self.auxiliary
        attempt = Attempt(vertex, self._tasks.get_attempt_id(vertex), self._key, phase=AWAITS_PRIMARY, role=role)
        self.update_requirements(attempt)
        self.auxiliary[vertex] = attempt
        return attempt

    def set_held_error_sites(self, attempt: Attempt, sites: dict[int, Site] | None) -> None:
        attempt.held_error_sites = sites

    def exclude_domain(self, attempt: Attempt, domain: str) -> None:
        attempt.excluded_domain = domain

    def update_requirements(self, attempt: Attempt) -> None:
        """Apply the task's history to the attempt's later executions."""
        attempt.requirements = self.build_requirements(attempt.vertex, self.histories.get(attempt.vertex))

    def get_memory_sizes(self) -> NDArray[Any]:
        return np.asarray(self._memory_mb)

    def build_requirements(self, vertex: int, history: TaskHistory | None = None) -> Requirements:
        memory_mb, indices = self._memory_mb[vertex], self._resource_set_indices
        resources, limited = self._resource_sets[indices[vertex] if indices else 0]
        return Requirements(
            cpus=self._cpus[vertex],
            memory_mb=memory_mb,
            preferred_memory_mb=memory_mb << history.memory_doubling_count if history else 0,
            urgent=bool(history or self._tasks.flags[vertex] & HUB_FLAG),
            avoided=history.list_avoided() if history else (),
            mounts=self._mounts.get(vertex, ()),
            is_wide=len(self._tasks.get_inputs(vertex)) >= WIDE_INPUT_COUNT,
            needs_untried_worker=bool(history and history.needs_untried_worker),
            resources=resources,
            limited=limited,
            defers_audit=bool(history and history.defers_audit),
        )

    def record_results(
        self,
        site: Site,
        executions: Sequence[EndedExecution | None],
        results: list[Result],
        primary_outputs: Sequence[object],
        now: float,
    ) -> RecordedResults:
        """Record one worker's results, given the current execution of each. primary_outputs is by vertex."""
        produced, outputs, compared, unrecorded = recorded = RecordedResults([], [], [], [])
        independent_site = None
        for execution, result in zip(executions, results, strict=True):
            if execution is None or (role := execution.role) > AUDIT:
                unrecorded.append((execution, result))
                continue
            attempt, output = execution.attempt, result.output
            partner = attempt.worker if role == AUDIT else attempt.auditor
            if partner is None:
                attempt.input_digest, attempt.reported_at = result.input_digest, now
            elif partner is independent_site or partner.is_independent(site):
                independent_site = partner
                compared.append(attempt)
                if attempt.input_digest != result.input_digest:
                    attempt.input_digest = b""
            else:
                unrecorded.append((execution, result))
                continue
            if role == AUDIT:
                attempt.phase -= AWAITS_AUDIT
                attempt.auditor, attempt.audit_execution = site, result.execution
                # A stored FileSet has fields from the job, so it need not have the digest that the primary reported.
                if not isinstance(output, bytes):
                    attempt.audit_digest, attempt.audit_files = compute_output_digest(output), output
                    if result.command:
                        attempt.audit_tool_set = result.command.tool_set
                        attempt.audit_source_digests = result.command.source_digests
                elif partner is None:
                    attempt.unhashed_audit = output
                elif output == primary_outputs[attempt.vertex]:
                    attempt.audit_digest = attempt.digest
                else:
                    attempt.audit_digest = compute_output_digest(output)
            else:
                attempt.phase -= AWAITS_PRIMARY
                attempt.worker, attempt.primary_execution, attempt.command = site, result.execution, result.command
                attempt.digest, attempt.duration_s = compute_output_digest(output), result.duration_s
                if (audit := attempt.unhashed_audit) is not None:
                    attempt.audit_digest = attempt.digest if audit == output else compute_output_digest(audit)
                    attempt.unhashed_audit = None
                produced.append(attempt)
                outputs.append(output)
        return recorded

    def close_attempts(self, vertices: list[int]) -> list[Attempt]:
        """Remove and return the live attempts of vertices that are verified or superseded."""
        closed = list(map(self.live.pop, vertices))
        for attempt in closed:
            attempt.phase = CLOSED
        return closed

    def close_auxiliary(self, vertex: int) -> Attempt:
        attempt = self.auxiliary.pop(vertex)
        attempt.phase = CLOSED
        return attempt

    def get_history(self, vertex: int) -> TaskHistory:
        """Return the task's history, which begins with this call if it has none."""
        return self.histories.get(vertex) or self.histories.setdefault(vertex, TaskHistory())

    def pop_history(self, vertex: int) -> TaskHistory | None:
        return self.histories.pop(vertex, None)
