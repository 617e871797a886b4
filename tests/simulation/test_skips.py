"""run_if, optional_inputs and after."""

import pytest

from forerun.outputs import SKIPPED_OUTPUT
from tests.simulation.jobs import BLOB_BYTES, Behavior, Job, Program, make_command, make_synthetic
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    get_owner_name,
    start_cluster,
    sum_counter,
    wait_for_output,
)

LAYOUTS = pytest.mark.parametrize("partitions", [None, [0, 1, 2, 1, 0]], ids=["one partition", "three partitions"])
RUN_IF = {"input": "qc", "exists": "passed"}


def make_sample(passes, align_program=None, **qc_fields):
    return [
        make_command("qc", [], Program(passes=passes, output_bytes=BLOB_BYTES), publish=True, **qc_fields),
        make_command("align", ["qc"], align_program or Program(output_bytes=BLOB_BYTES), run_if=RUN_IF),
        make_synthetic("call", ["align"]),
        make_synthetic("other"),
        make_command("cohort", ["call", "other"], Program(), optional_inputs=True),
    ]


def list_skipped(job):
    return [task.id for task in job.tasks_by_id.values() if task.committed_output == SKIPPED_OUTPUT]


@LAYOUTS
@pytest.mark.parametrize("passes", [False, True])
def test_wrong_decision_of_a_gate_is_rolled_back_with_its_descendants(partitions, passes):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_sample(passes, corrupt_attempts=1, audit_delay_ms=2000), partitions=partitions)

    wait_for_output(cluster, job["cohort"])
    assert (job["call"].attempts[0].latest_progress.primary_output == SKIPPED_OUTPUT) is passes
    assert not job["align"].logged_attempt
    finish_job(cluster, job)

    assert list_skipped(job) == ([] if passes else ["align", "call"])
    assert count_attempts(job) == {"qc": 2, "align": 2, "call": 2, "other": 1, "cohort": 2}
    assert sum_counter(job, "skipped_count") == len(list_skipped(job))


def test_task_that_would_fail_on_a_rejected_sample_does_not_fail_the_job():
    cluster = start_cluster()
    lines = make_sample(False, Program(Behavior.ALWAYS_FAILS), corrupt_attempts=1, audit_delay_ms=2000)
    job = cluster.submit_job(lines)

    finish_job(cluster, job)

    assert job["align"].attempts[0].has_error
    assert list_skipped(job) == ["align", "call"]


@LAYOUTS
def test_new_owner_adopts_an_unverified_skip_and_its_consumers(partitions):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_sample(False, audit_delay_ms=20_000), partitions=partitions)
    wait_for_output(cluster, job["cohort"])
    cluster.run_for(2)

    cluster.restart_node(get_owner_name(job, "align"))
    finish_job(cluster, job)

    assert set(count_attempts(job).values()) == {1}


def test_gate_that_is_omitted_skips_the_task():
    cluster = start_cluster()
    gate = make_command("qc", [], Program(Behavior.ALWAYS_FAILS, exit_status=65, passes=True))
    job = cluster.submit_job([gate, make_synthetic("align", ["qc"], run_if=RUN_IF, max_failed_inputs=1)])

    finish_job(cluster, job, "failed")

    assert list_skipped(job) == ["align"]


@pytest.mark.parametrize(
    ("change", "expected_skips", "reused_count"),
    [("nothing", ["align", "call"], 5), ("gate", [], 1), ("run_if", [], 2), ("optional_inputs", None, 4)],
)
def test_skip_is_reused_only_with_the_same_gate_output_and_rules(change, expected_skips, reused_count):
    cluster = start_cluster()
    finish_job(cluster, first := cluster.submit_job(make_sample(False)))
    lines = make_sample(change == "gate")
    lines = [{name: value for name, value in line.items() if name != change} for line in lines]

    submit_with_reuse(cluster, second := Job(lines), [first])
    finish_job(cluster, second)

    assert list_skipped(second) == (["align", "call", "cohort"] if expected_skips is None else expected_skips)
    assert sum_counter(second, "reused_count") == reused_count


def test_after_waits_for_a_task_and_is_rolled_back_with_it():
    cluster = start_cluster()
    first = make_synthetic("first", output_bytes=BLOB_BYTES, corrupt_attempts=1, audit_delay_ms=1000)
    job = cluster.submit_job([first, make_command("second", [], Program(), after=["first"])])

    finish_job(cluster, job)

    assert count_attempts(job) == {"first": 2, "second": 2}
    assert job["second"].committed_output == job["second"].program.compute_output("second", [])
