"""Every access of the simulator to state that the production state machines do not expose in messages."""

import sys
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from forerun.lineage import tasks
from forerun.lineage.tags import TASK_MASK

STATE_NAMES = {
    tasks.WAITING: "waiting",
    tasks.RUNNING: "running",
    tasks.PRODUCED: "produced",
    tasks.AUDITED: "produced",
    tasks.SUPERSEDED: "superseded",
    tasks.VERIFIED: "verified",
    tasks.COMMITTED: "committed",
    tasks.FAILED: "failed",
    tasks.BLOCKED: "blocked",
}

STATE_MACHINE_PACKAGES = (
    "forerun.lineage.",
    "forerun.messages.peer",
    "forerun.partition.",
    "forerun.placement.",
    "forerun.scheduler.",
    "forerun.worker.",
)

# Limits that only large jobs reach, and values that make small jobs reach them.
SMALL_LIMITS = {
    "MAX_BATCH_TASKS": 2,
    "MAX_HUBS": 2,
    "MAX_REVOKED_ALIASES": 1,
    "MAX_UNLOGGED_TASKS": 4,
    "MIN_SHARED_BYTES": 16,
    "MIN_SHARED_CONSUMERS": 2,
    "MAX_LISTED_SOURCES": 1,
    "MAX_SHARED_INPUTS": 2,
    "SAMPLE_SIZE": 1,
    "MAX_STARTS_PER_STEP": 2,
    "MAX_INLINE_INPUT_BYTES": 96,
    "MAX_REVOCATION_COUNT": 1,
    "MAX_UNFIT_COUNT": 2,
    "MAX_DEMAND_COUNT": 2,
    "MAX_COPY_BATCH_BLOBS": 2,
    "MAX_BATCH_FILES": 2,
    "MAX_MESSAGE_BYTES": 50,
    "MAX_MATCHES_PER_TICK": 2,
    "MAX_REQUEST_OUTPUTS": 2,
    "MIN_BULK_COUNT": 1,
}
# Limits that only many jobs reach. They have their own random numbers.
MANY_JOB_LIMITS = {"MAX_LISTED_COUNT": 1, "MAX_POLLED_COUNT": 1}
# Likewise, those of large partitions.
SLICE_LIMITS = {"MAX_SLICE_LENGTH": 2, "MAX_ADOPTION_STEP_S": 0, "MAX_VERIFIED_PER_EVENT": 2}


@contextmanager
def reduce_limits(names):
    """Set each of the named SMALL_LIMITS in every scheduler and worker module that has it."""
    modules = [each for name, each in sys.modules.items() if name.startswith(STATE_MACHINE_PACKAGES)]
    with ExitStack() as stack:
        for name in names:
            holders = [module for module in modules if name in vars(module)]
            assert holders, f"no module defines {name}"
            for module in holders:
                stack.enter_context(patch.object(module, name, (SMALL_LIMITS | MANY_JOB_LIMITS | SLICE_LIMITS)[name]))
        yield


def request_checkpoint(partition, task_index, now):
    """Queue the task for a checkpoint regardless of its state, and send the requests that are due."""
    parts = partition.reactor.parts
    parts.checkpoints.table.set_queue([parts.tasks.get_vertex(task_index)])
    parts.checkpoints.table.send_requests(now)


class PartitionProbe:
    """Reports the tasks of a partition, remote inputs included, whose state or attempt has changed."""

    def __init__(self, partition):
        self._reactor = partition.reactor
        self._parts = partition.reactor.parts
        self._table = self._parts.tasks
        self._candidates = partition.reactor._reuse and partition.reactor._reuse._candidates
        self._states = bytes(len(self._table.states))
        self._numbers = self._table.attempt_numbers[:]

    def read_changes(self):
        """Return (task index, state name, id of the live or verified attempt or 0) for each change."""
        table = self._table
        states, numbers = table.states, table.attempt_numbers
        previous_states, previous_numbers = self._states, self._numbers
        if states == previous_states and numbers == previous_numbers:
            return ()
        self._states, self._numbers = bytes(states), numbers[:]
        return [
            (table.get_task(vertex), STATE_NAMES[state], self._get_attempt_id(vertex))
            for vertex, state in enumerate(states)
            if state != previous_states[vertex] or numbers[vertex] != previous_numbers[vertex]
        ]

    def observe_launches(self, callback):
        """Call callback with the ids of new attempts as soon as they have their tags."""
        table, open_attempts = self._table, self._table.open_attempts

        def open_and_report(vertices):
            open_attempts(vertices)
            callback(list(map(table.get_attempt_id, vertices)))

        table.open_attempts = open_and_report

    def is_verified(self, attempt_id):
        """Return whether an attempt of this partition is verified and not yet committed."""
        vertex = self._table.get_vertex(attempt_id & TASK_MASK)
        return self._table.states[vertex] == tasks.VERIFIED and self._table.get_attempt_id(vertex) == attempt_id

    def is_deferred(self, attempt_id):
        return any(each.id == attempt_id for each in self._parts.frontier.deferred)

    def observe_inventory_results(self, callback):
        """Call callback with the results of inventories as they are applied."""
        accept_results = self._reactor.accept_results

        def accept_and_report(site, executions, results, now, is_inventory=False):
            if is_inventory:
                callback(results)
            return accept_results(site, executions, results, now, is_inventory)

        self._reactor.accept_results = accept_and_report

    def is_committed(self, task_index):
        return self._table.states[self._table.get_vertex(task_index)] == tasks.COMMITTED

    @property
    def log_length(self):
        """The entries that the owner has read or had confirmed. A replaced owner may have read later ones."""
        return self._parts.commits._log_length

    @property
    def known_pins(self):
        return self._parts.tools.pins.files

    @property
    def has_disputes(self):
        return bool(self._parts.tools.pins.disputes)

    @property
    def hub_aliases(self):
        return self._table.hub_table._aliases

    def get_producer_epoch(self, partition):
        """Return the epoch of partition from which this one accepts messages."""
        return self._parts.imports.subscriptions[partition].owner.epoch

    def find_origin(self, attempt_id):
        """Return the id of the job from which an uncommitted attempt is reused, or "", and its number in that job."""
        parts, candidates = self._parts, self._candidates
        if (vertex := self._table.get_vertex(attempt_id & TASK_MASK)) in parts.commits.rows.committing:
            ((_, row, _),) = candidates.list_first_matches([vertex])
            return candidates.get_origin(row), candidates.attempt_numbers[row]
        queued = (each for each in parts.commits.rows.committing if type(each) is not int)
        attempts = *parts.attempts.live.values(), *parts.attempts.verified.values(), *queued
        return next(((each.reused_from, each.original_number) for each in attempts if each.id == attempt_id), ("", 0))

    def _get_attempt_id(self, vertex):
        return self._table.get_attempt_id(vertex) if tasks.RUNNING <= self._states[vertex] <= tasks.VERIFIED else 0


