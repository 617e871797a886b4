"""How much this scheduler has assigned to each worker, and how much more each should get."""

from collections.abc import Mapping
from math import inf

from forerun.messages.worker import Occupancy
from forerun.placement.registry import Worker

PREFETCH_S = 0.2  # Work queued behind each slot. It covers a round trip and lets reports and dispatches batch.
MAX_PREFETCH_S = 0.4  # It grows to this while at least as much work remains to be launched.
# While inputs are transferred, at least this much is queued, so that the transfers overlap the running execution.
TRANSFER_PREFETCH_COUNT = 4
MAX_TRANSFER_PREFETCH_S = 10.0
# Limits for one worker and for all of them, unless MAX_PREFETCH_PER_SLOT allows more. The results of everything
# prefetched can arrive in one iteration of the event loop, and commits and heartbeats wait for that iteration.
MAX_PREFETCH_COUNT = 1024
MAX_TOTAL_PREFETCH_COUNT = 8192
MAX_PREFETCH_PER_SLOT = 24
# Slots that other schedulers leave idle are used only once they have been idle for this many times the duration of the
# transfers that they would need. Otherwise the first of several references would go to every worker.
SURPLUS_DELAY_FACTOR = 3
MAX_SURPLUS_DELAY_S = 30.0
FULL_DISK_USAGE = 0.8  # Above this share of its disk budget, a worker causes no launches and is chosen last.
FULL_DISK_WAIT_S = 1e6
UNKNOWN_DURATION_S = 60.0  # Assumed until an execution has ended.
MIN_FRAME_WORK_S = 0.0005  # Spreading less work than this over more workers costs more than it gains.


class WorkerLoad:
    def __init__(self, worker: Worker) -> None:
        self.worker = worker
        self.cpus = 0  # This and memory_mb sum over the running and queued executions.
        self.memory_mb = 0
        self.foreign_slots = 0
        self.long_running: dict[int, float] = {}  # The latest Occupancy.elapsed_s, in order of start.
        self.disk_usage = 0.0
        self.execution_count = 0
        self.share = 0  # Slots that this scheduler should keep busy.
        self.prefetch_limit = 0
        self.window = 0  # share plus prefetch.
        self.mean_duration_s = inf
        self.progress_at = 0.0  # When it last ended an execution, or was given one while it had none.
        self.transfer_ends_at = 0.0  # An estimate, for the inputs that were assigned since it last ended an execution.

    @property
    def free_slots(self) -> int:
        return self.worker.size.slots - self.foreign_slots - self.cpus

    @property
    def is_overcommitted(self) -> bool:
        return not self.can_start(0, 0)

    @property
    def is_disk_full(self) -> bool:
        return self.disk_usage > FULL_DISK_USAGE

    @property
    def min_batch_count(self) -> int:
        return int(MIN_FRAME_WORK_S / self.mean_duration_s)

    @property
    def can_queue(self) -> bool:
        """A worker accepts one execution beyond its capacity and then nothing more, so large tasks do not starve."""
        return self.cpus <= max(self.window, self.worker.size.slots) and self.memory_mb <= self.worker.size.memory_mb

    def can_start(self, cpus: int, memory_mb: int) -> bool:
        return self.free_slots >= cpus and self.memory_mb + memory_mb <= self.worker.size.memory_mb


