"""Events that the simulator never delivers, most of which no correct node causes."""

from collections import defaultdict
from unittest.mock import create_autospec

import pytest
from msgspec.structs import replace

from forerun.messages.status import ExplainTasks, GetStatus
from forerun.messages.worker import (
    CachedJobs,
    Dispatch,
    EndedJobs,
    ErrorKind,
    Failure,
    Grant,
    Hello,
    PartitionKey,
    Pong,
    Report,
    Result,
)
from forerun.outputs import combine_input_digests
from forerun.partition.components import StoredPartition
from forerun.scheduler.core import Scheduler
from forerun.scheduler.effects import SchedulerEffects
from forerun.scheduler.introspection import build_status, explain_tasks
from forerun.sink.records import Assignment, Assignments, Counters, JobRecord, Ownership
from tests.simulation.jobs import Job, make_synthetic

JOB = JobRecord("job", 5, "job", b"", b"", 2, 1, True, "running", 1, 0, 0)
REVISION = 7
WORKER_NAMES = ["w0", "w1"]


class SchedulerHarness:
    """A scheduler with two workers that has dispatched the first task of a chain of two."""

    def __init__(self, hellos=None, **second_task_fields):
        self.sent = defaultdict(list)
        self.effects = effects = create_autospec(SchedulerEffects, instance=True)
        effects.get_time.return_value = effects.get_wall_time.return_value = 100.0
        effects.send_to_worker.side_effect = lambda name, messages: self.sent[name].extend(messages) or 0
        self.core = core = Scheduler("s", 1, ["s"], effects)
        for hello in hellos or [Hello(name, name, 1, 1000, name) for name in WORKER_NAMES]:
            core.add_worker(hello)
        core.apply_assignments(Assignments(REVISION, [Assignment(JOB, [Ownership("s", 1, 1)])]))
        (claim,) = effects.load_partition.call_args.args
        job = Job([make_synthetic("a"), make_synthetic("b", ["a"], **second_task_fields)], partitions=[0, 0])
        core.add_partition(
            core.partitions.build_partition(claim, StoredPartition(job.manifest, job.graphs[0], [], Counters()))
        )
        core.run_step()

    def send_message(self, worker_name, message):
        """The worker is idle afterwards."""
        dispatch_count = sum(isinstance(each, Dispatch) for each in self.sent[worker_name])
        grant = replace(Grant.from_capacity(1, 1000, {}), dispatch_count=dispatch_count)
        self.core.receive_from_worker(worker_name, [message, grant])
        self.core.run_step()

    def report_result(self, worker_name, sender=None, **changes):
        """Report the first execution that worker_name received, with changes to its Result."""
        dispatch = next(message for message in self.sent[worker_name] if isinstance(message, Dispatch))
        result = Result(dispatch.first_execution, dispatch.entries[0].attempt_id, b"", combine_input_digests([]), b"x")
        self.send_message(sender or worker_name, Report(PartitionKey(JOB.key, 0), results=[replace(result, **changes)]))

    def confirm_supersession(self):
        self.effects.get_time.return_value += 1
        for name in WORKER_NAMES:
            self.send_message(name, Report(PartitionKey(JOB.key, 0)))  # Of a cancelled execution.
        claim, append = self.effects.append_batch.call_args.args
        assert append.batch.superseded and not append.batch.tasks
        self.core.confirm_commit(claim)
        self.core.run_step()

    def get_counters(self):
        return build_status(self.core, GetStatus()).partitions[0].counters

    def list_task_states(self):
        return [(each.state, each.attempt) for each in explain_tasks(self.core, ExplainTasks(JOB.key, [0, 1]))]


@pytest.fixture
def harness():
    return SchedulerHarness()


def test_matching_results_are_appended_to_the_log(harness):
    for name in WORKER_NAMES:
        harness.report_result(name)
    assert harness.list_task_states() == [("verified", 1), ("running", 1)]
    assert harness.effects.append_batch.call_args.args[1].batch.tasks == [0]


