"""A scheduler with thousands of appends or queued jobs."""

from unittest.mock import create_autospec

import pytest
from msgspec.structs import replace

from forerun.messages.worker import Grant, Hello, PartitionKey, Report
from forerun.partition.components import StoredPartition
from forerun.scheduler.core import Scheduler
from forerun.scheduler.effects import SchedulerEffects
from forerun.sink.records import Assignment, Assignments, Counters, JobRecord, Ownership
from tests.simulation.jobs import Job, make_synthetic

PARTITION_COUNT = 4097
SMALL_JOB = JobRecord("small", 9, "small", b"", b"", 1, 1, True, "running", 1, 0, 0)
OPEN_JOB = replace(SMALL_JOB, id="open", key=5, task_count=4097, partition_count=PARTITION_COUNT, append_count=4096)


@pytest.fixture
def core():
    effects = create_autospec(SchedulerEffects, instance=True)
    effects.get_time.return_value = effects.get_wall_time.return_value = 100.0
    core = Scheduler("s", 1, ["s"], effects)
    for name in "w0", "w1":
        core.add_worker(Hello(name, name, 1, 1000, name))
    return core


def assign_job(job, ownership):
    return Assignment(job, [ownership] * job.partition_count)


def test_partitions_of_a_job_are_claimed_together(core):
    core.apply_assignments(Assignments(10, [assign_job(each, Ownership(epoch=1)) for each in (OPEN_JOB, SMALL_JOB)]))

    assert [len(each.args[0]) for each in core.effects.claim_partitions.call_args_list] == [PARTITION_COUNT, 1]


@pytest.mark.parametrize(("priority", "ended_load_count"), [(1, 0), (0, 2)])
def test_later_job_is_loaded_before_a_backlog_of_appends(core, priority, ended_load_count):
    backlog, loads = assign_job(OPEN_JOB, Ownership("s", 1, 1)), core.effects.load_partition.call_args_list
    core.apply_assignments(Assignments(10, [backlog]))
    assert 0 < len(loads) < 100

    small = assign_job(replace(SMALL_JOB, priority=priority), Ownership("s", 1, 1))
    core.apply_assignments(Assignments(11, [backlog, small]))
    for call in loads[:ended_load_count]:
        core.partitions.record_load_error(call.args[0], "unreadable")

    assert loads[-1].args[0].job.id == "small"


def test_job_launches_no_attempt_of_an_unknown_step_without_a_grant(core):
    """After instant tasks, each queued job launched one. All later steps then searched for a worker for each."""
    declined = replace(Grant.from_capacity(1, 1000, {}), is_fillable=False)
    for name in "w0", "w1":
        core.receive_from_worker(name, [Report(PartitionKey(1, 0), ended_count=10, busy_s=1e-4), declined])
    core.apply_assignments(Assignments(10, [assign_job(SMALL_JOB, Ownership("s", 1, 1))]))
    job, (claim,) = Job([make_synthetic("task")]), core.effects.load_partition.call_args.args
    partition = core.partitions.build_partition(claim, StoredPartition(job.manifest, job.graphs[0], [], Counters()))
    core.add_partition(partition)

    core.run_step()
    assert partition.reactor.running_count == 0

    core.receive_from_worker("w0", [replace(declined, is_fillable=True)])
    core.run_step()
    assert partition.reactor.running_count == 1
