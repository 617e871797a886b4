"""The worker's state machine. It performs no I/O: events are method calls, and actions go to WorkerEffects.

The caller delivers any number of events, then calls run_step, and calls it again at the time that it returns.
"""

from collections.abc import Iterator, Mapping, Sequence
from heapq import heappop, heappush
from itertools import chain, count
from math import inf
from operator import attrgetter
from random import Random
from typing import Any

from msgspec import msgpack

from forerun.job.format.spec import SyntheticSpec, TaskSpec
from forerun.lineage.tags import create_hub_matcher, encode_hub
from forerun.messages.worker import (
    COMPARE,
    LONG_RUNNING_S,
    WIDE_INPUT_COUNT,
    Cancel,
    Contained,
    DefinePartition,
    Demands,
    Discard,
    Dispatch,
    DormantPartitions,
    DropHolds,
    EndedGenerations,
    EndedJobs,
    ErrorKind,
    ForgetPartition,
    FromWorker,
    GenerationConflict,
    Inventory,
    Occupancy,
    PartitionKey,
    Ping,
    Pong,
    RenewEarly,
    Replicate,
    Revoke,
    StartEarly,
    ToWorker,
    list_replicas,
)
from forerun.outputs import Output
from forerun.sink.records import CommandRecord
from forerun.worker.request import ExecutionError
from forerun.worker.slots.early_start import EarlyExecutions
from forerun.worker.slots.effects import WorkerEffects
from forerun.worker.slots.execution import AcceptedExecution, Selector, is_small_task, select_read_items
from forerun.worker.slots.grants import GrantTable, Reservation, plan_reservation
from forerun.worker.slots.partitions import PartitionTable, WorkerPartition
from forerun.worker.slots.queue import ExecutionQueue, get_level
from forerun.worker.slots.results import ResultTable
from forerun.worker.slots.units import UnitTable

LONG_TRANSFER_S = 5.0  # An execution that prepares or finishes this long counts as running, so it can be duplicated.
MAX_QUEUED_HORIZONS = 5  # An execution that is overtaken for this long is returned.
OCCUPANCY_SLACK_S = 0.03  # Lets the check share a wake-up with the end of an execution.
# Revoked results that wait out an audit delay use no slot. Finding them at once would delay the host's other workers.
RESULT_SCAN_DELAY_S = 0.3
# These two bound the time for which messages wait behind short tasks.
MAX_STARTS_PER_STEP = 512
MAX_HASHING_PER_STEP_S = 0.02
MAX_INLINE_INPUT_BYTES = 64 << 10  # Larger joins are hashed off the event loop.

_decode_spec = msgpack.Decoder(TaskSpec).decode


