from math import inf
from random import Random
from unittest.mock import create_autospec

import pytest
from msgspec import msgpack

from forerun.job.format.spec import CommandSpec, JobSettings, SyntheticSpec
from forerun.lineage.tags import encode_hub, make_attempt_id
from forerun.messages.worker import (
    AUDIT,
    LONG_RUNNING_S,
    PRIMARY,
    Cancel,
    Cause,
    Contained,
    DefinePartition,
    Demand,
    DemandKey,
    Demands,
    Discard,
    Dispatch,
    DispatchEntry,
    ErrorKind,
    ForgetPartition,
    Inventory,
    Occupancy,
    PartitionKey,
    Rank,
    Report,
    Revoke,
)
from forerun.worker.request import ExecutionError, ExecutionResult
from forerun.worker.slots import results
from forerun.worker.slots.effects import WorkerEffects
from forerun.worker.slots.machine import LONG_TRANSFER_S, MAX_HASHING_PER_STEP_S, WorkerSlots
from forerun.worker.slots.queue import EXTRA_PREPARING_COUNT
from forerun.worker.synthetic.outputs import compute_output

PARTITION_KEY = PartitionKey(1, 0)
HUB_ID = make_attempt_id(7, 1)
REVOKE = Revoke(PARTITION_KEY, 1, Cause(HUB_ID, verdict_at=0, revoked_hubs=encode_hub(HUB_ID)))

SHORT = {"duration_s": 1, "horizon_s": 100}  # With these, any number of executions may be queued.


class WorkerHarness:
    """A worker that is connected to the schedulers "a" and "b". Executions take 1 s by default."""

    def __init__(self, slots=1):
        self.now = 0.0
        self.sent = []
        effects = self.effects = create_autospec(WorkerEffects, instance=True)
        effects.get_time.side_effect = lambda: self.now
        effects.send_to_scheduler.side_effect = lambda _, messages: self.sent.extend(messages)
        effects.prepare_request.return_value = False
        effects.run_prepared.return_value = None
        effects.list_replicas.return_value = []
        self.slots = WorkerSlots(effects, Random(0), slots, memory_mb=1000)
        for scheduler in "ab":
            self.slots.add_scheduler(scheduler)

    def send_message(self, message, scheduler="a"):
        self.slots.receive_messages(scheduler, [message])
        self.slots.run_step()

    def define_partition(self, scheduler, key=PARTITION_KEY, epoch=1, run=1):
        """Returns the execution ids of the latest inventory."""
        self.send_message(DefinePartition(key, epoch, run, msgpack.encode(JobSettings()), {1: b"shared"}), scheduler)
        inventory = [message for message in self.sent if isinstance(message, Inventory)][-1]
        return sorted(entry.execution for entry in inventory.entries)

    def dispatch_execution(
        self,
        execution_id,
        scheduler="a",
        job_key=1,
        role=PRIMARY,
        hubs=b"",
        inputs=(),
        spec=None,
        **options,
    ):
        execution = DispatchEntry(
            make_attempt_id(0, 1), hubs, msgpack.encode(spec or SyntheticSpec("task", sleep_ms=1000)), list(inputs)
        )
        partition_key = PartitionKey(job_key, "ab".index(scheduler))
        self.define_partition(scheduler, partition_key)
        self.send_message(Dispatch(partition_key, role, execution_id, [execution], **SHORT | options), scheduler)

    def run_until(self, deadline):
        """Advance the clock, and return the execution ids of all results so far."""
        while (step_at := self.slots.run_step()) <= deadline:
            self.now = step_at
        self.now = deadline
        return [result.execution for result in self.list_reported("results")]

    def dispatch_commands(self, count, **options):
        """Returns the executions whose preparation has begun. Their ids count from 1."""
        for execution_id in range(1, count + 1):
            self.dispatch_execution(execution_id, spec=CommandSpec("task", 0, 0, "true", [], [], None), **options)
        return [call.args[0] for call in self.effects.prepare_request.call_args_list]

    def list_called(self, effect):
        """Run a step, and return the ids of the executions that effect was called with."""
        self.slots.run_step()
        return [call.args[0].id for call in getattr(self.effects, effect).call_args_list]

    def list_reported(self, field):
        return [each for message in self.sent if isinstance(message, Report) for each in getattr(message, field)]


def test_result_has_the_tag_and_reads_shared_inputs():
    worker = WorkerHarness()
    worker.dispatch_execution(1, hubs=encode_hub(HUB_ID), inputs=[1, b"inline"])
    worker.run_until(2)
    (result,) = worker.list_reported("results")
    assert (result.hubs, result.output) == (encode_hub(HUB_ID), compute_output("task", [b"shared", b"inline"], 32))


