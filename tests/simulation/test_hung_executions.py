"""An execution that hangs once must not stop its job, whatever its partner does and however few slots there are."""

import pytest

from forerun.messages.worker import AUDIT, PRIMARY, ErrorKind
from forerun.partition.failures.omissions import NOT_OMISSIBLE_MESSAGE
from forerun.placement import stragglers
from forerun.placement.stragglers import UNKNOWN_OUTLIER_S
from forerun.worker.request import ExecutionError
from tests.simulation.jobs import Program, make_command, make_synthetic
from tests.simulation.scenarios import finish_job, make_workers, start_cluster

HANG = 1e9


@pytest.fixture(autouse=True)
def allow_restarts(monkeypatch):
    """The simulator does not know that an execution hangs, so it would report its restart as wasted work."""
    monkeypatch.setattr("tests.simulation.worker.check_aborted_execution", lambda *_: None)


def script_executions(cluster, outcomes):
    """outcomes has, by role, the slowdown or the ErrorKind of each of the next executions."""
    for worker in cluster.list_workers():

        def run_request(request, role, attempt_id, slowdown, original=worker.executor.run_request):
            outcome = outcomes[role].pop(0) if outcomes.get(role) else slowdown
            if isinstance(outcome, ErrorKind):
                yield 0.1
                raise ExecutionError(outcome, "scripted error")
            return (yield from original(request, role, attempt_id, outcome))

        worker.executor.run_request = run_request


def make_step(count):
    return [make_command(f"s{index}/call", [], Program(duration_s=1)) for index in range(count)]


@pytest.mark.parametrize("slots", [1, 2])
@pytest.mark.parametrize("role", [PRIMARY, AUDIT])
def test_hung_execution_is_restarted_on_one_of_two_workers(role, slots):
    cluster = start_cluster(make_workers(2, slots=slots), tick_interval_s=0.25)
    script_executions(cluster, {role: [HANG]})

    assert finish_job(cluster, cluster.submit_job(make_step(1))) < 60


def test_slow_execution_ends_although_it_is_restarted():
    cluster = start_cluster(make_workers(2, slots=1), tick_interval_s=0.25)
    script_executions(cluster, {AUDIT: [100] * 10})

    assert finish_job(cluster, cluster.submit_job(make_step(1))) < 200


def test_duplicate_that_waits_for_the_slot_of_its_hung_original_gets_it():
    cluster = start_cluster(make_workers(3, slots=1), tick_interval_s=0.25)
    script_executions(cluster, {AUDIT: [HANG, HANG]})

    assert finish_job(cluster, cluster.submit_job(make_step(1))) < 200


@pytest.mark.parametrize("worker_count", [2, 4])
@pytest.mark.parametrize("hung_role", [PRIMARY, AUDIT])
def test_hung_execution_beside_a_held_error_runs_again(hung_role, worker_count):
    cluster = start_cluster(make_workers(worker_count, slots=1), tick_interval_s=1)
    script_executions(cluster, {hung_role: [HANG], PRIMARY + AUDIT - hung_role: [ErrorKind.TASK_FAILED]})
    first, second = make_step(2)
    job = cluster.submit_job([first, second | {"inputs": [first["id"]]}])

    cluster.run_until(lambda: not job.is_running, timeout_s=UNKNOWN_OUTLIER_S + 100)

    assert job.record.state == "succeeded"


def submit_beside_broken_hosts(monkeypatch, worker_count, broken_count, duration_s):
    """The first broken_count workers fail the task at once. It is duplicated after 36 s instead of an hour."""
    monkeypatch.setattr(stragglers, "UNKNOWN_OUTLIER_S", 36)
    cluster = start_cluster(make_workers(worker_count), tick_interval_s=1)
    for worker in cluster.list_workers()[:broken_count]:
        worker.executor.missing_versions = {1}
    sample = make_command("call", [], Program(duration_s=duration_s, version=1))
    return cluster, cluster.submit_job([sample, make_synthetic("cohort", ["call"], max_failed_inputs=1)])


@pytest.mark.parametrize(("worker_count", "broken_count", "duration_s"), [(10, 8, 500), (5, 2, 1500)])
def test_long_task_succeeds_although_its_duplicates_fail(monkeypatch, worker_count, broken_count, duration_s):
    cluster, job = submit_beside_broken_hosts(monkeypatch, worker_count, broken_count, duration_s)

    cluster.run_until(lambda: not job.is_running, timeout_s=4 * duration_s)

    assert job.record.state == "succeeded"


@pytest.mark.parametrize(("hang_count", "duration_s"), [(0, 200), (1, 1), (2, 1)])
def test_hang_on_the_only_healthy_host_ends_in_a_failure_that_is_not_omitted(monkeypatch, hang_count, duration_s):
    cluster, job = submit_beside_broken_hosts(monkeypatch, 3, 2, duration_s)
    executor, slowdowns = cluster.list_workers()[-1].executor, [HANG] * hang_count
    run_request = executor.run_request
    executor.run_request = lambda request, role, attempt_id, _: run_request(
        request, role, attempt_id, slowdowns.pop() if slowdowns else 1
    )

    cluster.run_until(lambda: not job.is_running, timeout_s=900)

    assert not slowdowns
    assert "it succeeded elsewhere" in job.get_failures()["call"]
    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE


def test_attempt_whose_executions_hang_in_the_only_two_slots_runs_again():
    cluster = start_cluster(make_workers(2, slots=1), tick_interval_s=1)
    script_executions(cluster, {PRIMARY: [1, HANG], AUDIT: [1, HANG]})
    job = cluster.submit_job(make_step(2))

    cluster.run_for(600)

    assert job.record.state == "succeeded"


@pytest.mark.parametrize(("worker_count", "slots", "cpus"), [(2, 3, 1), (4, 1, 1), (2, 3, 2)])
def test_attempts_that_hang_in_every_usable_slot_run_again(worker_count, slots, cpus):
    cluster = start_cluster(make_workers(worker_count, slots=slots), tick_interval_s=1)
    attempt_count = worker_count * (slots // cpus) // 2
    script_executions(cluster, {role: [1] + [HANG] * attempt_count for role in (PRIMARY, AUDIT)})
    job = cluster.submit_job([line | {"cpus": cpus} for line in make_step(attempt_count + 3)])

    cluster.run_until(lambda: not job.is_running, timeout_s=3000)

    assert job.record.state == "succeeded"


def test_first_attempt_of_a_step_that_hangs_in_the_only_two_slots_runs_again(monkeypatch):
    monkeypatch.setattr(stragglers, "UNKNOWN_OUTLIER_S", 21)
    cluster = start_cluster(make_workers(2, slots=1), tick_interval_s=1)
    script_executions(cluster, {PRIMARY: [HANG], AUDIT: [HANG]})
    job = cluster.submit_job(make_step(1))
    cluster.run_for(16 * 21)
    assert len(cluster.executions) == 2

    finish_job(cluster, job)


def test_long_tasks_in_every_slot_cost_restarts_of_one_primary_in_each_domain():
    cluster = start_cluster(make_workers(2, slots=3), tick_interval_s=1)
    script_executions(cluster, {role: [1, 700, 700, 700, 700, 700] for role in (PRIMARY, AUDIT)})
    job = cluster.submit_job(make_step(4))

    cluster.run_until(lambda: not job.is_running, timeout_s=1400)

    assert len(cluster.executions) <= 2 * 4 + 2