def is_partition_loaded(core, partition):
    takeover = core.partitions.takeovers.get(partition.reactor.key)
    return is_partition_active(core, partition) or (takeover and takeover.partition is partition)


def is_partition_active(core, partition):
    return core.partitions.active.get(partition.reactor.key) is partition


def has_open_recomputation(core):
    return any(each.reactor.parts.attempts.auxiliary for each in core.partitions.active.values())


def is_execution_assigned(core, worker_name, execution):
    return execution in core.tables.executions.by_worker.get(worker_name, ())


def is_worker_responsive(core, name):
    worker = core.tables.registry.workers.get(name)
    return worker is not None and worker.is_responsive


def list_running_executions(slots):
    """Return (attempt id, Dispatch) of each execution that occupies a slot."""
    return [(execution.entry.attempt_id, execution.dispatch) for execution in slots._running]


def get_execution_role(execution):
    return execution.dispatch.role


def get_early_job_id(slots, early_key):
    return slots._early._entries[early_key].job_id


def list_retained_results(slots, job_key):
    return [key for key, each in slots._results._buffered.items() if each.partition.key.job_key == job_key]


def find_partition_leaks(partition, kept_tasks=()):
    """Return what a partition still holds, which must be only its kept_tasks once its whole job is committed."""
    parts = partition.reactor.parts
    outputs, tasks = parts.outputs, parts.tasks
    kept = [vertex for vertex in range(tasks.task_count) if tasks.get_task(vertex) in kept_tasks]
    return _select_nonempty(
        reference_counts=[vertex for vertex, count in enumerate(outputs.reference_counts) if count != (vertex in kept)],
        values=[
            vertex
            for vertex, value in enumerate(outputs.values)
            if value and not (outputs.is_durable(vertex) or vertex in kept)
        ],
        replicas=[task for task in partition.replicas.list_tasks() if tasks.get_vertex(task) not in kept],
        attempts=parts.attempts.live | parts.attempts.verified | parts.attempts.auxiliary,
        live_count=parts.tasks.live_count,
        running_count=parts.tasks.running_count,
        uncommitted_count=parts.commits.uncommitted_count,
        publishing=parts.copier.requested,
        missing=parts.recovery.missing,
        cuts=[vertex for vertex in parts.cuts.blobs if vertex not in kept],
        histories=parts.attempts.histories,
    )


def find_scheduler_leaks(core, live_workers):
    """Return what a scheduler still holds, which must be nothing once every job has ended."""
    executions = core.tables.executions
    return _select_nonempty(
        partitions=list(core.partitions.claims),
        waiting=executions.waiting.list_keys(),
        executions=[name for name, assigned in executions.by_worker.items() if assigned],
        demands=[load.worker.name for load, asked in core.tables.demands._asked.items() if asked],
        grants=[
            (load.worker.name, load.grant)
            for load in core.tables.loads.by_name.values()
            if load.worker.name in live_workers and load.worker.is_responsive
            if load.deductions or not (load.grant.is_fillable and load.grant.can_admit(*load.worker.size[:2]))
        ],
        tools=core.tables.registry.tools.jobs,
        early_offers=core._early_starter.offers,
    )


def find_worker_leaks(slots, hello):
    return _select_nonempty(
        executions=not slots.is_idle,
        jobs=slots.list_job_keys(),
        early_executions=list(slots._early._entries),
        results=list(slots._results._buffered),
        slots=hello.slots - slots._free_slots,
        memory_mb=hello.memory_mb - slots._free_memory_mb,
    )


def _select_nonempty(**values):
    return {name: value for name, value in values.items() if value}
