"""Applies what a worker says about a partition to the execution table and to the partition."""

from msgspec.structs import replace

from forerun.costs.estimates import CostEstimates
from forerun.lineage.tasks import SUPERSEDED, VERIFIED
from forerun.messages.worker import AUDIT, Cancel, ErrorKind, Failure, Inventory, InventoryEntry, Report, Result
from forerun.partition.failures.retries import ATTEMPT_LIMITS, Site
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.placement.executions import Execution
from forerun.placement.registry import LIVENESS_INTERVAL_S, Worker
from forerun.placement.tables import Partition, PlacementTables


def apply_report(
    tables: PlacementTables,
    partition: Partition,
    worker: Worker,
    report: Report,
    now: float,
    is_inventory: bool = False,
) -> int:
    """Returns the number of results and errors that were refused as superseded."""
    executions, reactor, name = tables.executions, partition.reactor, worker.name
    stale_count, load = 0, tables.loads.by_name[name]
    if report.delayed:
        delayed = executions.delay_executions(name, report.delayed, now)
        for audit in delayed if reactor.has_blobs else ():
            reactor.add_input_holds(name, audit.attempt)
    if report.returned:
        executions.reissue_executions(name, report.returned)
    if report.results:
        tables.registry.record_outcome(worker, is_error=False)
        ended = executions.end_executions(name, reactor.key, report.results)
        results = _discount_absence(reactor.costs, worker, ended, report.results)
        sample, duration_s = ended[-1], results[-1].duration_s
        if sample and sample.role == AUDIT and duration_s and sample.attempt.duration_s:
            tables.speeds.record_durations(name, duration_s, sample.attempt.duration_s)
        if refused := reactor.accept_results(worker.site, ended, results, now, is_inventory):
            tables.outbox.discard_executions(name, refused)
            stale_count = len(refused)
            _supersede_unverifiable(reactor, worker.site, ended)
    for failure in report.failures:
        (execution,) = executions.end_executions(name, reactor.key, [failure])
        if execution is None:
            stale_count += 1
        elif load.awaits_store_space and reactor.failures.await_store_space(execution, worker.site, failure):
            continue
        elif not (report.disk_usage and reactor.failures.await_space(execution, failure, load.is_freeing_space)):
            _record_worker_fault(tables, worker, execution.attempt, failure)
            reactor.accept_error(worker.site, execution, failure)
    reactor.count_executions(report.started_count, stale_count, report.transferred_bytes)
    reactor.short_executions.record_executions(report.ended_count, report.busy_s, now)
    has_commands = bool(report.results and report.results[0].command)
    tables.loads.record_preparations(report.transferred_bytes > 0, has_commands)
    return stale_count


def _supersede_unverifiable(reactor: PartitionReactor, site: Site, executions: list[Execution | None]) -> None:
    """Supersede the attempts whose first result may come from site's machine, under another domain name.

    Placement would choose site again, and no present worker need be independent of that result.
    """
    for execution in filter(None, executions):
        attempt = execution.attempt
        partner = attempt.worker if execution.role == AUDIT else attempt.auditor
        is_renamed = partner and partner.domain != site.domain and not partner.is_independent(site)
        if is_renamed and attempt.awaits_result(execution.role):
            reactor.supersede_attempt(attempt)


def _discount_absence(
    costs: CostEstimates, worker: Worker, executions: list[Execution | None], results: list[Result]
) -> list[Result]:
    """The worker may have been paused, so its absence explains that much of a duration beyond the estimate."""
    if not worker.absence_s:
        return results
    results, pause_s = results.copy(), worker.absence_s + worker.timeout_checks * LIVENESS_INTERVAL_S
    for index, execution in enumerate(executions):
        if execution and execution.changed_at < worker.returned_at and (duration_s := results[index].duration_s):
            expected_s = costs.estimate_duration_s(execution.attempt.vertex) or duration_s
            results[index] = replace(results[index], duration_s=min(duration_s, max(expected_s, duration_s - pause_s)))
    return results


def _record_worker_fault(tables: PlacementTables, worker: Worker, attempt: Attempt, failure: Failure) -> None:
    if failure.kind in ATTEMPT_LIMITS:
        tables.registry.record_outcome(worker, is_error=True)
    elif failure.kind is ErrorKind.MOUNT_CHANGED:
        tables.registry.tools.forget_worker(worker.name, attempt.partition_key.job_key)
    elif any(site.domain != worker.site.domain for site in attempt.requirements.avoided):
        return  # The task has failed elsewhere too, and must not take one worker after another out of use.
    elif failure.kind is ErrorKind.WORKER_FAULT:
        tables.registry.back_off(
            worker, "an execution failed through a full disk, corruption or other fault of its own"
        )
    elif failure.failed_sources and not failure.unreachable_sources:
        return  # Every holder and store has answered, so the input is lost.
    elif failure.kind is ErrorKind.INPUT_UNAVAILABLE and not any(failure.failed_sources.values()):
        tables.registry.back_off(worker, "it cannot read from the stores or from a source")


def apply_inventory(
    tables: PlacementTables, partition: Partition, worker: Worker, inventory: Inventory, now: float
) -> int:
    """Reconcile the partition with the worker. Returns the number of results that were refused as superseded."""
    tables.executions.confirm_executions(worker.name, partition.reactor.key, inventory.entries, now)
    begin_inventory(partition, worker.name, inventory)
    partition.reactor.add_replicas(worker.name, inventory.replicas)
    return apply_entries(tables, partition, worker, inventory.entries, now)


def begin_inventory(partition: Partition, worker: str, inventory: Inventory) -> None:
    """Apply everything but the replicas and the entries."""
    partition.reactor.add_reported_successes(inventory.successes)
    partition.replicas.forget_content(worker, is_empty=not inventory.replicas)
    partition.reactor.count_executions(inventory.started_count, 0)


def apply_entries(
    tables: PlacementTables, partition: Partition, worker: Worker, entries: list[InventoryEntry], now: float
) -> int:
    """Apply some entries of an inventory. Returns the number of results that were refused as superseded."""
    executions, reactor, name = tables.executions, partition.reactor, worker.name
    results, cancelled, discarded, stale_count = [], [], [], 0
    for entry in entries:
        if attempt := reactor.find_awaiting_attempt(entry):
            if entry.execution not in executions.by_worker.get(name, ()):
                executions.attach_execution(tables.loads.by_name[name], attempt, entry, now)
                if attempt.requirements.limited:
                    tables.hold_limits(attempt, entry.role)
            if entry.output is not None:
                outcome = entry.input_digest, entry.output, entry.command, entry.duration_s
                results.append(Result(entry.execution, entry.attempt_id, entry.hubs, *outcome))
        elif entry.output is None:
            cancelled.append(entry.execution)
        elif (state := reactor.get_result_state(entry)) != VERIFIED:
            discarded.append(entry.execution)
            stale_count += state == SUPERSEDED
    if cancelled:
        tables.outbox.queue_message(name, Cancel(cancelled))
    tables.outbox.discard_executions(name, discarded)
    reactor.count_executions(0, stale_count)
    return stale_count + apply_report(
        tables, partition, worker, Report(reactor.key, results=results), now, is_inventory=True
    )