def test_urgent_execution_starts_before_the_queued_ones():
    worker = WorkerHarness()
    for execution_id in 1, 2, 3:
        worker.dispatch_execution(execution_id, urgent=execution_id == 3)
    assert worker.run_until(4) == [1, 3, 2]


@pytest.mark.parametrize("resources", [{"cpus": 2}, {"memory_mb": 1000}])
def test_small_execution_does_not_overtake_a_large_one_that_it_would_delay(resources):
    worker = WorkerHarness(slots=2)
    worker.dispatch_execution(1, memory_mb=1)
    worker.dispatch_execution(2, **resources)
    worker.dispatch_execution(3, memory_mb=1, duration_s=1.1)
    assert [worker.run_until(deadline) for deadline in (1.5, 2.5, 3.5)] == [[1], [1, 2], [1, 2, 3]]


def test_audit_delay_occupies_no_slot():
    worker = WorkerHarness()
    worker.dispatch_execution(1, role=AUDIT, spec=SyntheticSpec("task", audit_delay_ms=5000))
    worker.dispatch_execution(2)
    assert worker.run_until(4.9) == [2]
    assert worker.list_reported("delayed") == [1]
    assert worker.run_until(5.1) == [2, 1]


def test_forgotten_partition_leaves_no_delayed_result_that_delays_a_drain():
    worker = WorkerHarness()
    for execution_id, scheduler in enumerate("ab", start=1):
        worker.dispatch_execution(execution_id, scheduler, role=AUDIT, spec=SyntheticSpec("task", audit_delay_ms=5000))
    worker.send_message(ForgetPartition(PARTITION_KEY, has_ended=True), "a")
    assert worker.run_until(6) == [2]


def test_revocation_drops_delayed_running_queued_and_future_executions_of_every_scheduler():
    worker, hubs = WorkerHarness(), encode_hub(HUB_ID)
    worker.dispatch_execution(1, hubs=hubs, role=AUDIT, spec=SyntheticSpec("task", audit_delay_ms=1000))
    worker.dispatch_execution(2, "b", hubs=hubs)
    worker.dispatch_execution(3, hubs=hubs)
    worker.dispatch_execution(4, hubs=encode_hub(HUB_ID + 1))
    worker.dispatch_execution(5, hubs=hubs, job_key=2)
    worker.send_message(REVOKE)
    worker.dispatch_execution(6, "b", hubs=hubs)
    assert worker.run_until(2.1) == worker.run_until(10) == [4, 5]
    assert Contained(PARTITION_KEY, HUB_ID, delay_s=0, tainted_start_count=2) in worker.sent


def test_containment_is_confirmed_only_when_the_aborted_command_has_exited():
    worker = WorkerHarness()
    worker.effects.abort_execution.return_value = False
    (execution,) = worker.dispatch_commands(1, hubs=encode_hub(HUB_ID))
    worker.slots.end_preparation(execution)
    worker.slots.run_step()
    worker.send_message(REVOKE)
    worker.run_until(3)
    assert Contained not in map(type, worker.sent)

    worker.slots.end_abort(execution)
    worker.slots.run_step()
    assert Contained(PARTITION_KEY, HUB_ID, delay_s=3, tainted_start_count=1) in worker.sent


def test_cancellation_applies_only_to_the_senders_executions():
    worker = WorkerHarness(slots=2)
    worker.dispatch_execution(1, "a")
    worker.dispatch_execution(2, "b")
    worker.send_message(Cancel([1, 2]), "a")
    assert worker.run_until(2) == [2]


def test_worker_is_idle_after_its_only_execution_is_cancelled():
    worker = WorkerHarness()
    worker.dispatch_execution(1)
    worker.send_message(Cancel([1]))
    worker.run_until(0.1)
    assert worker.slots.is_idle


def test_urgent_demand_that_a_reservation_outranks_keeps_no_slot_idle():
    worker = WorkerHarness(slots=2)
    audit = Demand(DemandKey(Rank(0, 1, 0), PARTITION_KEY, False, 2, 0), 0, inf, True)
    urgent = Demand(DemandKey(Rank(0, 2, 0), PartitionKey(2, 0), True, 1, 0), 0, inf, False)
    worker.send_message(Demands([audit, urgent]))
    worker.dispatch_execution(1, cpus=2, horizon_s=0.4)
    assert worker.run_until(1.1) == [1]


def test_execution_is_returned_once_the_running_one_has_outlasted_its_horizon():
    worker = WorkerHarness()
    for execution_id in 1, 2:
        worker.dispatch_execution(execution_id, duration_s=0.01, horizon_s=0.4)
    worker.run_until(0.3)
    assert worker.list_reported("returned") == []
    worker.run_until(0.7)
    assert worker.list_reported("returned") == [2]
    assert worker.run_until(3) == [1]


