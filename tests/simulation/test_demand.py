"""The demand that the autoscaler follows. A job that reports none while it has no workers would never get any."""

import pytest

from forerun.scheduler.introspection import describe_waiting_work
from tests.simulation.jobs import BLOB_BYTES, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    WIDE_CPUS,
    finish_job,
    make_workers,
    start_cluster,
    wait_for_commit,
    wait_for_dispatch,
    wait_for_output,
)


def list_demanded_cpus(cluster):
    replies = [describe_waiting_work(scheduler.core) for scheduler in cluster.list_schedulers()]
    return [each.cpus for reply in replies for each in reply.executions]


def list_needed_workers(cluster):
    """Return those that a scheduler tells to stay although they are idle."""
    cores = [scheduler.core for scheduler in cluster.list_schedulers()]
    return {name for core in cores for name, each in core.tables.registry.workers.items() if core._has_work_for(each)}


def kill_workers(cluster):
    for name in cluster.worker_options:
        cluster.kill_node(name)
    cluster.run_for(60)


def wait_for_takeover(cluster, _task):
    cluster.run_until(lambda: cluster.list_schedulers()[0].core.partitions.takeovers)


@pytest.mark.parametrize("wait_for_phase", [wait_for_dispatch, wait_for_output, wait_for_takeover])
def test_job_that_loses_every_worker_asks_for_others(wait_for_phase):
    cluster = start_cluster(make_workers(2))
    job = cluster.submit_job([make_synthetic("a", sleep_ms=1000, output_bytes=BLOB_BYTES, audit_delay_ms=1000)])
    if wait_for_phase is wait_for_takeover:
        wait_for_dispatch(cluster, job["a"])
        cluster.restart_node("scheduler-0")
    wait_for_phase(cluster, job["a"])
    kill_workers(cluster)

    assert list_demanded_cpus(cluster)
    for options in make_workers(2):
        cluster.add_worker(options)
    finish_job(cluster, job)
    assert not list_demanded_cpus(cluster)


def test_job_whose_next_task_fits_no_worker_asks_only_for_that_size():
    cluster = start_cluster(make_workers(2), scheduler_count=2)
    lines = [make_synthetic("a"), make_synthetic("wide", ["a"], cpus=WIDE_CPUS), make_synthetic("b", ["wide"])]
    job = cluster.submit_job(lines, partitions=[0, 1, 2])
    wait_for_commit(cluster, job["a"])
    kill_workers(cluster)

    assert list_demanded_cpus(cluster) == [WIDE_CPUS]


@pytest.mark.parametrize("has_commands", [True, False])
def test_one_idle_worker_keeps_the_pinned_trees_of_an_open_job(has_commands):
    cluster = start_cluster(scheduler_count=2)
    lines = [make_command(name, [], Program()) if has_commands else make_synthetic(name) for name in "abc"]
    job = cluster.submit_job(lines, append_starts=[1, 2])
    cluster.sink.append_tasks(job)
    wait_for_commit(cluster, job["a"])
    wait_for_commit(cluster, job["b"])
    cluster.run_for(5)
    assert list_needed_workers(cluster) == ({"worker-3"} if has_commands else set())

    cluster.sink.append_tasks(job)
    cluster.sink.close_job(job)
    finish_job(cluster, job)
    assert not list_needed_workers(cluster)
