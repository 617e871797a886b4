"""Answers clients' read-only questions about a scheduler's state."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from forerun.messages.status import (
    ExplainTasks,
    GetCommittedTasks,
    GetStatus,
    SchedulerStatus,
    TaskExplanation,
    WaitingExecutions,
    WaitingWork,
    WorkerState,
    WorkerStatus,
    describe_confinement_errors,
)
from forerun.messages.worker import AUDIT, PRIMARY, PartitionKey
from forerun.partition.forecast import EXECUTIONS_PER_TASK
from forerun.partition.introspection import (
    build_partition_status,
    count_ready_tasks,
    encode_committed_bitmap,
    explain_task,
    find_live_attempt,
    is_short_of_store_space,
    is_summary_final,
    list_awaited_blobs,
    read_task_id,
)
from forerun.partition.state.attempts import Attempt, Requirements
from forerun.placement.registry import Worker
from forerun.placement.tables import Partition, PlacementTables
from forerun.resources import Resources, format_resources
from forerun.scheduler.core import Scheduler
from forerun.scheduler.forecasts import iterate_long_running
from forerun.text import MAX_NAME_COUNT, join_names

MAX_EXPLAINED_ATTEMPTS = 100_000  # Per request, so that an explanation cannot stall scheduling.
MAX_INSPECTED_OUTPUTS = 1000  # Likewise, per partition, for the names of the awaited workers.


def build_status(scheduler: Scheduler, request: GetStatus) -> SchedulerStatus:
    tables, now = scheduler.tables, scheduler.effects.get_time()
    tables.selector.refresh_pools()
    long_running = defaultdict[PartitionKey, set[Attempt]](set)
    for execution, _ in iterate_long_running(tables):
        long_running[execution.attempt.partition_key].add(execution.attempt)
    partitions = []
    short_counts = defaultdict[int, float](float)  # By job key. A partition passes on what it does not report.
    selected = [each for key, each in scheduler.partitions.active.items() if request.job_key in (None, key.job_key)]
    for partition in sorted(selected, key=lambda each: each.reactor.running_count):
        key = partition.reactor.key
        short_counts[key.job_key] += partition.reactor.short_executions.estimate_count(now) / EXECUTIONS_PER_TASK
        if request.include_finished or request.level_count or not is_summary_final(partition.reactor, now):
            reasons = list(dict.fromkeys(_list_wait_reasons(tables, partition)))
            if is_short_of_store_space(partition.reactor):
                jobs = scheduler.partitions.assignments.jobs
                if other_ids := [repr(each.job.id) for each in jobs if each.job.key != key.job_key]:
                    reasons.append(f"The stores' space is shared with these running jobs: {join_names(other_ids)}.")
            short_count = max(round(short_counts[key.job_key]), 0)
            status = build_partition_status(
                partition.reactor, long_running[key], short_count, reasons, request.level_count, now
            )
            short_counts[key.job_key] -= max(status.running_count - len(long_running[key]), 0)
            forecast = scheduler.forecasts.get_forecast(key, now) if request.include_forecasts else None
            awaited_workers = _list_awaited_workers(tables, partition)
            partitions.append(replace(status, forecast=forecast, awaited_workers=awaited_workers))
    connected = tables.registry.list_connected() if request.include_workers else []
    workers = tables.registry.workers
    return SchedulerStatus(
        name=scheduler.name,
        partitions=partitions,
        responsive_workers=[name for name, worker in workers.items() if worker.is_responsive],
        workers=[_build_worker_status(tables, worker) for worker in connected],
        stale_result_count=scheduler.stale_result_count,
        load_errors={key.job_key: error for key, error in scheduler.partitions.load_errors.items()},
        lost_workers={
            name: now - worker.absent_since
            for name, worker in workers.items()
            if not (worker.is_responsive or worker.is_draining)
        },
        quarantined_workers=list(tables.registry.health.quarantined),
        incarnation=scheduler.incarnation,
        uptime_s=now - tables.registry.created_at,
    )


def describe_waiting_work(scheduler: Scheduler) -> WaitingWork:
    """Work of an unknown size, such as a partition without an owner, counts as one attempt of the least size."""
    tables, waiting = scheduler.tables, scheduler.tables.executions.waiting
    counts = Counter[tuple[int, int, int, Resources, Resources]]()

    def add_executions(job_key: int, requirements: Requirements, count: int) -> None:
        size = waiting.find_class(job_key, requirements)
        counts[job_key, requirements.cpus, requirements.memory_mb, size.resources, size.limited] += count

    tables.selector.refresh_pools()
    for key in waiting.list_keys():
        attempts = (each for each in waiting.get_subqueue(key) if each.awaits_result(key.role))
        is_pair = key.role == PRIMARY and not key.excluded_domain
        for requirements, count in Counter(each.requirements for each in attempts).items():
            add_executions(key.partition_key.job_key, requirements, count * (1 + is_pair))
    for reactor, _ in scheduler.partitions.active.values():
        for requirements, count in count_ready_tasks(reactor).items():
            add_executions(reactor.key.job_key, requirements, EXECUTIONS_PER_TASK * count)
    limits = {each.job.key: dict(each.job.limits) for each in scheduler.partitions.assignments.jobs}
    executions = [WaitingExecutions(EXECUTIONS_PER_TASK)] * scheduler.needs_any_workers()
    for (job_key, cpus, memory_mb, resources, limited), count in counts.items():
        count = min([count, *(limits[job_key][name] // units for name, units in limited)])
        executions.append(WaitingExecutions(count, cpus, memory_mb, resources))
    workers = [_build_worker_status(tables, worker) for worker in tables.registry.list_connected()]
    return WaitingWork(executions, workers)


def _list_awaited_workers(tables: PlacementTables, partition: Partition) -> list[str]:
    blobs, workers = list_awaited_blobs(partition.reactor, MAX_INSPECTED_OUTPUTS), tables.registry.workers
    holders = {name for blob in blobs for name in partition.replicas.get_workers(blob.task, blob.digest)}
    return [name for name in holders if name not in workers or not workers[name].is_responsive]


def _build_worker_status(tables: PlacementTables, worker: Worker) -> WorkerStatus:
    health = tables.registry.health
    state: WorkerState = "no-sandbox" if worker.confinement_error else health.get_state(worker.name)
    state = "draining" if worker.is_draining else state
    return WorkerStatus(
        name=worker.name,
        host=worker.site.domain,
        slots=worker.size.slots,
        memory_mb=worker.size.memory_mb,
        state=state if worker.is_responsive else "unresponsive",
        assigned_count=len(tables.executions.list_running(worker.name)),
        execution_count=tables.loads.by_name[worker.name].execution_count,
        blame_count=health.get_blame_count(worker.name),
        slowness=tables.speeds.slow[worker.name].description if worker.name in tables.speeds.slow else "",
        confinement_error=worker.confinement_error,
        resources=worker.hello.resources,
    )


def _list_wait_reasons(tables: PlacementTables, partition: Partition) -> Iterator[str]:
    key = partition.reactor.key
    registry, selector, waiting = tables.registry, tables.selector, tables.executions.waiting
    if tools := registry.tools.jobs.get(key.job_key):
        yield from islice(tools.describe_obstacles(None, registry.map_command_workers()), MAX_NAME_COUNT)
        yield from describe_confinement_errors(
            {each.name: each.confinement_error for each in registry.list_connected()}
        )
    for worker in [each for each in registry.list_connected() if each.fault][:MAX_NAME_COUNT]:
        yield f"{worker.name} is not used for a while because {worker.fault}."
    if (domain_count := selector.count_domains(key, None)) < 2:
        preparing = tools.map_preparing_workers(registry.map_command_workers()) if tools else {}
        if len({*selector.get_pools(key, None)[-1].domain_slots, *preparing.values()}) < 2:
            yield f"An attempt needs usable workers in two failure domains, not {domain_count}."
        elif tools and tools.pins.trees.keys() >= set(tools.list_names(())):  # Otherwise an obstacle names them.
            yield f"Commands wait for {join_names(list(preparing))} to scan or copy the job's trees."
        return
    for subqueue_key in waiting.list_keys():
        if subqueue_key.partition_key == key and (attempt := waiting.find_first(subqueue_key)):
            domain_count = selector.count_domains(key, subqueue_key.size)
            if domain_count < (2 if subqueue_key.role <= AUDIT else 1):
                requirements = attempt.requirements
                mounted = "".join(f" and the mount {path}" for path in requirements.mounts)
                mounted += f" and {format_resources(units)}" if (units := subqueue_key.size.resources) else ""
                task_id = read_task_id(partition.reactor, attempt)
                yield (
                    f"Task {task_id!r} with cpus={requirements.cpus} and memory_mb={requirements.memory_mb}{mounted} "
                    f"waits for such workers in two failure domains; the cluster has them in {domain_count}."
                )


def encode_committed_tasks(scheduler: Scheduler, request: GetCommittedTasks) -> dict[int, bytes]:
    return {
        key.partition: encode_committed_bitmap(reactor, request.includes_verified)
        for key, (reactor, _) in scheduler.partitions.active.items()
        if key.job_key == request.job_key
    }


def _has_execution(tables: PlacementTables, attempt: Attempt) -> bool:
    executions = filter(None, (tables.executions.find_latest(attempt, role) for role in (PRIMARY, AUDIT)))
    return any(each.cpus and tables.registry.workers[each.site.worker].is_responsive for each in executions)


def explain_tasks(scheduler: Scheduler, request: ExplainTasks) -> list[TaskExplanation]:
    explanations = []
    attempt_budget = MAX_EXPLAINED_ATTEMPTS if request.include_tags else 0
    for key, (reactor, _) in scheduler.partitions.active.items():
        for task in request.tasks if key.job_key == request.job_key else ():
            if explanation := explain_task(reactor, task, max(attempt_budget, 0)):
                if attempt := find_live_attempt(reactor, task):
                    sites = [scheduler.tables.executions.find_site(attempt, is_audit) for is_audit in (False, True)]
                    worker, auditor = (site.worker if site else None for site in sites)
                    explanation = replace(explanation, worker=worker, auditor=auditor)
                    if explanation.state == "running" and not _has_execution(scheduler.tables, attempt):
                        explanation = replace(explanation, state="ready")
                explanations.append(explanation)
                attempt_budget -= len(explanation.tag) + len(explanation.remote_inputs)
    return explanations