class WorkerSlots:
    """Starts prepared executions by priority, urgency and arrival. Later ones backfill while the first does not fit.

    An execution is queued while its inputs are fetched and staged, running while it has a slot, and finishing while its
    outputs are hashed.
    """

    def __init__(
        self,
        effects: WorkerEffects,
        rng: Random,
        slots: int,
        memory_mb: int,
        corrupt_rate: float = 0,
        slowdown: float = 1,
        resources: Mapping[str, int] | None = None,
    ) -> None:
        self._effects = effects
        self._partitions = PartitionTable(corrupt_rate, rng)
        self._free_slots = slots
        self._free_memory_mb = memory_mb
        self._slowdown = slowdown
        self._queue = ExecutionQueue(slots)
        self._running: dict[AcceptedExecution, None] = {}  # In order of start.
        self._finishing: dict[AcceptedExecution, None] = {}
        self._blocked: set[AcceptedExecution] = set()  # They wait for disk space.
        self._aborting: set[AcceptedExecution] = set()  # Dropped after their start, and perhaps not yet dead.
        self._unconfirmed: list[tuple[str, Revoke | Cancel, Selector]] = []  # Each waits for one of those.
        self._sleeping: list[tuple[float, int, AcceptedExecution]] = []  # Heap by wake-up time.
        self._units = UnitTable(resources or {})
        self._grants = GrantTable(slots, memory_mb, self._units, self._running, self._queue, effects.get_time)
        self._results = ResultTable(effects, self._grants.add_grants)
        self._early = EarlyExecutions(effects, self._results)
        self._sequence = count()
        self._occupancy_at = inf
        self._result_scan_at = inf
        self._step_hashing_s = 0.0

    @property
    def is_idle(self) -> bool:
        return not any(self._iterate_accepted()) and self._results.flush_at == inf

    @property
    def has_idle_slots(self) -> bool:
        return self._free_slots > 0

    def _iterate_accepted(self) -> Iterator[AcceptedExecution]:
        return chain(self._finishing, self._running, self._queue.executions)

    def list_job_keys(self) -> set[int]:
        return {key.job_key for key in self._partitions.by_key}

    def list_partition_keys(self) -> set[PartitionKey]:
        return set(self._partitions.by_key)

    def add_scheduler(self, scheduler: str) -> None:
        self._grants.add_scheduler(scheduler)
        self._occupancy_at = -inf

    def remove_scheduler(self, scheduler: str) -> None:
        """The scheduler's executions continue, for its next connection or its successor."""
        self._grants.remove_scheduler(scheduler)
        self._partitions.detach_owner(scheduler)
        self._results.drop_messages(scheduler)

    def send_message(self, scheduler: str, message: FromWorker) -> None:
        if scheduler in self._grants.accounts:
            self._results.add_message(scheduler, message)

    def receive_messages(self, scheduler: str, messages: Sequence[ToWorker]) -> None:
        find_owned = self._partitions.find_owned
        for message in messages:
            match message:
                case Dispatch():
                    self._grants.record_dispatch(scheduler, message)
                    if partition := find_owned(message.partition_key, scheduler):
                        self._accept_dispatch(partition, message)
                case Demands(demands):
                    self._grants.set_demands(scheduler, demands)
                case StartEarly():
                    self._start_early(scheduler, message)
                case RenewEarly(job_id):
                    self._early.renew_leases(job_id)
                case Discard(executions):
                    self._results.discard_results(executions)
                case EndedGenerations(generations):
                    self._remove_partitions(self._partitions.end_generations(generations))
                case DefinePartition() if generation := self._partitions.find_greater_generation(message):
                    self.send_message(scheduler, GenerationConflict(generation))
                case DefinePartition() | Revoke() if self._partitions.is_fenced(message):
                    pass
                case DefinePartition():
                    self._define_partition(scheduler, message)
                case Revoke():
                    self._revoke_hub(scheduler, message)
                case Cancel():
                    self._cancel_executions(scheduler, message)
                case Ping(sent_at):
                    self._answer_ping(scheduler, sent_at)
                case DropHolds(key) | Replicate(key) if key not in self._partitions.by_key:  # Its run has ended.
                    self._effects.handle_cache_message(scheduler, message)
                case ForgetPartition() | DropHolds() | Replicate() if not find_owned(message.partition_key, scheduler):
                    pass
                case ForgetPartition(key, has_ended):
                    self._remove_partitions([key] if has_ended else [])
                    self._partitions.detach_owner(scheduler, key)
                case DormantPartitions():
                    self._drop_dormant_partitions(scheduler, message)
                case EndedJobs():
                    self._remove_partitions(self._partitions.list_ended(message))
                    self._effects.handle_cache_message(scheduler, self._early.exclude_live_keys(message))
                case _:
                    self._effects.handle_cache_message(scheduler, message)

    def _answer_ping(self, scheduler: str, sent_at: float) -> None:
        has_executions = any(each.partition.owner == scheduler for each in self._iterate_accepted())
        is_idle = not (has_executions or self._results.has_unreported(scheduler))
        effects = self._effects
        pong = Pong(
            sent_at,
            effects.get_time(),
            is_idle,
            effects.get_disk_usage(),
            effects.get_transfer_speeds(),
            effects.has_disk_shortage(),
            any(each in self._running for each in self._blocked),
        )
        self._results.add_message(scheduler, pong)

    def _define_partition(self, scheduler: str, definition: DefinePartition) -> None:
        key, partitions = definition.partition_key, self._partitions
        if partitions.is_discontinued(definition):
            self._remove_partitions([key])
        self._results.flush_reports()  # An ended execution must be in the inventory, or else be reported after it.
        revoked = partitions.list_revoked(key.job_key)
        if partitions.define_partition(scheduler, definition):
            partition, now = partitions.by_key[key], self._effects.get_time()
            entries, started_count = self._results.take_inventory(partition, now)
            accepted = [each for each in self._iterate_accepted() if each.partition is partition]
            entries += [execution.build_inventory_entry(now) for execution in accepted]
            replicas = [(*replica, False) for execution in accepted for replica in execution.list_input_replicas()]
            replicas += self._effects.list_replicas(key)
            successes = self._results.list_successes(key)
            inventory = Inventory(key, definition.epoch, entries, replicas, revoked, started_count, successes)
            self._results.add_message(scheduler, inventory)
            self._occupancy_at = -inf
            self._return_unrevoked()

    def _return_unrevoked(self) -> None:
        for partition, execution_id in self._partitions.take_returned():
            if partition.owner is not None:
                self._results.add_returned(partition, execution_id)

    def _drop_dormant_partitions(self, scheduler: str, dormant: DormantPartitions) -> None:
        keys = self._partitions.list_dormant(dormant)
        self._remove_partitions([key for key in keys if key in self._partitions.by_key])
        for key in keys:
            if replicas := [(task, digest) for task, digest, _ in self._effects.list_replicas(key)]:
                self._effects.handle_cache_message(scheduler, DropHolds(key, replicas))

    def _remove_partitions(self, keys: list[PartitionKey]) -> None:
        if key_set := set(keys):
            self._drop_executions(lambda partition, _id, _hubs: partition.key in key_set)
        for key in keys:
            if replicas := list_replicas(self._results.drop_partition(self._partitions.by_key[key])):
                self._effects.handle_cache_message("", DropHolds(key, replicas))
            self._partitions.remove_partition(key)
            self._grants.release_hold(key.job_key)

    def _start_early(self, scheduler: str, start: StartEarly) -> None:
        definition, dispatch = self._early.build_messages(start)
        accepted = self._build_executions(self._partitions.create_partition(definition), dispatch)
        self._early.add_execution(accepted[0], start.job_id)
        self._grants.record_dispatch(scheduler, dispatch)
        self._queue.add_executions(accepted)

    def _check_early(self, now: float) -> None:
        if expired_keys := self._early.take_expired(now):
            self._drop_executions(lambda partition, _id, _hubs: partition.key.job_key in expired_keys)
        for scheduler in self._grants.accounts:
            self._results.add_message(scheduler, self._early.build_offers())

    def _accept_dispatch(self, partition: WorkerPartition, dispatch: Dispatch) -> None:
        accepted = self._build_executions(partition, dispatch)
        if not accepted or (dispatch.early_key and self._early.claim_execution(accepted[0])):
            return
        # Schedulers collide on capacity that no demand has claimed.
        admitted_count = self._grants.count_admissible(dispatch, get_level(accepted[0]))
        for execution in accepted[admitted_count:]:
            self._results.add_returned(partition, execution.id)
        if admitted_count:
            if dispatch.resources:
                self._units.take_units(accepted[0], dispatch.resources)
            self._queue.add_executions(accepted[:admitted_count])
            self._occupancy_at = min(self._occupancy_at, accepted[0].queued_at + LONG_RUNNING_S)

    def _build_executions(self, partition: WorkerPartition, dispatch: Dispatch) -> list[AcceptedExecution]:
        shared_inputs, partitions = partition.definition.shared_inputs, self._partitions
        hub_lists = {entry.hubs for entry in dispatch.entries} if partitions.has_revocations else ()
        revoked = {hubs: hub for hubs in hub_lists if (hub := partitions.find_revoked_hub(partition.key.job_key, hubs))}
        accepted, now = [], self._effects.get_time()
        for execution_id, entry in enumerate(dispatch.entries, dispatch.first_execution):
            if entry.hubs in revoked:
                partitions.record_revoked_execution(partition, execution_id, revoked[entry.hubs])
                continue
            inputs: list[Any] = entry.inputs
            for index, value in enumerate(inputs) if shared_inputs else ():
                if type(value) is int:
                    inputs[index] = shared_inputs[value]
            spec = _decode_spec(entry.spec)
            is_inline, is_small, sleep_s, cpu_s = False, False, 0.0, 0.0
            if entry.unread_indices:
                inputs = select_read_items(entry, inputs)
            if entry.is_skipped:
                is_inline = is_small = True
            elif isinstance(spec, SyntheticSpec) and dispatch.role != COMPARE:
                has_small_inputs = entry.input_tasks is None and sum(map(len, inputs)) <= MAX_INLINE_INPUT_BYTES
                is_inline = has_small_inputs and spec.output_bytes <= entry.inline_bytes
                is_small = is_inline or is_small_task(spec, inputs)
                sleep_s, cpu_s = spec.sleep_ms * self._slowdown / 1000, spec.cpu_ms * self._slowdown / 1000
            accepted.append(
                AcceptedExecution(
                    partition,
                    dispatch,
                    execution_id,
                    entry,
                    spec,
                    inputs,
                    is_inline,
                    sleep_s,
                    cpu_s,
                    is_small,
                    queued_at=now,
                )
            )
        return accepted

    def _revoke_hub(self, scheduler: str, revoke: Revoke) -> None:
        job_key, hub = revoke.partition_key.job_key, encode_hub(revoke.cause.root)
        is_revoked = create_hub_matcher(revoke.cause.revoked_hubs)

        def is_selected(partition: WorkerPartition, _id: int, hubs: bytes) -> bool:
            return partition.key.job_key == job_key and is_revoked(hubs)

        self._partitions.add_revocation(revoke)
        for execution in self._drop_executions(is_selected):
            self._partitions.record_revoked_execution(execution.partition, execution.id, hub)
        self._confirm_containment(scheduler, revoke, is_selected)
        self._return_unrevoked()
        self._result_scan_at = min(self._result_scan_at, self._effects.get_time() + RESULT_SCAN_DELAY_S)

    def _drop_revoked_results(self) -> None:
        self._result_scan_at, partitions = inf, self._partitions

        def record_if_revoked(partition: WorkerPartition, execution_id: int, hubs: bytes) -> bool:
            if hub := partitions.find_revoked_hub(partition.key.job_key, hubs):
                partitions.record_revoked_execution(partition, execution_id, hub)
            return hub is not None

        self._results.drop_delayed(record_if_revoked)

    def _cancel_executions(self, scheduler: str, cancel: Cancel) -> None:
        """A delayed result that this misses occupies no slot and is refused later, which is cheaper than a search."""
        ids = set(cancel.executions)

        def is_selected(partition: WorkerPartition, execution_id: int, _hubs: bytes) -> bool:
            return execution_id in ids and partition.owner == scheduler

        for execution in self._drop_executions(is_selected):
            if cancel.cause is None:  # An inventory that lists it may have crossed the Cancel.
                self._results.add_returned(execution.partition, execution.id)
        self._confirm_containment(scheduler, cancel, is_selected)

    def _confirm_containment(self, scheduler: str, message: Revoke | Cancel, is_selected: Selector) -> None:
        if any(execution.matches(is_selected) for execution in self._aborting):
            self._unconfirmed.append((scheduler, message, is_selected))
        elif (cause := message.cause) and message.partition_key:
            delay_s = self._effects.get_time() - cause.verdict_at
            start_count = self._results.count_starts(is_selected, cause.verdict_at)
            self.send_message(scheduler, Contained(message.partition_key, cause.root, delay_s, start_count))

    def _drop_executions(self, is_selected: Selector) -> list[AcceptedExecution]:
        started = [execution for execution in chain(self._finishing, self._running) if execution.matches(is_selected)]
        for execution in started:
            execution.mark_dropped()
            self._end_execution(execution, self._effects.get_time())
            if not self._effects.abort_execution(execution):
                self._aborting.add(execution)
            elif execution.dispatch.resources:
                self._grants.release_units(execution)
        return started + self._dequeue_executions(is_selected)

    def _dequeue_executions(self, is_selected: Selector) -> list[AcceptedExecution]:
        selected = self._queue.remove_selected(is_selected)
        for execution in selected:
            execution.mark_dropped()
            self._effects.abort_execution(execution)
            if execution.dispatch.resources:
                self._grants.release_units(execution)
            if execution.dispatch.early_key:
                self._early.remove_execution(execution)
        return selected

    def _return_blocked(self, now: float) -> None:
        """Return the queued executions that long ones block, or that others keep overtaking.

        A transfer would only start again elsewhere, so it continues if it has a free slot, or if _is_transfer_kept.
        """
        if not self._free_slots and now - next(iter(self._running)).started_at < LONG_RUNNING_S:
            queued_at = min(map(attrgetter("queued_at"), self._queue.executions), default=now)
            if now - queued_at < MAX_QUEUED_HORIZONS * LONG_RUNNING_S:
                return
        space, waits = self._grants.measure_space(now), self._queue.list_transfer_waits(self._free_slots)
        ids = set()
        for execution in self._queue.executions:
            dispatch, waited_s = execution.dispatch, now - execution.queued_at
            timeout_s = MAX_QUEUED_HORIZONS * max(dispatch.horizon_s, LONG_RUNNING_S)
            if waited_s < timeout_s and space.has_space(dispatch.cpus, dispatch.memory_mb):
                continue
            if not (self._is_transfer_kept(execution, now) or execution in waits or execution.partition.owner is None):
                ids.add(execution.id)
        for execution in self._dequeue_executions(lambda _partition, each, _hubs: each in ids) if ids else ():
            self._results.add_returned(execution.partition, execution.id)

    def _is_transfer_kept(self, execution: AcceptedExecution, now: float) -> bool:
        """A download continues while it progresses. Its execution then waits for a slot for as long as it took."""
        progressed_at = execution.download_progressed_at
        if self._queue.is_prepared(execution):
            return now - progressed_at < progressed_at - execution.download_started_at
        if execution.dispatch.urgent or len(execution.inputs) >= WIDE_INPUT_COUNT:  # Others wait for it.
            progressed_at = max(progressed_at, execution.queued_at)
        return now - progressed_at < LONG_TRANSFER_S

    def run_step(self) -> float:
        """Do everything that is due, and return the time of the next step."""
        now = self._effects.get_time()
        if self._early.check_at <= now:
            self._check_early(now)
        if self._result_scan_at <= now:
            self._drop_revoked_results()
        sleeping, results, queue = self._sleeping, self._results, self._queue
        self._step_hashing_s = 0.0
        while sleeping and sleeping[0][0] <= now and self._step_hashing_s < MAX_HASHING_PER_STEP_S:
            self._advance_execution(heappop(sleeping)[2], now)
        has_startable = self._start_queued(now)
        if queue.unprepared and self._prepare_queued(now) and self._free_slots:
            has_startable = True
        if self._occupancy_at <= now:
            self._return_blocked(now)
            self._report_occupancy(now)
        # Reporting when half of the prefetched work is done lets the refill arrive before the queue is empty.
        if (
            has_startable
            or results.flush_at <= now
            or len(results.ended) > len(queue.executions)
            or self._grants.is_update_due(now, results.ended)
        ):
            results.flush_reports()
        if has_startable:
            return now
        wake_at = min(sleeping[0][0], self._result_scan_at) if sleeping else self._result_scan_at
        check_at = min(self._occupancy_at, self._grants.check_at) + OCCUPANCY_SLACK_S
        return min(check_at, results.flush_at, self._early.check_at, wake_at)

    def _prepare_queued(self, now: float) -> bool:
        """Returns whether an execution has begun its preparation."""
        executions = self._queue.begin_preparations(now)
        for execution in executions:
            if self._effects.prepare_request(execution, execution.create_request(self._units.get_units(execution))):
                self._queue.mark_prepared(execution)
            else:
                self._occupancy_at = min(self._occupancy_at, now + LONG_RUNNING_S)
        return bool(executions)

    def _start_queued(self, now: float) -> bool:
        """Returns whether more executions could start."""
        queue, start_count, max_hashing_s = self._queue, 0, self._step_hashing_s + MAX_HASHING_PER_STEP_S
        while self._free_slots and (execution := queue.find_next()):
            dispatch = execution.dispatch
            if dispatch.cpus > self._free_slots or dispatch.memory_mb > self._free_memory_mb:
                self._backfill_slots(dispatch, now)
                break
            if self._grants.has_urgent_claims and self._is_withheld(dispatch, now):
                break
            if start_count >= MAX_STARTS_PER_STEP or self._step_hashing_s >= max_hashing_s:
                return True
            start_count += 1
            self._start_execution(execution, now)
        return False

    def _is_withheld(self, dispatch: Dispatch, now: float) -> bool:
        return self._grants.withhold_capacity(dispatch, self._free_slots, self._free_memory_mb, now)

    def _backfill_slots(self, blocked: Dispatch, now: float) -> None:
        """Start the queued executions that do not delay blocked. Estimates are not trusted across priorities."""
        reservation = None
        for execution in self._queue.iterate_prepared():
            dispatch = execution.dispatch
            if dispatch.cpus > self._free_slots or dispatch.memory_mb > self._free_memory_mb:
                continue
            if self._grants.has_urgent_claims and self._is_withheld(dispatch, now):
                return
            reservation = reservation or plan_reservation(
                self._free_slots - blocked.cpus, self._free_memory_mb - blocked.memory_mb, self._running, now
            )
            if dispatch.duration_s > reservation.delay_s or dispatch.priority < blocked.priority:
                slots, memory_mb = (
                    reservation.spare_slots - dispatch.cpus,
                    reservation.spare_memory_mb - dispatch.memory_mb,
                )
                if slots < 0 or memory_mb < 0:
                    continue
                reservation = Reservation(reservation.delay_s, slots, memory_mb)
            self._start_execution(execution, now)

    def _start_execution(self, execution: AcceptedExecution, now: float) -> None:
        self._queue.remove_execution(execution)
        execution.mark_started(now)
        self._free_slots -= execution.dispatch.cpus
        self._free_memory_mb -= execution.dispatch.memory_mb
        self._running[execution] = None
        if self._occupancy_at == inf:
            self._occupancy_at = now + LONG_RUNNING_S
        if execution.sleep_s:
            heappush(self._sleeping, (now + execution.sleep_s, next(self._sequence), execution))
        else:
            self._advance_execution(execution, now)

    def _advance_execution(self, execution: AcceptedExecution, now: float) -> None:
        """Begin the phase that follows the sleep or the CPU burn."""
        if execution.is_dropped:
            return
        if execution.cpu_s:
            self._effects.burn_cpu(execution)
        elif execution.is_inline:
            self._end_execution(execution, now)
        else:
            called_at = self._effects.get_time()
            if result := self._effects.run_prepared(execution):
                execution.set_result(result.output, result.input_digest)
                hashing_s = self._effects.get_time() - called_at
                self._step_hashing_s += hashing_s
                self._end_execution(execution, now + hashing_s)

    def set_blocked(self, execution: AcceptedExecution, is_blocked: bool) -> None:
        """Record whether execution waits for the disk space of others."""
        (self._blocked.add if is_blocked else self._blocked.discard)(execution)

    def end_preparation(self, execution: AcceptedExecution) -> None:
        self._queue.mark_prepared(execution)

    def end_abort(self, execution: AcceptedExecution) -> None:
        self._aborting.discard(execution)
        if execution.dispatch.resources:
            self._grants.release_units(execution)
        unconfirmed, self._unconfirmed = self._unconfirmed, []
        for arguments in unconfirmed:
            self._confirm_containment(*arguments)

    def end_burn(self, execution: AcceptedExecution) -> None:
        execution.end_burn()
        self._advance_execution(execution, self._effects.get_time())

    def complete_execution(
        self, execution: AcceptedExecution, output: Output, input_digest: bytes, command: CommandRecord | None = None
    ) -> None:
        if not execution.is_dropped:
            execution.set_result(output, input_digest, command)
            self._end_execution(execution, self._effects.get_time())

    def fail_execution(self, execution: AcceptedExecution, error: ExecutionError) -> None:
        if not execution.is_dropped:
            execution.set_failure(error)
            if error.kind is ErrorKind.SOURCE_UNAVAILABLE:
                self._grants.record_stalled_source(execution.dispatch.partition_key.job_key, self._effects.get_time())
            self._end_execution(execution, self._effects.get_time())

    def release_slot(self, execution: AcceptedExecution) -> None:
        if execution in self._running:
            self._free_slot(execution, self._effects.get_time())
            self._finishing[execution] = None

    def _end_execution(self, execution: AcceptedExecution, now: float) -> None:
        if execution in self._running:
            self._free_slot(execution, now)
        elif execution in self._finishing:
            del self._finishing[execution]
        else:  # Its preparation failed.
            self._queue.remove_execution(execution)
            execution.mark_started(now)
        if execution.dispatch.resources and not execution.is_dropped:
            self._grants.release_units(execution)
        if execution.dispatch.early_key:
            self._early.end_execution(execution)
        else:
            self._results.add_ended(execution, len(self._queue.executions))

    def _free_slot(self, execution: AcceptedExecution, now: float) -> None:
        del self._running[execution]
        self._free_slots += execution.dispatch.cpus
        self._free_memory_mb += execution.dispatch.memory_mb
        execution.mark_ended(now)
        if execution.dispatch.urgent:
            self._grants.hold_capacity(execution.dispatch, now)
        if now - execution.started_at >= LONG_RUNNING_S:
            self._grants.record_long_execution(execution.dispatch, now - execution.started_at)

    def _report_occupancy(self, now: float) -> None:
        waits = self._queue.list_downloads() | self._queue.list_transfer_waits(self._free_slots)
        self._occupancy_at = now + LONG_RUNNING_S if any(self._iterate_accepted()) else inf
        start_times = {each: each.started_at for each in self._running if now - each.started_at >= LONG_RUNNING_S}
        start_times |= {each: each.started_at for each in self._finishing if now - each.ended_at >= LONG_TRANSFER_S}
        start_times |= {execution: since for execution, since in waits.items() if now - since >= LONG_TRANSFER_S}
        by_owner: dict[str, dict[int, float]] = {}
        for execution, started_at in start_times.items():
            if execution.partition.owner is not None:
                by_owner.setdefault(execution.partition.owner, {})[execution.id] = now - started_at
        for scheduler, elapsed_s in by_owner.items():
            blocked = sorted(each.id for each in self._blocked if each.id in elapsed_s)
            self._results.add_message(scheduler, Occupancy(elapsed_s, blocked))
