"""Withholds a task from its candidates until a worker has found in its sources the digests that they read.

One worker suffices: it is not told the digests, so it cannot report them by a fault. The task runs only once two
failure domains have found the same other content. An error is retried and then fails the task, as in an execution.
It never makes the task run, because results that the plan took as certain may have committed without their bytes.
"""

from forerun.job.format.spec import Source
from forerun.lineage.tasks import WAITING
from forerun.messages.worker import HASH
from forerun.outputs import DIGEST_BYTES
from forerun.partition.components import Components
from forerun.partition.failures.retries import MAX_COMMAND_MISMATCHES, Site
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import Attempt
from forerun.tools.names import VERSION_BYTES

DIFFERING_READS_MESSAGE = "No two reads of the task's sources gave the same bytes. Check the storage that holds them."


class SourceRehasher:
    def __init__(self, expected: dict[int, dict[int, bytes]], parts: Components, instructions: Instructions) -> None:
        """expected is ReusePlan.source_digests."""
        self._expected = dict(expected)  # Of the undecided vertices.
        self._parts = parts
        self._instructions = instructions
        self._due: dict[int, None] = {}  # The vertices that take_decided examines next.
        self._executions: dict[Attempt, dict[int, Source]] = {}  # With the sources that each hashes.
        self._findings: dict[Attempt, list[tuple[Site, bytes]]] = {}  # The unexpected digests so far.
        self._digests: dict[bytes, bytes | None] = {}  # By Source.key. None while it is hashed.
        self._failed_keys: set[bytes] = set()  # Each task hashes these by itself, so that their errors do not queue up.
        self._waiting: dict[bytes, set[int]] = {}  # Vertices by the key that they wait for.
        self._proposed_keys: dict[str, bytes] = {}  # By the name of the awaited pin.

    @property
    def is_hashing(self) -> bool:
        return bool(self._due or self._waiting)

    def select_confirmed(self, vertices: list[int]) -> list[int]:
        """Return those of vertices that may be matched. take_decided returns the others later."""
        if not self._expected:
            return vertices
        self._due.update(dict.fromkeys(filter(self._expected.__contains__, vertices)))
        return [vertex for vertex in vertices if vertex not in self._expected]

    def record_digests(self, attempt: Attempt, site: Site, digests: bytes) -> None:
        expected, findings = self._expected[attempt.vertex], self._findings.setdefault(attempt, [])
        is_expected = digests == b"".join(map(expected.__getitem__, self._executions[attempt]))
        is_confirmed = any(each == digests and site.is_independent(other) for other, each in findings)
        if is_expected or is_confirmed:
            self._instructions.withdraw_executions([self._parts.attempts.close_auxiliary(attempt.vertex)], None)
            for index, source in enumerate(self._executions[attempt].values()):
                self._digests[source.key] = digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
            return self._remove_execution(attempt)
        if len(findings) >= MAX_COMMAND_MISMATCHES:
            return self._parts.failures.fail_attempt(attempt, DIFFERING_READS_MESSAGE)
        if any(each == digests for _, each in findings):  # Further reads in that domain would confirm nothing.
            self._parts.attempts.exclude_domain(attempt, site.domain)
        findings.append((site, digests))
        self._parts.attempts.get_history(attempt.vertex).add_note(attempt.id, [site], "found its sources changed")
        self._parts.attempts.update_requirements(attempt)
        self._instructions.request_executions([attempt], HASH)

    def _remove_execution(self, attempt: Attempt) -> None:
        self._findings.pop(attempt, None)
        for source in self._executions.pop(attempt).values():
            if self._digests.get(source.key) is None:
                self._digests.pop(source.key, None)
                self._failed_keys.add(source.key)
            self._wake_vertices(source.key)

    def cancel_checks(self) -> list[int]:
        """Stop hashing for good, and return the vertices that were withheld."""
        self._remove_failed_executions()
        if closed := [self._parts.attempts.close_auxiliary(each.vertex) for each in self._executions]:
            self._instructions.withdraw_executions(closed, None)
        withheld = sorted(set(self._due).union(*self._waiting.values()))
        self._expected, self._due, self._executions, self._findings, self._waiting = {}, {}, {}, {}, {}
        return withheld

    def _remove_failed_executions(self) -> None:
        for attempt in self._parts.failures.take_failed_hashes():
            self._remove_execution(attempt)

    def take_decided(self) -> tuple[list[int], list[int]]:
        """Return the vertices whose sources are as expected, and those that must run."""
        self._remove_failed_executions()
        for name in self._proposed_keys.keys() & self._parts.tools.pins.files.keys():
            self._wake_vertices(self._proposed_keys.pop(name))
        due, self._due = self._due, {}
        states = (
            self._parts.tasks.states
        )  # A task with a restored or adopted attempt is offered again if it loses that.
        undecided = [vertex for vertex in due if vertex in self._expected and states[vertex] == WAITING]
        decisions = {vertex: self._decide_vertex(vertex) for vertex in undecided}
        confirmed = [vertex for vertex, decision in decisions.items() if decision]
        changed = [vertex for vertex, decision in decisions.items() if decision is False]
        for vertex in confirmed + changed:
            del self._expected[vertex]
        return confirmed, changed

    def _wake_vertices(self, key: bytes) -> None:
        self._due.update(dict.fromkeys(sorted(self._waiting.pop(key, ()))))

    def _decide_vertex(self, vertex: int) -> bool | None:
        """Return whether every source is as expected, or None after arranging to examine vertex again."""
        parts, pins = self._parts, self._parts.tools.pins
        sources, awaited = parts.tools.sources.list_sources(vertex), {}
        for index, expected in self._expected[vertex].items():
            source = sources[index]
            digest = pins.files.get(source.pin_name) or self._digests.get(source.key)
            if digest and not expected.startswith(digest):
                return self._await_execution(vertex, False)
            if digest and source.is_shared and source.pin_name not in pins.files:
                if source.pin_name not in self._proposed_keys:  # It binds the tasks that run.
                    self._proposed_keys[source.pin_name] = source.key
                    pins.propose_files({source.pin_name: digest[:VERSION_BYTES]})
                awaited[index] = source
            elif digest is None:
                awaited[index] = source
        unhashed = {index: source for index, source in awaited.items() if source.key not in self._digests}
        if unhashed and vertex not in parts.attempts.auxiliary:
            self._digests.update(dict.fromkeys({source.key for source in unhashed.values()} - self._failed_keys))
            parts.tools.sources.set_hashed_indices(vertex, list(unhashed))
            attempt = parts.attempts.open_auxiliary(vertex, HASH)
            self._executions[attempt] = unhashed
            self._instructions.request_executions([attempt], HASH)
        for source in awaited.values():
            self._waiting.setdefault(source.key, set()).add(vertex)
        return self._await_execution(vertex, None if awaited else True)

    def _await_execution(self, vertex: int, decision: bool | None) -> bool | None:
        """Other tasks may depend on the vertex's execution, which must end before the task can have another."""
        if (attempt := self._parts.attempts.auxiliary.get(vertex)) is None or attempt not in self._executions:
            return decision
        self._waiting.setdefault(next(iter(self._executions[attempt].values())).key, set()).add(vertex)
        return None
