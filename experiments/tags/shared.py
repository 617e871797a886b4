"""Schemes that keep the exact record once, in the production Lineage, and differ only in what travels."""

from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np
from forerun.lineage.attempt import Attempt
from forerun.lineage.records import PRODUCED
from msgspec import msgpack

from experiments.tags.scenarios import SLOT_COUNT
from experiments.tags.scheme import ID_BYTES, Revocation, Scheme
from experiments.tags.trace import Trace, create_lineage
from forerun.job.format.graph import HUB_FLAG
from forerun.lineage.tags import HUB_BYTES, contains_hub, encode_hub, split_hubs


class HandleAndHubs(Scheme):
    """The production scheme."""

    uses_hubs = True

    def __init__(self, trace: Trace) -> None:
        graph = trace.graph if self.uses_hubs else replace(trace.graph, flags=np.zeros_like(trace.graph.flags))
        self.lineage = create_lineage(graph)
        self.attempts = self.lineage.attempts

    def finish_tag(self, attempt: Attempt, inputs: Sequence[int]) -> int:
        """Return the encoded size of the tag of a new attempt."""
        return len(msgpack.encode((attempt.id, attempt.hubs))) - 1  # Two fields of a larger record.

    def launch_attempt(self, task: int, serial: int, inputs: Sequence[int]) -> int:
        attempt = self.lineage.open_attempt(task, 0, 0)
        self.lineage.mark_produced([task])
        self.lineage.runnable.clear()
        return self.finish_tag(attempt, inputs)

    def verify_attempt(self, task: int) -> None:
        self.lineage.advance_frontier([self.attempts[task]], bool)

    def supersede_attempt(self, task: int) -> None:
        if attempt := self.attempts[task]:
            self.lineage.roll_back([attempt])

    def find_dependents(self, task: int) -> Iterable[int]:
        offsets, consumers = self.lineage.consumer_offsets, self.lineage.consumers
        queue, visited = [task], {task}
        for node in queue:
            for consumer in consumers[offsets[node] : offsets[node + 1]]:
                if self.attempts[consumer] and consumer not in visited:
                    visited.add(consumer)
                    queue.append(consumer)
        return queue

    def find_ancestors(self, task: int) -> Iterable[int]:
        return [task, *(attempt.node for attempt in self.lineage.walk_tag(task))]

    def plan_revocation(self, superseded: Sequence[int]) -> Revocation:
        hub = encode_hub(self.attempts[superseded[0]].id)
        return Revocation(HUB_BYTES, sum(contains_hub(self.attempts[task].hubs, hub) for task in superseded))


class DirectDependencies(HandleAndHubs):
    """The attempt's id and the ids of its unverified direct inputs."""

    uses_hubs = False

    def finish_tag(self, attempt: Attempt, inputs: Sequence[int]) -> int:
        return len(msgpack.encode([attempt.id, *[self.attempts[each].id for each in inputs]]))

    def plan_revocation(self, superseded: Sequence[int]) -> Revocation:
        start, stop = self.lineage.consumer_offsets[superseded[0] : superseded[0] + 2]
        return Revocation(ID_BYTES, 1 + sum(bool(self.attempts[each]) for each in self.lineage.consumers[start:stop]))


class RestartedHubs(HandleAndHubs):
    """A hub that does not fit in its own tag starts a new list. Superseded hubs are revoked unless already covered."""

    def starts_list(self, attempt: Attempt) -> bool:
        return not contains_hub(attempt.hubs, encode_hub(attempt.id))

    def finish_tag(self, attempt: Attempt, inputs: Sequence[int]) -> int:
        if self.lineage.flags[attempt.node] & HUB_FLAG and self.starts_list(attempt):
            attempt.hubs = encode_hub(attempt.id)
        return super().finish_tag(attempt, inputs)

    def plan_revocation(self, superseded: Sequence[int]) -> Revocation:
        attempts = [self.attempts[task] for task in superseded]
        revoked: set[bytes] = set()
        for attempt in attempts:
            if self.lineage.flags[attempt.node] & HUB_FLAG and revoked.isdisjoint(split_hubs(attempt.hubs)):
                revoked.add(encode_hub(attempt.id))
        covered_count = sum(not revoked.isdisjoint(split_hubs(attempt.hubs)) for attempt in attempts)
        return Revocation(HUB_BYTES * len(revoked), covered_count)


class NearestHubs(RestartedHubs):
    """Every hub starts a new list."""

    def starts_list(self, attempt: Attempt) -> bool:
        return True


class RangeRevocation(HandleAndHubs):
    """The tag is the handle alone. A revocation names ranges of task indices that hold no unaffected live attempt."""

    uses_hubs = False

    def finish_tag(self, attempt: Attempt, inputs: Sequence[int]) -> int:
        return len(msgpack.encode(attempt.id))

    def plan_revocation(self, superseded: Sequence[int]) -> Revocation:
        # A range costs two ids per worker and saves two per attempt, so it must cover SLOT_COUNT attempts.
        if len(superseded) < SLOT_COUNT:
            return Revocation(0, 0)
        is_unaffected = np.frombuffer(self.lineage.states, np.uint8) == PRODUCED
        is_unaffected[superseded] = False
        range_sizes = np.bincount(np.searchsorted(np.flatnonzero(is_unaffected), superseded))
        range_sizes = range_sizes[range_sizes >= SLOT_COUNT]
        return Revocation(2 * ID_BYTES * len(range_sizes), int(range_sizes.sum()))
