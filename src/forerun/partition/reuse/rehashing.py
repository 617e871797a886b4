"""Withholds a task from its candidates until a worker has found in its sources the digests that they read.

One worker suffices: it is not told the digests, so it cannot report them by a fault. The task runs only once two
failure domains have found the same other content or an error, because its reused inputs may no longer have their bytes.
"""

from forerun.job.format.spec import Source
from forerun.messages.worker import HASH
from forerun.outputs import DIGEST_BYTES
from forerun.partition.components import Components
from forerun.partition.failures.retries import MAX_COMMAND_MISMATCHES, Site
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import CLOSED, Attempt
from forerun.tools.names import VERSION_BYTES


class SourceRehasher:
    def __init__(self, expected: dict[int, dict[int, bytes]], parts: Components, instructions: Instructions) -> None:
        """expected is ReusePlan.source_digests."""
        self._expected = dict(expected)  # Of the undecided vertices.
        self._parts = parts
        self._instructions = instructions
        self._due: dict[int, None] = {}  # The vertices that take_decided examines next.
        self._executions: dict[Attempt, dict[int, Source]] = {}  # With the sources that each hashes.
        self._findings: dict[Attempt, list[tuple[Site, bytes]]] = {}  # The unexpected digests so far.
        self._digests: dict[bytes, bytes | None] = {}  # By Source.key. None while it is hashed; empty after an error.
        self._waiting: dict[bytes, set[int]] = {}  # Vertices by the key that they wait for.
        self._proposed_keys: dict[str, bytes] = {}  # By the name of the awaited pin.

    def select_confirmed(self, vertices: list[int]) -> list[int]:
        """Return those of vertices that may be matched. take_decided returns the others later."""
        if not self._expected:
            return vertices
        self._due.update(dict.fromkeys(filter(self._expected.__contains__, vertices)))
        return [vertex for vertex in vertices if vertex not in self._expected]

    def record_digests(self, attempt: Attempt, site: Site, digests: bytes) -> None:
        """digests is empty after an error."""
        expected, findings = self._expected[attempt.vertex], self._findings.setdefault(attempt, [])
        is_expected = digests == b"".join(map(expected.__getitem__, self._executions[attempt]))
        is_confirmed = any(each == digests and site.is_independent(other) for other, each in findings)
        if is_expected or is_confirmed or len(findings) >= MAX_COMMAND_MISMATCHES:
            return self._end_execution(attempt, digests)
        findings.append((site, digests))
        self._parts.attempts.get_history(attempt.vertex).add_note(attempt.id, [site], "found its sources changed")
        self._parts.attempts.update_requirements(attempt)
        self._instructions.request_executions([attempt], HASH)

    def _end_execution(self, attempt: Attempt, digests: bytes) -> None:
        self._findings.pop(attempt, None)
        if attempt.phase != CLOSED:
            self._instructions.withdraw_executions([self._parts.attempts.close_auxiliary(attempt.vertex)], None)
        for index, source in enumerate(self._executions.pop(attempt).values()):
            self._digests[source.key] = digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
            self._wake_vertices(source.key)

    def take_decided(self) -> tuple[list[int], list[int]]:
        """Return the vertices whose sources are as expected, and those that must run."""
        if len(self._executions) > len(self._parts.attempts.auxiliary):  # No worker could run some.
            for attempt in [each for each in self._executions if each.phase == CLOSED]:
                self._end_execution(attempt, b"")
        for name in self._proposed_keys.keys() & self._parts.tools.pins.files.keys():
            self._wake_vertices(self._proposed_keys.pop(name))
        due, self._due = self._due, {}
        decisions = {vertex: self._decide_vertex(vertex) for vertex in due if vertex in self._expected}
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
            if digest is not None and not (digest and expected.startswith(digest)):
                return self._await_execution(vertex, False)
            if digest and source.is_shared and source.pin_name not in pins.files:
                if source.pin_name not in self._proposed_keys:  # It binds the tasks that run.
                    self._proposed_keys[source.pin_name] = source.key
                    pins.propose_files({source.pin_name: digest[:VERSION_BYTES]})
                awaited[index] = source
            elif digest is None:
                awaited[index] = source
        if unhashed := {index: source for index, source in awaited.items() if source.key not in self._digests}:
            self._digests.update(dict.fromkeys(source.key for source in unhashed.values()))
            parts.tools.sources.set_hashed_indices(vertex, list(unhashed))
            attempt = parts.attempts.open_auxiliary(vertex, HASH)
            self._executions[attempt] = unhashed
            self._instructions.request_executions([attempt], HASH)
        for source in awaited.values():
            self._waiting.setdefault(source.key, set()).add(vertex)
        return None if awaited else self._await_execution(vertex, True)

    def _await_execution(self, vertex: int, decision: bool) -> bool | None:
        """Other tasks may depend on the vertex's execution, which must end before the task can have another."""
        if (attempt := self._parts.attempts.auxiliary.get(vertex)) is None or attempt not in self._executions:
            return decision
        self._waiting.setdefault(next(iter(self._executions[attempt].values())).key, set()).add(vertex)
        return None
