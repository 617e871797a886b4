"""What each worker has granted this scheduler, and how much work should be queued behind a slot."""

from collections import deque
from itertools import count

from forerun.messages.worker import MIN_HORIZON_S, Grant, Occupancy
from forerun.placement.registry import Worker
from forerun.resources import Resources

MAX_HORIZON_S = 0.4  # The horizon grows to this while at least as much work remains to be launched.
# With commands or transfers, it spans the executions that a worker runs or prepares instead: two for each slot, and
# this many more. A longer queue would overlap nothing, and delay each level of a chain that lags.
EXTRA_PREPARED_COUNT = 3
MAX_TRANSFER_HORIZON_S = 10.0
# Shorter executions queue far beyond the prepared ones at any horizon, so a short one only costs them more frames.
MIN_TRANSFER_DURATION_S = MIN_HORIZON_S / 4
# Limits for one worker and for all of them, unless MAX_PREFETCH_PER_SLOT allows more. The results of everything
# prefetched can arrive in one iteration of the event loop, and commits and heartbeats wait for that iteration.
MAX_PREFETCH_COUNT = 1024
MAX_TOTAL_PREFETCH_COUNT = 8192
MAX_PREFETCH_PER_SLOT = 24
# A full queue of *instant* executions ends before a busy scheduler has answered a grant, so they need none.
MAX_INSTANT_S = 0.0002
FULL_DISK_USAGE = 0.8  # Above this share of its disk budget, a worker takes no new attempt and is chosen last.


class WorkerLoad:
    def __init__(self, worker: Worker) -> None:
        self.worker = worker
        self.grant = Grant.from_capacity(
            worker.size.slots, worker.size.memory_mb, worker.hello.resources
        )  # Less what was sent since.
        self.deductions: deque[tuple[int, int, float, Resources]] = deque()  # Those beyond grant.dispatch_count.
        self.takes_instant = False  # It counts as spare even if its grant is not fillable.
        self.long_running: dict[int, float] = {}  # The latest Occupancy.elapsed_s.
        self.blocked: list[int] = []  # The latest Occupancy.blocked.
        self.disk_usage = 0.0
        self.has_disk_shortage = False  # As in Pong.
        self.is_freeing_space = False
        self.awaits_store_space = False  # It lacks space, and holds last copies that the stores have no space for.
        self.execution_count = 0
        self.use_number = 0  # Higher for a worker that was used later.

    @property
    def is_disk_full(self) -> bool:
        return self.disk_usage > FULL_DISK_USAGE

    def record_disk_check(self, is_freeing_space: bool, awaits_store_space: bool) -> None:
        self.is_freeing_space, self.awaits_store_space = is_freeing_space, awaits_store_space