def test_executions_and_results_outlive_their_connection_until_they_are_discarded():
    worker = WorkerHarness()
    for execution_id in range(1, 6):
        worker.dispatch_execution(execution_id)
    worker.run_until(2.5)
    worker.send_message(Discard([1]))
    worker.slots.remove_scheduler("a")
    worker.run_until(3.5)
    assert worker.define_partition("b", epoch=2) == [2, 3, 4, 5]
    assert worker.run_until(6) == [1, 2, 4, 5]


def test_new_epoch_fences_the_dispatches_cancellations_and_revocations_of_the_old_one():
    worker = WorkerHarness()
    worker.dispatch_execution(1, hubs=encode_hub(HUB_ID))
    worker.define_partition("b", epoch=2)
    worker.dispatch_execution(2)
    worker.send_message(Cancel([1]))
    worker.send_message(REVOKE)
    assert worker.run_until(5) == [1]


def test_new_epoch_returns_what_an_old_revocation_took_from_other_partitions():
    worker = WorkerHarness()
    worker.dispatch_execution(1, "b", hubs=encode_hub(HUB_ID))
    worker.send_message(REVOKE)
    worker.define_partition("a", epoch=2)
    assert worker.list_reported("returned") == [1]


def test_new_run_starts_with_an_empty_inventory():
    worker = WorkerHarness()
    for execution_id in 1, 2:
        worker.dispatch_execution(execution_id)
    worker.run_until(1.5)
    assert worker.define_partition("a", epoch=2, run=2) == []


def test_inventory_keeps_the_oldest_results_within_its_byte_limit(monkeypatch):
    monkeypatch.setattr(results, "MAX_INVENTORY_RESULT_BYTES", 10_000)
    worker = WorkerHarness()
    for execution_id in range(1, 6):
        worker.dispatch_execution(execution_id, spec=SyntheticSpec("task", output_bytes=4096))
    assert worker.define_partition("b", epoch=2) == [1, 2]


def test_prepared_execution_overtakes_only_while_an_earlier_one_is_preparing():
    worker = WorkerHarness()
    first, second, third = worker.dispatch_commands(3)
    worker.slots.end_preparation(second)
    worker.slots.end_preparation(third)
    assert worker.list_called("run_prepared") == [2]
    worker.slots.end_preparation(first)
    worker.slots.release_slot(second)
    assert worker.list_called("run_prepared") == [2, 1]
    assert worker.define_partition("b", epoch=2) == [1, 2, 3]


def test_preparations_are_bounded_and_a_failed_one_needs_no_slot():
    worker = WorkerHarness()
    preparing = worker.dispatch_commands(30)
    assert len(preparing) == 1 + EXTRA_PREPARING_COUNT
    worker.slots.fail_execution(preparing[1], ExecutionError(ErrorKind.INPUT_UNAVAILABLE, "lost"))
    worker.run_until(1)
    assert [failure.execution for failure in worker.list_reported("failures")] == [2]
    assert len(worker.list_called("prepare_request")) == len(preparing) + 1
    assert worker.list_called("run_prepared") == []


def test_reported_duration_excludes_preparation_and_collection():
    worker = WorkerHarness()
    (execution,) = worker.dispatch_commands(1)
    worker.run_until(3)
    worker.slots.end_preparation(execution)
    worker.run_until(4)
    worker.slots.release_slot(execution)
    worker.run_until(6)
    worker.slots.complete_execution(execution, b"output", b"input digest")
    assert worker.run_until(7) == [1]
    assert sum(message.busy_s for message in worker.sent if isinstance(message, Report)) == 1


@pytest.mark.parametrize("message", [REVOKE, Cancel([1, 2, 3, 4])])
def test_execution_is_aborted_in_every_phase(message):
    worker = WorkerHarness()
    executions = worker.dispatch_commands(4, hubs=encode_hub(HUB_ID))
    for execution in executions[:3]:
        worker.slots.end_preparation(execution)
    worker.run_until(1)
    worker.slots.release_slot(executions[0])
    worker.run_until(2)
    worker.send_message(message)
    worker.slots.complete_execution(executions[0], b"late output", b"input digest")
    assert worker.list_called("abort_execution") == [1, 2, 3, 4]
    assert worker.run_until(3) == []
    assert worker.slots.is_idle


