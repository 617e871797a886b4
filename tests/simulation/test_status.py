"""What schedulers report to an operator is compared with what the simulated workers do."""

from statistics import fmean

import pytest

from forerun.client.status.report import build_report
from forerun.messages.status import GetStatus
from forerun.scheduler.introspection import build_status
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    finish_job,
    make_tasks,
    make_workers,
    start_cluster,
    wait_for_dispatch,
    wait_for_rows,
)


def read_report(cluster, job):
    statuses = [build_status(each.core, GetStatus()) for each in cluster.list_schedulers()]
    return build_report(job.record, job.summaries, statuses)


@pytest.mark.parametrize(("task_count", "sleep_ms"), [(2400, 20), (40, 3000)])
def test_running_count_leaves_out_the_tasks_that_workers_have_queued(task_count, sleep_ms):
    cluster = start_cluster(make_workers(6, slots=2), scheduler_count=2)
    job = cluster.submit_job(make_tasks("task", task_count, sleep_ms=sleep_ms), partition_count=2)
    cluster.run_for(2)
    reports = []
    for _ in range(10):
        cluster.run_for(0.37)
        reports.append(read_report(cluster, job))

    assert max(report.running_count for report in reports) <= 12
    assert fmean(report.running_count for report in reports) >= 4  # Audits occupy half of the 12 slots.
    for report in reports:
        open_count = report.ready_count + report.running_count + report.unverified_count
        assert open_count + report.verified_count + report.committed_count == task_count


def test_failure_is_final_before_the_other_tasks_of_its_step_have_run():
    cluster = start_cluster()
    programs = [Program(Behavior.ALWAYS_FAILS if index == 20 else Behavior.SUCCEEDS, 0.2) for index in range(200)]
    lines = [make_command(f"s{index}/call", [], program, group=f"s{index}") for index, program in enumerate(programs)]
    job = cluster.submit_job([*lines, make_synthetic("joint", [line["id"] for line in lines])])

    cluster.run_until(job.get_failures, timeout_s=100)

    assert read_report(cluster, job).committed_percent < 50
    finish_job(cluster, job, "failed")


def test_report_names_the_absent_workers_that_hold_a_needed_output():
    cluster = start_cluster(make_workers(6, slots=1))
    source = make_synthetic("source", sleep_ms=20_000, output_bytes=BLOB_BYTES)
    delay = make_synthetic("delay", sleep_ms=24_000)
    job = cluster.submit_job([source, delay, make_synthetic("consumer", ["source", "delay"])])
    holders = wait_for_dispatch(cluster, job["source"])
    wait_for_rows(cluster, [job["source"]])
    assert read_report(cluster, job).awaited_workers == []

    cluster.isolate_nodes(holders, 12)
    cluster.run_for(11)
    assert read_report(cluster, job).awaited_workers == sorted(holders)

    finish_job(cluster, job)
    assert len(job["source"].attempts) == 1
