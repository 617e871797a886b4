"""A slow machine gets only the executions that it does not delay."""

from dataclasses import replace

import pytest

from forerun.messages.worker import TransferSpeeds
from tests.simulation.jobs import Program, make_command, make_synthetic
from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster, wait_for_dispatch

LARGE_BYTES = 10 << 20


def report_speeds(cluster, action):
    """worker-0 does action at 2 MB/s, and everything else happens at 50 MB/s."""

    def get_speed(slow_workers):
        return 2e6 if slow_workers.get(action) == "worker-0" else 50e6

    for worker in cluster.list_workers():
        sources = [each for each in cluster.list_workers() if each is not worker]
        by_source = {
            each.hello.blob_address: get_speed({"receives": worker.name, "sends": each.name}) for each in sources
        }
        worker.transfer_speeds = TransferSpeeds(by_source, get_speed({"writes": worker.name}))
    warm_up = cluster.submit_job([make_synthetic("warm-up", sleep_ms=6000)])  # Every worker answers a ping meanwhile.
    finish_job(cluster, warm_up)


def list_slow_workers(cluster):
    return {each.name: each.slowness for each in cluster.nodes["scheduler-0"].get_status().workers if each.slowness}


def list_used_workers(cluster, lines):
    finish_job(cluster, job := cluster.submit_job(lines))
    return {each.worker.name for attempt in job.attempts.values() for each in attempt.executions.values()}


@pytest.mark.parametrize("action", ["receives", "sends", "writes"])
def test_worker_that_moves_bytes_slowly_is_named_and_gets_only_tasks_with_small_files(action):
    cluster = start_cluster(make_workers(5, slots=1))
    report_speeds(cluster, action)

    assert list_slow_workers(cluster) == {"worker-0": f"{action} 2.0 MB/s"}
    assert "worker-0" not in list_used_workers(cluster, make_tasks("large", 40, sleep_ms=100, output_bytes=LARGE_BYTES))
    assert "worker-0" in list_used_workers(cluster, make_tasks("small", 40, sleep_ms=100))


def test_slow_worker_is_used_at_once_if_no_other_can_run_the_execution():
    cluster = start_cluster([*make_workers(2, slots=2), *make_workers(5, slots=1)[2:]])
    report_speeds(cluster, "sends")

    assert finish_job(cluster, cluster.submit_job([make_synthetic("wide", output_bytes=LARGE_BYTES, cpus=2)])) < 1


def test_slow_processor_helps_with_a_backlog_but_does_not_delay_its_end():
    slow, *others = make_workers(5, slots=1)
    cluster = start_cluster([replace(slow, slowdown=6), *others])

    assert finish_job(cluster, cluster.submit_job(make_tasks("a", 400, sleep_ms=70))) < 2 * 400 * 0.07 / 4
    assert list_slow_workers(cluster) == {"worker-0": "takes 6 times as long"}
    assert list_used_workers(cluster, make_tasks("b", 1, sleep_ms=70)).isdisjoint({"worker-0"})


def test_large_input_is_fetched_from_its_auditor_before_the_verdict():
    cluster = start_cluster(make_workers(4, slots=1))
    reference = make_synthetic("reference", sleep_ms=100, output_bytes=LARGE_BYTES, audit_delay_ms=5000)
    consumers = [make_command(f"consumer-{n}", ["reference"], Program(duration_s=1)) for n in range(2)]
    job = cluster.submit_job([reference, *consumers])
    worker, _ = wait_for_dispatch(cluster, job["reference"])
    cluster.nodes[worker].executor.is_unreachable = True
    cluster.run_for(1.5)

    assert all(job[line["id"]].attempts[0].primary_digests for line in consumers)
