"""Read-only requests that clients send to schedulers. Replies hold no output bytes or unverified digests."""

from typing import Literal

from msgspec import Struct

from forerun.resources import Resources
from forerun.sink.records import Counters

_MAX_DESCRIBED_ERROR_COUNT = 10

WorkerState = Literal["healthy", "unresponsive", "quarantined", "probation", "draining", "no-sandbox"]
TaskState = Literal[
    "waiting", "ready", "throttled", "running", "unaudited", "audited", "verified", "committed", "failed", "blocked"
]


class GetStatus(Struct, tag=True):
    """Answered by SchedulerStatus."""

    job_key: int | None = None  # None selects every job.
    include_workers: bool = False
    level_count: int = 0  # The job's, to have its tasks counted by level. An append knows only its own.
    include_forecasts: bool = False
    include_finished: bool = False  # The loaded partitions whose summaries are final. level_count implies it.


class LevelCounts(Struct):
    """Task counts indexed by level // levels_per_bin."""

    level_count: int
    levels_per_bin: int
    total: list[int]
    launched: list[int]  # Running, or queued for a slot.
    unverified: list[int]
    committed: list[int]
    blocked: list[int]  # Or failed.
    verified: list[int] = []  # Not committed yet.


class Forecast(Struct):
    """What a partition still has to do, by the job's step costs and the workers that respond now."""

    work_s: float  # For its remaining executions, if they had every slot.
    slot_share: float | None  # What it has had of the slots while it had tasks to launch.
    scarce_work_s: dict[int, float]  # Like work_s, by the bit length of memory_mb, on the slots with that much memory.
    path_s: float  # For its longest chain of remaining tasks.
    unaudited_count: int  # Tasks that await an execution or a verdict.
    mean_verdict_latency_s: float
    last_verdict_s: float  # From now, or from its last execution, until that one's verdict.
    is_uncertain: bool  # Some of its remaining steps are unknown, or it depends mostly on an overdue execution.
    age_s: float = 0


class PartitionStatus(Struct):
    job_key: int
    partition: int
    epoch: int
    ready_count: int  # Includes the launched tasks that wait for a slot.
    throttled_count: int
    running_count: int  # With no output yet, and an execution in a slot.
    unverified_count: int  # With an output that is not verified yet.
    committed_count: int
    counters: Counters
    wait_reasons: list[str]  # Sentences that say what the partition waits for.
    levels: LevelCounts | None
    forecast: Forecast | None = None
    awaited_workers: list[str] = []  # Absent, and the only holders of outputs that tasks need.
    disagreeing_steps: list[str] = []  # Three or more of their tasks have failed an audit, and none has passed one.
    verified_count: int = 0  # Verified, and not committed yet.


class WorkerStatus(Struct):
    """One scheduler's view of a worker. The counts add up over schedulers."""

    name: str
    host: str
    slots: int
    memory_mb: int
    state: WorkerState
    assigned_count: int
    execution_count: int
    blame_count: int
    slowness: str = ""  # What it does far more slowly than the median worker.
    confinement_error: str = ""  # Why it runs no confined command.
    resources: dict[str, int] = {}


class SchedulerStatus(Struct):
    name: str
    partitions: list[PartitionStatus]
    responsive_workers: list[str]
    workers: list[WorkerStatus]  # The connected ones, with include_workers.
    stale_result_count: int  # Over all jobs since the process started, ended jobs included.
    load_errors: dict[int, str] = {}  # Job key -> why a partition that this scheduler owns is not loaded.
    lost_workers: dict[str, float] = {}  # Silent, or disconnected without draining -> seconds since then.
    quarantined_workers: list[str] = []
    incarnation: int = 0
    uptime_s: float = 0

    @property
    def worker_count(self) -> int:
        return len(self.responsive_workers)


class GetWaitingWork(Struct, tag=True):
    """Answered by WaitingWork."""


class WaitingExecutions(Struct):
    """Executions of one size that lack a worker."""

    count: int
    cpus: int = 1
    memory_mb: int = 0
    resources: Resources = ()  # Those that the worker must have.


class WaitingWork(Struct):
    executions: list[WaitingExecutions]
    workers: list[WorkerStatus]  # The connected ones.


class GetForgottenWorkers(Struct, tag=True):
    """Sent to a store. Answered by an Incident for each worker that was lost before the schedulers restarted."""


class ExplainTasks(Struct, tag=True):
    """Answered by a list of TaskExplanation, for those of the tasks that this scheduler owns."""

    job_key: int
    tasks: list[int]  # Task indices.
    include_tags: bool = True


class GetCommittedTasks(Struct, tag=True):
    """Answered, for each of the job's partitions that this scheduler owns, by a zlib-compressed bitmap by vertex."""

    job_key: int
    includes_verified: bool = False


class TaskExplanation(Struct):
    task: int
    state: TaskState
    attempt: int  # The latest attempt number; 0 if there was none.
    worker: str | None
    auditor: str | None
    history: list[str]  # One sentence for each failed attempt of this epoch.
    # The attempt's tag within its partition, itself included: (task index, attempt, audited).
    tag: list[tuple[int, int, bool]]
    remote_inputs: list[int]  # Unverified tasks of other partitions where the tag continues.


def describe_confinement_errors(errors: dict[str, str]) -> list[str]:
    """Return a sentence for each distinct value of errors, which has WorkerStatus.confinement_error by name."""
    names_by_error: dict[str, list[str]] = {}
    for name in filter(errors.get, errors):
        names_by_error.setdefault(errors[name], []).append(name)
    return [
        f"No command runs on {names[0]}{f' and {len(names) - 1:,} more' if names[1:] else ''}: {error}"
        for error, names in list(names_by_error.items())[:_MAX_DESCRIBED_ERROR_COUNT]
    ]