class LoadTable:
    def __init__(self) -> None:
        self.by_name: dict[str, WorkerLoad] = {}
        self.spare: dict[WorkerLoad, None] = {}  # The workers whose grant is fillable, least recently used first.
        self.idle: dict[WorkerLoad, None] = {}  # Those of them with an idle slot.
        self.full: dict[WorkerLoad, None] = {}  # The workers whose disk is full.
        self.with_shortage: dict[WorkerLoad, None] = {}  # Those with has_disk_shortage.
        self._use_numbers = count(1)
        self._has_transfers = False
        self.has_commands = False
        self.even_batch_size = 1  # Spreads the backlog over the workers in `spare`.
        self.backlog_s = 0.0  # Until the last waiting execution starts.
        self.horizon_s = MIN_HORIZON_S
        self.mean_duration_s = 0.0  # Of the recent executions.
        self._max_depth = float(MAX_PREFETCH_COUNT)

    @property
    def has_transfers(self) -> bool:
        """Whether executions have fetched inputs, and take long enough for that to set the horizon."""
        return self._has_transfers and self.mean_duration_s > MIN_TRANSFER_DURATION_S

    def add_worker(self, worker: Worker) -> None:
        """Also call this when a known worker reconnects."""
        load = self.by_name.setdefault(worker.name, WorkerLoad(worker))
        load.grant, load.long_running = (
            Grant.from_capacity(worker.size.slots, worker.size.memory_mb, worker.hello.resources),
            {},
        )
        load.blocked = []
        load.deductions.clear()
        self._update_availability(load)

    def remove_worker(self, name: str) -> None:
        self.full.pop(self.by_name[name], None)
        self.with_shortage.pop(self.by_name[name], None)
        self.drop_grant(self.by_name.pop(name))

    def count_idle_slots(self) -> int:
        return sum([load.grant.idle_slots for load in self.idle if load.worker.is_responsive])

    # Grants

    def record_grant(self, load: WorkerLoad, grant: Grant) -> None:
        for _ in range(min(grant.dispatch_count - load.grant.dispatch_count, len(load.deductions))):
            load.deductions.popleft()
        load.grant, load.takes_instant = grant, 0 < self.mean_duration_s < MAX_INSTANT_S
        for deduction in load.deductions:
            grant.deduct_executions(*deduction)
        self._update_availability(load)

    def drop_grant(self, load: WorkerLoad) -> None:
        load.grant.mark_lapsed()
        load.takes_instant = False
        self._update_availability(load)

    def deduct_executions(
        self, load: WorkerLoad, cpus: int, memory_mb: int, weight: float, resources: Resources = ()
    ) -> None:
        """The worker goes last in `spare` and `idle`, so that pairs keep changing."""
        load.grant.deduct_executions(cpus, memory_mb, weight, resources)
        self.spare.pop(load, None)
        self.idle.pop(load, None)
        load.use_number = next(self._use_numbers)
        self._update_availability(load)

    def restore_grant(self, load: WorkerLoad, grant: Grant) -> None:
        """Undo deduct_executions, given a copy of the earlier grant."""
        load.grant = grant
        self._update_availability(load)

    def record_dispatch(
        self, load: WorkerLoad, cpus: int, memory_mb: int, weight: float, resources: Resources = ()
    ) -> None:
        """Deduct a message's executions, also from the grants that the worker sends before it has received them."""
        self.deduct_executions(load, cpus, memory_mb, weight, resources)
        load.deductions.append((cpus, memory_mb, weight, resources))

    def _update_availability(self, load: WorkerLoad) -> None:
        grant = load.grant
        if (
            (grant.is_fillable or load.takes_instant)
            and grant.slots > 0
            and (grant.slot_credit > 0 or (grant.slots > 1 and grant.memory_credit > 0))
        ):
            self.spare[load] = None
            if grant.idle_slots > 0:
                self.idle[load] = None
                return
        else:
            self.spare.pop(load, None)
        self.idle.pop(load, None)

    # The horizon

    def record_backlog(self, execution_count: int, slot_count: float, slots_per_worker: float) -> None:
        """Set the horizon from the number of executions that wait for slot_count slots."""
        limit_s, self._max_depth = MAX_HORIZON_S, MAX_TOTAL_PREFETCH_COUNT / max(slot_count, 1)
        if self.has_transfers or (self.has_commands and self.mean_duration_s > MIN_HORIZON_S):
            depth = 2 + EXTRA_PREPARED_COUNT / max(slots_per_worker, 1)
            limit_s = min(depth * self.mean_duration_s, MAX_TRANSFER_HORIZON_S)
        self.even_batch_size = execution_count // (len(self.spare) or 1) + 1
        self.backlog_s = execution_count * self.mean_duration_s / max(slot_count, 1)
        self.horizon_s = max(min(self.backlog_s, limit_s), MIN_HORIZON_S)

    def get_min_duration_s(self, load: WorkerLoad, horizon_s: float) -> float:
        """Return the duration that a shorter execution counts as, which bounds the length of the worker's queue."""
        depth = min(MAX_PREFETCH_COUNT / load.worker.size.slots, self._max_depth)
        return horizon_s / max(depth, MAX_PREFETCH_PER_SLOT)

    def estimate_queued_s(self) -> float:
        """Return the work behind a slot of a typical worker whose grant is filled."""
        load = next(iter(self.by_name.values()), None)
        min_duration_s = self.get_min_duration_s(load, self.horizon_s) if load else self.horizon_s
        return self.horizon_s * min(self.mean_duration_s / min_duration_s, 1)

    def record_preparations(self, has_transfers: bool, has_commands: bool) -> None:
        self._has_transfers |= has_transfers
        self.has_commands |= has_commands

    def forget_preparations(self) -> None:
        self._has_transfers = self.has_commands = False

    # Reports

    def record_durations(self, load: WorkerLoad, count: int, total_s: float) -> None:
        load.execution_count += count
        mean_s = max(total_s / count, 1e-6)
        self.mean_duration_s += (mean_s - self.mean_duration_s) * (count / (count + 64) if self.mean_duration_s else 1)

    def record_disk_usage(self, name: str, disk_usage: float) -> None:
        load = self.by_name[name]
        load.disk_usage = disk_usage
        if load.is_disk_full:
            self.full[load] = None
        else:
            self.full.pop(load, None)

    def record_disk_shortage(self, name: str, has_disk_shortage: bool) -> None:
        load = self.by_name[name]
        load.has_disk_shortage = has_disk_shortage
        if has_disk_shortage:
            self.with_shortage[load] = None
        else:
            self.with_shortage.pop(load, None)

    def record_occupancy(self, load: WorkerLoad, occupancy: Occupancy) -> None:
        load.long_running, load.blocked = occupancy.elapsed_s, occupancy.blocked