def test_transfer_for_a_free_slot_is_not_returned_but_reported_when_long():
    worker = WorkerHarness()
    worker.dispatch_commands(2, duration_s=0.01, horizon_s=0.4)
    worker.run_until(0.7)
    assert worker.list_reported("returned") == worker.list_called("abort_execution") == [2]
    worker.run_until(LONG_TRANSFER_S - 1)
    assert not any(isinstance(message, Occupancy) for message in worker.sent)
    worker.run_until(LONG_TRANSFER_S + 1)
    assert [each for each in worker.sent if isinstance(each, Occupancy)][-1].elapsed_s.keys() == {1}


def download_for(worker, execution, duration_s):
    """Record a chunk of execution's download every second, from now until duration_s later."""
    execution.record_download_progress(worker.now)
    for _ in range(duration_s):
        worker.run_until(worker.now + 1)
        execution.record_download_progress(worker.now)


def test_download_without_a_free_slot_continues_and_is_returned_once_it_stalls():
    worker = WorkerHarness()
    _, downloading, _ = worker.dispatch_commands(3, duration_s=0.01, horizon_s=0.4)
    download_for(worker, downloading, 20)
    worker.run_until(20 + LONG_TRANSFER_S - 1)
    assert worker.list_reported("returned") == [3]
    assert [each for each in worker.sent if isinstance(each, Occupancy)][-1].elapsed_s.keys() == {1, 2}
    worker.run_until(20 + LONG_TRANSFER_S + 1)
    assert worker.list_reported("returned") == worker.list_called("abort_execution") == [3, 2]


@pytest.mark.parametrize("download_s", [0, 3, 20])
def test_downloaded_execution_waits_behind_a_long_one_for_as_long_as_its_download_took(download_s):
    worker = WorkerHarness()
    running, downloading = worker.dispatch_commands(2, duration_s=0.01, horizon_s=0.4)
    worker.slots.end_preparation(running)
    download_for(worker, downloading, download_s)
    worker.slots.end_preparation(downloading)
    worker.run_until(max(2 * download_s - 0.1, 0))
    assert worker.list_reported("returned") == []
    worker.run_until(2 * download_s + 1)
    assert worker.list_reported("returned") == [2]


def test_prepared_execution_runs_while_urgent_ones_wait_for_its_disk_space():
    worker = WorkerHarness()
    (execution,) = worker.dispatch_commands(1)
    entries = [execution.entry] * 2 * EXTRA_PREPARING_COUNT
    worker.send_message(Dispatch(PARTITION_KEY, PRIMARY, 2, entries, urgent=True, **SHORT))
    worker.slots.end_preparation(execution)
    assert worker.list_called("run_prepared") == [1]


def test_results_and_verdicts_share_frames_behind_a_long_queue():
    worker = WorkerHarness()
    for execution_id in range(200):
        spec = SyntheticSpec("task", sleep_ms=10, audit_delay_ms=100)
        worker.dispatch_execution(execution_id, role=execution_id % 2, spec=spec)
    assert len(worker.run_until(1)) >= 80
    assert sum(isinstance(message, Report) for message in worker.sent) == 4


def test_urgent_verdict_waits_neither_for_a_long_queue_nor_for_an_earlier_verdict():
    worker = WorkerHarness()
    worker.dispatch_execution(1, role=AUDIT, spec=SyntheticSpec("task", audit_delay_ms=990))
    worker.dispatch_execution(2, role=AUDIT, spec=SyntheticSpec("hub", audit_delay_ms=1000), urgent=True)
    for execution_id in range(3, 200):
        worker.dispatch_execution(execution_id, spec=SyntheticSpec("task", sleep_ms=10))
    assert 2 not in worker.run_until(0.999)
    assert 2 in worker.run_until(1)


def test_step_ends_once_hashing_has_taken_long():
    worker = WorkerHarness()

    def run_prepared(_execution):
        worker.now += MAX_HASHING_PER_STEP_S
        return ExecutionResult(b"output", b"")

    worker.effects.prepare_request.return_value = True
    worker.effects.run_prepared.side_effect = run_prepared
    worker.dispatch_execution(1)
    for execution_id in range(2, 10):
        worker.dispatch_execution(execution_id, spec=SyntheticSpec("task", output_bytes=200_000))
    worker.now = 1
    assert worker.list_called("run_prepared") == [2]


def test_rate_of_occupancy_messages_does_not_grow_with_the_rate_of_executions():
    worker = WorkerHarness(slots=16)
    for index in range(16):
        worker.dispatch_execution(index + 1, spec=SyntheticSpec(f"task{index}", sleep_ms=300 + 50 * index))
    assert len(worker.run_until(1.2)) == 16
    assert 0 < sum(isinstance(message, Occupancy) for message in worker.sent) <= 1.2 / LONG_RUNNING_S
