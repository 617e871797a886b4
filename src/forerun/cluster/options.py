"""The size of a local cluster, with defaults that fit the machine."""

from collections.abc import Mapping
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from forerun.config import check_member_counts, check_stand_ins
from forerun.errors import InvalidInputError
from forerun.gpus import resolve_worker_resources
from forerun.machine import get_core_count, get_task_memory_mb

MAX_LOCAL_WORKERS = 2000
MAX_SLOTS = 4096

_MAX_DEFAULT_WORKERS = 8
_MAX_DEFAULT_SCHEDULERS = 16
_CORES_PER_SCHEDULER = 4
# Many workers on one machine overcommit its memory rather than each being too small for an ordinary command.
_MIN_DEFAULT_MEMORY_MB = 2048


class ClusterSize(Struct, frozen=True, kw_only=True):
    """ClusterOptions with every default filled in."""

    workers: int
    slots: int
    schedulers: int
    stores: int
    memory_mb: int
    disk_mb: int | None = None  # None follows the free space.
    corrupt_rates: dict[str, float]
    slowdowns: dict[str, float]
    resources: dict[str, int] | None = None  # As declared, without the detected GPUs.


class ClusterOptions(Struct, frozen=True, kw_only=True):
    """None selects the default for a new cluster, and the recorded value for an existing one."""

    workers: int | None = None
    slots: int | None = None  # Per worker.
    schedulers: int | None = None
    stores: int | None = None
    memory_mb: int | None = None  # Per worker.
    disk_mb: int | None = None  # Per worker.
    resources: Mapping[str, int] | None = None  # Per worker.
    corrupt_rates: Mapping[str, float] | None = None  # Worker name -> NodeConfig.corrupt_rate.
    slowdowns: Mapping[str, float] | None = None  # Worker name -> NodeConfig.slowdown.
    bucket: str | None = None  # s3://BUCKET/PREFIX. An existing cluster without one gains it.

    def resolve_defaults(self) -> ClusterSize:
        """Raises InvalidInputError for a value out of range."""
        core_count = get_core_count()
        workers = _resolve_count("workers", self.workers, min(core_count, _MAX_DEFAULT_WORKERS), 2, MAX_LOCAL_WORKERS)
        slots = _resolve_count("slots", self.slots, core_count // workers, 1, MAX_SLOTS)
        total_mb = get_task_memory_mb()
        default_mb = max(total_mb // workers, min(total_mb, _MIN_DEFAULT_MEMORY_MB))
        schedulers = self.schedulers
        if schedulers is None:
            useful_count = min(core_count // _CORES_PER_SCHEDULER, workers * slots // 3, _MAX_DEFAULT_SCHEDULERS)
            schedulers = max(useful_count, min(core_count, 2))  # The second scheduler provides failover.
        size = ClusterSize(
            workers=workers,
            slots=slots,
            schedulers=schedulers,
            stores=3 if self.stores is None else self.stores,
            memory_mb=_resolve_count("memory_mb", self.memory_mb, default_mb, 1, 1 << 30),
            disk_mb=None if self.disk_mb is None else _resolve_count("disk_mb", self.disk_mb, 1, 1, 1 << 40),
            corrupt_rates=dict(self.corrupt_rates or {}),
            slowdowns=dict(self.slowdowns or {}),
            resources=dict(self.resources) if self.resources else None,
        )
        resolve_worker_resources(size.resources or {})
        check_member_counts(size.stores, size.schedulers)
        for name in size.corrupt_rates | size.slowdowns:
            if name not in list_worker_names(workers):
                raise InvalidInputError(f"unknown worker {name!r}; the workers are worker-0 to worker-{workers - 1}")
            check_stand_ins(size.corrupt_rates.get(name, 0.0), size.slowdowns.get(name, 1.0))
        return size

    def fit_task(self, cpus: int, memory_mb: int) -> Self:
        """Replace the defaults with fewer, larger workers if a task needs them, as far as the machine allows."""
        size, core_count = self.resolve_defaults(), get_core_count()
        fitting_count = min(size.workers, core_count // cpus, get_task_memory_mb() // (memory_mb or 1))
        workers = self.workers or max(fitting_count, 2)
        slots = self.slots or max(core_count // workers, min(cpus, core_count))
        return replace(self, workers=workers, slots=slots, schedulers=size.schedulers)


def list_worker_names(worker_count: int) -> list[str]:
    return [f"worker-{index}" for index in range(worker_count)]


def _resolve_count(name: str, value: int | None, default: int, minimum: int, maximum: int) -> int:
    if value is None:
        return max(default, minimum)
    if not minimum <= value <= maximum:
        raise InvalidInputError(f"{name} must be at least {minimum} and at most {maximum}, got {value}")
    return value
