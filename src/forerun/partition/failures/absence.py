"""Decides how long to wait for the absent holders of needed outputs (journal/absent-holders.md)."""

from collections import Counter
from math import inf

from forerun.costs.waiting import compute_max_wait_s
from forerun.job.format.graph import HUB_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.partition.checkpoints.redo import RedoCost, RedoCosts
from forerun.partition.checkpoints.table import LISTING_POLL_INTERVAL_S, CheckpointTable
from forerun.partition.interfaces import Instructions, Replicas
from forerun.partition.state.outputs import OutputTable


class AbsentOutputs:
    """The job cannot end without the awaited outputs, so they are awaited only for as long as redoing them would take.

    That holds although other work fills the slots. Once holders return, the rest get as long again as those took.
    """

    def __init__(
        self,
        partition_count: int,
        tasks: TaskTable,
        outputs: OutputTable,
        checkpoints: CheckpointTable,
        redo_costs: RedoCosts,
        replicas: Replicas,
        instructions: Instructions,
    ) -> None:
        self.awaited: dict[int, RedoCost] = {}  # By vertex.
        self.return_deadline = -inf  # Until then, the holders of outputs that are recomputed early are still expected.
        self._partition_count = partition_count
        self._tasks = tasks
        self._outputs = outputs
        self._checkpoints = checkpoints
        self._redo_costs = redo_costs
        self._replicas = replicas
        self._instructions = instructions
        self._unrecomputable: set[int] = set()  # Vertices whose recomputation has failed.
        self._total_work_s = 0.0
        self._return_chance = 1.0  # Halved by each wait in vain, because replaced workers never return.
        self._returned_at = -inf  # When an awaited output last came back. Others are then likely to follow.
        self._lost_until = -inf  # Holders that have been absent since this time have already cost one full wait.
        self._suspension_counts = Counter[int]()  # By vertex: the failed reads that have suspended its checkpoint.
        self._bypass_counts = Counter[int]()
        self._bypass_deadlines: dict[int, float] = {}

    def select_lost(self, vertices: list[int], blocking: set[int], revocable: set[int], now: float) -> list[int]:
        """Return those of the unavailable outputs of own tasks that are not worth waiting for.

        A hub, or one of blocking, can leave every slot idle by itself, so only its own cost counts.
        Recomputing one of revocable discards nothing, and ends if a holder returns. It therefore costs only its work.
        """
        absence_times = {vertex: self._get_absent_since(vertex, now) for vertex in vertices}
        self._add_costs(
            [each for each, since in absence_times.items() if since > -inf and each not in self.awaited], now
        )
        slot_count = self._replicas.measure_fleet().slot_count // self._partition_count
        lost, is_in_vain = [], False
        for vertex, since in absence_times.items():
            if self._requires_checkpoint(vertex):
                continue
            if since > -inf:
                is_blocking = vertex in blocking or self._tasks.flags[vertex] & HUB_FLAG
                is_pooled = since > self._lost_until and not is_blocking
                work_s = self._return_chance * self._total_work_s * is_pooled
                cost = self.awaited[vertex]
                min_wait_s = min(cost.path_s, cost.work_s / max(slot_count, 1)) if vertex in revocable else cost.path_s
                max_wait_s = compute_max_wait_s(work_s, min_wait_s, slot_count)
                max_wait_s = max(max_wait_s, min(self._returned_at - since, work_s))
                if now <= max(since, self._returned_at) + max_wait_s:
                    continue
                self.return_deadline = max(self.return_deadline, max(since, self._returned_at) + cost.path_s)
                if is_pooled:
                    self._lost_until, is_in_vain = since, True
            lost.append(vertex)
        self._return_chance /= 1 + is_in_vain
        for vertex in lost:
            self.end_wait(vertex, has_returned=False)
        return lost

    def end_wait(self, vertex: int, has_returned: bool) -> None:
        if cost := self.awaited.pop(vertex, None):
            self._total_work_s -= cost.work_s
            if has_returned:
                self._returned_at, self._return_chance = self._instructions.get_time(), 1

    def record_failed_checkpoint(self, vertex: int) -> None:
        """A checkpoint that its store lists, but that workers cannot read, is bypassed like an absent one.

        A failed read suspends it until the store's next listing, and only that time counts as waiting.
        """
        waited_s = self._suspension_counts[vertex] * LISTING_POLL_INTERVAL_S
        if not self._requires_checkpoint(vertex) and waited_s > self._redo_costs.estimate_recomputation(vertex).path_s:
            del self._suspension_counts[vertex]
            self._checkpoints.bypass_checkpoint(vertex)
            self._bypass_counts[vertex] += 1
            timeout_s = waited_s * (2 << self._bypass_counts[vertex])
            self._bypass_deadlines[vertex] = self._instructions.get_time() + timeout_s
        else:
            self._suspension_counts[vertex] += 1
            self._checkpoints.suspect_checkpoint(vertex)

    def end_expired_bypasses(self, now: float) -> None:
        """No worker may fit the recomputation. This cancels one that is merely slow, so each timeout doubles."""
        for vertex in [vertex for vertex, deadline in self._bypass_deadlines.items() if deadline <= now]:
            del self._bypass_deadlines[vertex]
            self._checkpoints.end_bypass(vertex)

    def await_checkpoint(self, vertex: int) -> bool:
        """After a failed recomputation, wait for any checkpoint without a timeout. Returns whether one may exist."""
        self._unrecomputable.add(vertex)
        self._checkpoints.end_bypass(vertex)
        return self._requires_checkpoint(vertex)

    def has_absent_store(self) -> bool:
        return self._checkpoints.has_absent_store

    def _requires_checkpoint(self, vertex: int) -> bool:
        return vertex in self._unrecomputable and self._checkpoints.may_hold_output(vertex)

    def _get_absent_since(self, vertex: int, now: float) -> float:
        if (blob := self._outputs.find_blob(vertex)) is None:
            return self._checkpoints.get_absent_since(vertex, now)
        return max(
            self._replicas.get_absent_since(blob.task, blob.digest), self._checkpoints.get_absent_since(vertex, now)
        )

    def _add_costs(self, vertices: list[int], now: float) -> None:
        self._redo_costs.update_costs()
        rollbacks = self._redo_costs.estimate_rollbacks(filter(self._tasks.is_live, vertices), now)
        for vertex in vertices:
            self.awaited[vertex] = rollbacks.get(vertex) or self._redo_costs.estimate_recomputation(vertex)
            self._total_work_s += self.awaited[vertex].work_s