class LoadTable:
    def __init__(self) -> None:
        self.by_name: dict[str, WorkerLoad] = {}
        self.idle: dict[WorkerLoad, None] = {}  # Ordered set of the workers with a free slot in this scheduler's share.
        self.spare: dict[WorkerLoad, None] = {}  # Ordered set of the workers with capacity in their window.
        self.has_transfers = False
        self.are_peers_idle = False  # The other schedulers leave most of their slots unused.
        self.shared_slot_count = 0
        self.share_version = 0
        self.mean_duration_s = 0.0  # This and the next are over all workers.
        self.longest_duration_s = 0.0
        self.slot_busy_s = 0.0  # How long an average slot of the share has executed in all.
        self.occupancy_version = 0
        self._prefetch_s = PREFETCH_S
        self._shared: list[WorkerLoad] = []
        self._surplus_delay_s = 0.0
        self._surplus_delay_expires_at = -inf

    def add_worker(self, worker: Worker) -> None:
        """Also call this when a known worker reconnects."""
        self.record_occupancy(self.by_name.setdefault(worker.name, WorkerLoad(worker)), Occupancy(0, {}))

    def remove_worker(self, name: str) -> None:
        del self.by_name[name]

    def set_shares(self, shares: Mapping[Worker, int]) -> None:
        previous, self._shared = self._shared, [self.by_name[worker.name] for worker in shares]
        prefetch_limit = min(MAX_PREFETCH_COUNT, MAX_TOTAL_PREFETCH_COUNT // max(len(shares), 1))
        for load in previous + self._shared:
            load.share, load.prefetch_limit = shares.get(load.worker, 0), prefetch_limit
            self._update_window(load)
        self.has_transfers &= bool(shares)
        self.shared_slot_count = sum(shares.values())
        self.share_version += previous != self._shared

    def count_idle_slots(self) -> int:
        return sum([min(load.share - load.cpus, load.free_slots) for load in self.idle])

    def set_peers_idle(self, are_idle: bool) -> None:
        self.are_peers_idle = are_idle

    def estimate_wait(self, load: WorkerLoad, cpus: int, memory_mb: int, now: float) -> float:
        """Return the seconds until the worker would start one more execution."""
        duration_s = self.mean_duration_s or UNKNOWN_DURATION_S
        # Outside the share, another scheduler keeps its window full.
        wait_s = 0.0 if load.share else PREFETCH_S + duration_s * (1 + TRANSFER_PREFETCH_COUNT)
        if load.disk_usage > FULL_DISK_USAGE:
            wait_s += FULL_DISK_WAIT_S * load.disk_usage
        if load.can_start(cpus, memory_mb):
            return wait_s
        # An execution that has run for long is expected to run for as long again.
        queued_share = max(cpus - load.free_slots, 1) / load.worker.size.slots
        return (
            wait_s
            + queued_share * duration_s
            + (max(now - load.progress_at, load.transfer_ends_at - now) if load.cpus else 0)
        )

    def add_load(self, load: WorkerLoad, cpus: int, memory_mb: int, now: float) -> None:
        """The worker goes last in `idle` and `spare`, so that pairs keep changing."""
        if not load.cpus:
            load.progress_at = now
        load.cpus += cpus
        load.memory_mb += memory_mb
        self.idle.pop(load, None)
        self.spare.pop(load, None)
        self._update_availability(load)

    def remove_load(self, name: str, cpus: int, memory_mb: int) -> None:
        load = self.by_name[name]
        load.cpus -= cpus
        load.memory_mb -= memory_mb
        self._update_availability(load)

    def record_durations(self, load: WorkerLoad, count: int, total_s: float, now: float) -> None:
        load.execution_count += count
        self.slot_busy_s += total_s / (self.shared_slot_count or 1)
        load.progress_at, load.transfer_ends_at = now, 0.0
        mean_s = max(total_s / count, 1e-6)
        self.longest_duration_s = max(self.longest_duration_s, mean_s)
        self.mean_duration_s += (mean_s - self.mean_duration_s) * (count / (count + 64) if self.mean_duration_s else 1)
        previous_s = mean_s if load.mean_duration_s == inf else load.mean_duration_s
        load.mean_duration_s = previous_s + (mean_s - previous_s) * count / (count + 16)
        self._update_window(load)

    def record_backlog(self, execution_count: int) -> None:
        """Set the prefetch of later windows from the number of executions that have no worker."""
        backlog_s = 0 if self.has_transfers else execution_count * self.mean_duration_s / (self.shared_slot_count or 1)
        self._prefetch_s = min(max(backlog_s, PREFETCH_S), MAX_PREFETCH_S)

    def estimate_queued_time(self) -> float:
        """Return the seconds of work behind a slot whose window is full, or 0 unless a backlog keeps it full."""
        if self.idle or self._prefetch_s == PREFETCH_S or not self._shared:
            return 0.0
        load = self._shared[0]
        queued_s = min((load.window / load.share - 1) * self.mean_duration_s, self._prefetch_s)
        return queued_s if queued_s > PREFETCH_S / 2 else 0.0  # Instant tasks have large frames anyway.

    def record_transfer(self) -> None:
        self.has_transfers = True

    def record_planned_transfer(self, load: WorkerLoad, duration_s: float, now: float) -> None:
        load.transfer_ends_at = max(load.transfer_ends_at, now + duration_s)
        delay_s = min(SURPLUS_DELAY_FACTOR * duration_s, MAX_SURPLUS_DELAY_S)
        if now + delay_s > self._surplus_delay_expires_at:
            self._surplus_delay_s, self._surplus_delay_expires_at = delay_s, now + delay_s

    def get_surplus_delay(self, now: float) -> float:
        return self._surplus_delay_s if now < self._surplus_delay_expires_at else 0.0

    def record_disk_usage(self, name: str, disk_usage: float) -> None:
        self.by_name[name].disk_usage = disk_usage

    def record_recall(self, load: WorkerLoad, stops_prefetch: bool, now: float) -> None:
        load.progress_at = now
        if stops_prefetch:
            load.mean_duration_s = inf
            self._update_window(load)

    def record_occupancy(self, load: WorkerLoad, occupancy: Occupancy) -> None:
        self.occupancy_version += load.foreign_slots != occupancy.foreign_slots
        load.foreign_slots, load.long_running = occupancy.foreign_slots, occupancy.elapsed_s
        self._update_availability(load)

    def _update_window(self, load: WorkerLoad) -> None:
        limit = max(load.prefetch_limit, MAX_PREFETCH_PER_SLOT * load.share)
        depth = self._prefetch_s / load.mean_duration_s
        if self.has_transfers:
            depth = max(depth, min(TRANSFER_PREFETCH_COUNT, MAX_TRANSFER_PREFETCH_S / load.mean_duration_s))
        load.window = load.share + min(int(load.share * depth), limit)
        self._update_availability(load)

    def _update_availability(self, load: WorkerLoad) -> None:
        size = load.worker.size
        if load.cpus < load.window and load.memory_mb <= size.memory_mb:
            self.spare[load] = None
            if load.cpus < load.share and load.cpus + load.foreign_slots < size.slots:
                self.idle[load] = None
                return
        else:
            self.spare.pop(load, None)
        self.idle.pop(load, None)