@pytest.mark.parametrize(("misreading_count", "counter"), [(1, "audit_failure_count"), (2, "input_mismatch_count")])
def test_matching_results_from_other_inputs_are_rolled_back(harness, misreading_count, counter):
    for index, name in enumerate(WORKER_NAMES):
        harness.report_result(name, **({"input_digest": bytes(32)} if index < misreading_count else {}))
    harness.confirm_supersession()
    assert harness.list_task_states()[0] == ("running", 2)
    assert getattr(harness.get_counters(), counter) == 1
    harness.effects.append_batch.assert_called_once()


@pytest.mark.parametrize("changes", [{"execution": 99}, {"attempt_id": 99}, {"sender": "w1"}])
def test_result_for_another_execution_attempt_or_worker_is_refused(harness, changes):
    harness.report_result("w1")
    harness.report_result("w0", **changes)
    assert harness.get_counters().stale_result_count == 1
    harness.effects.append_batch.assert_not_called()


@pytest.mark.parametrize("names", [WORKER_NAMES, WORKER_NAMES[::-1]])
def test_first_accepted_digest_never_changes(harness, names):
    harness.report_result(names[0])
    harness.report_result(names[0], output=b"different")
    harness.report_result(names[1])
    assert harness.list_task_states()[0] == ("verified", 1)
    assert harness.get_counters().stale_result_count == 1


def test_execution_whose_report_was_damaged_is_reissued_when_its_worker_is_idle(harness):
    harness.report_result("w0", execution=99)
    harness.send_message("w0", Pong(sent_at=101, worker_time=0, is_idle=True))
    assert len([message for message in harness.sent["w0"] if isinstance(message, Dispatch)]) == 2


@pytest.mark.parametrize(
    ("kind", "expected_count"),
    [(ErrorKind.TASK_FAILED, 3), (ErrorKind.OUT_OF_MEMORY, 4), (ErrorKind.OUT_OF_SPACE, 8), (ErrorKind.TERMINATED, 16)],
)
def test_task_fails_after_the_documented_number_of_attempts_with_errors_in_two_domains(harness, kind, expected_count):
    for _ in range(expected_count):
        for name in WORKER_NAMES:
            assert harness.list_task_states()[0][0] == "running"
            dispatch = [message for message in harness.sent[name] if isinstance(message, Dispatch)][-1]
            failure = Failure(dispatch.first_execution, dispatch.entries[0].attempt_id, kind, "error", {})
            harness.send_message(name, Report(PartitionKey(JOB.key, 0), failures=[failure]))
        harness.confirm_supersession()
    assert harness.list_task_states()[0] == ("failed", expected_count)


def test_older_assignments_are_ignored(harness):
    harness.core.apply_assignments(Assignments(REVISION - 1, []))
    assert harness.list_task_states() == [("running", 1), ("waiting", 0)]


def test_job_newer_than_the_assignments_does_not_count_as_ended(harness):
    harness.core.apply_heartbeats({})
    harness.send_message("w0", CachedJobs([JOB.key - 1, JOB.key, REVISION + 1]))
    assert harness.sent["w0"][-1] == EndedJobs([JOB.key - 1], revision=REVISION)


def test_scheduler_without_the_stores_reports_no_ended_job_because_it_may_have_been_retried(harness):
    harness.core.apply_heartbeats({})
    harness.effects.get_time.return_value += 60
    harness.send_message("w0", CachedJobs([JOB.key - 1]))
    assert not any(isinstance(message, EndedJobs) for message in harness.sent["w0"])


@pytest.mark.parametrize(("domains", "expected"), [("aaa", 1), ("aab", 3)])
def test_heartbeat_counts_the_workers_of_a_single_domain_as_one(domains, expected):
    hellos = [Hello(f"w{index}", domain, 1, 1000, f"w{index}") for index, domain in enumerate(domains)]
    assert SchedulerHarness(hellos).core.build_heartbeat().worker_count == expected
