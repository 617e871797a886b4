"""What placement may know and ask about the outputs of a partition that one worker holds."""

from collections.abc import Container, Iterable, Sequence
from itertools import filterfalse

import numpy as np

from forerun.lineage.tasks import COMMITTED, VERIFIED
from forerun.partition.components import Components
from forerun.partition.failures.retries import Site
from forerun.partition.state.attempts import AWAITS_AUDIT, AWAITS_PRIMARY, Attempt
from forerun.partition.state.durability import Need
from forerun.partition.state.outputs import BlobOutput


class Holdings:
    """Outputs are named by their task index, as workers name them."""

    def __init__(self, parts: Components) -> None:
        self._parts = parts
        self._get_vertex = parts.tasks.get_vertex

    @property
    def is_committing(self) -> bool:
        return self._parts.planner.is_busy

    def find_blob(self, task: int) -> BlobOutput | None:
        return self._parts.outputs.find_blob(self._get_vertex(task))

    def list_used_blobs(self, attempt: Attempt) -> list[BlobOutput]:
        """Return the blobs that an execution of attempt reads or writes."""
        outputs = self._parts.outputs
        return [*outputs.list_blob_inputs(attempt.vertex), *filter(None, [outputs.find_blob(attempt.vertex)])]

    def is_verified(self, task: int) -> bool:
        attempt = self._parts.attempts.live.get(vertex := self._get_vertex(task))
        return attempt.is_logged if attempt else self._parts.tasks.states[vertex] in (VERIFIED, COMMITTED)

    def is_own(self, task: int) -> bool:
        return self._get_vertex(task) < self._parts.tasks.task_count

    def is_usable(self, task: int, digest: bytes, running_vertices: Container[int]) -> bool:
        """Return False for the output of a stale, void or unadopted execution."""
        parts, vertex = self._parts, self._get_vertex(task)
        blob, attempt = parts.outputs.find_blob(vertex), parts.attempts.live.get(vertex)
        if not self.is_own(task):  # The producer's partition may yet announce this digest.
            return not blob or blob.digest == digest or parts.tasks.states[vertex] != COMMITTED
        return (
            vertex in running_vertices
            or (self.is_verified(task) and digest == parts.outputs.get_digest(vertex))
            or (attempt is not None and digest in (attempt.digest, attempt.audit_digest))
        )

    def may_drop_copy(self, task: int, remaining_count: int, need: Need) -> bool:
        return self._parts.outputs.may_drop_copy(self._get_vertex(task), remaining_count, need)

    def is_last_unaudited(self, task: int) -> bool:
        """Return whether its attempt awaits one execution, which has its inputs, and no consumer's does."""
        live, vertex = self._parts.attempts.live, self._get_vertex(task)

        def has_one_result(each: int) -> bool:
            return each in live and live[each].phase in (AWAITS_PRIMARY, AWAITS_AUDIT)

        tasks, is_available = self._parts.tasks, self._parts.outputs.is_available
        is_repeatable = has_one_result(vertex) and all(map(is_available, tasks.get_inputs(vertex)))
        return is_repeatable and not any(map(has_one_result, tasks.get_consumers(vertex)))

    def find_unique_output(self, task: int) -> BlobOutput | None:
        """Return the output of an own task if it is needed and no majority of stores holds it."""
        outputs, vertex = self._parts.outputs, self._get_vertex(task)
        blob = outputs.find_blob(vertex)
        is_unique = blob and self.is_own(task) and not outputs.is_durable(vertex) and outputs.is_needed(vertex)
        return blob if is_unique else None

    def is_checkpointed(self, task: int) -> bool:
        return self._parts.outputs.is_checkpointed(self._get_vertex(task))

    def estimate_loss_s(self, task: int) -> float:
        """Return the expected work of recomputing an output that has one copy, at the job's turnover of workers."""
        parts = self._parts
        return parts.checkpoints.turnover * parts.redo_costs.estimate_recomputation(self._get_vertex(task)).work_s

    def spill_outputs(self, tasks: Iterable[int], count: int) -> bool:
        """Request checkpoints of the count outputs whose consumers launch last. Returns whether one is due."""
        parts = self._parts

        def is_awaited(vertex: int) -> bool:
            consumers = parts.tasks.get_consumers(vertex)
            return any(parts.tasks.is_live(each) or each in parts.attempts.auxiliary for each in consumers)

        ranked = sorted(map(self._get_vertex, tasks), key=lambda each: (is_awaited(each), parts.levels[each], -each))
        return parts.checkpoints.rescue_outputs(np.array(ranked[:count], np.int32))

    def copy_to_stores(self, tasks: Sequence[int]) -> bool:
        """Returns whether one of the outputs awaits its copy on a store, or may do so after the next commit."""
        parts = self._parts
        vertices = np.array(tasks, np.int32) - np.int32(parts.tasks.first_task)
        vertices = vertices[(vertices >= 0) & (vertices < parts.tasks.task_count)]
        if parts.checkpoints.rescue_outputs(vertices):
            return True
        unstored = filterfalse(parts.outputs.is_checkpointed, vertices.tolist())
        return parts.planner.is_busy and any(
            parts.tasks.is_live(vertex) or vertex in parts.copier.requested or parts.outputs.is_stored(vertex)
            for vertex in unstored
        )

    def stop_speculation(self, tasks: Iterable[int], site: Site) -> bool:
        """Roll back the last speculative attempt of tasks. Returns whether there is one.

        No store may take such outputs, and they can leave no space for the audits that would verify them.
        """
        parts = self._parts
        attempts = filter(None, map(parts.attempts.live.get, map(self._get_vertex, tasks)))
        speculative = (each for each in attempts if parts.tasks.unverified_counts[each.vertex])
        if attempt := max(speculative, key=lambda each: parts.levels[each.vertex], default=None):
            parts.failures.stop_speculation(attempt, site, "was rolled back for its disk space")
        return attempt is not None
