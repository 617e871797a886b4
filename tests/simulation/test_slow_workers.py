"""A slow machine gets only the executions that it does not delay."""

from dataclasses import replace

import pytest

from forerun.messages.worker import TransferSpeeds
from tests.simulation.jobs import Program, make_command, make_synthetic
from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster, wait_for_dispatch

LARGE_BYTES = 10 << 20


def report_speeds(cluster, **changes):
    """worker-0 differs from the others by changes."""
    speeds = TransferSpeeds(50e6, 50e6, 2000e6, 0.001)
    for worker in cluster.list_workers():
        worker.transfer_speeds = speeds._replace(**changes) if worker.name == "worker-0" else speeds
    warm_up = cluster.submit_job([make_synthetic("warm-up", sleep_ms=6000)])  # Every worker answers a ping meanwhile.
    finish_job(cluster, warm_up)


def list_slow_workers(cluster):
    return {each.name: each.slowness for each in cluster.nodes["scheduler-0"].get_status().workers if each.slowness}


def list_used_workers(cluster, lines):
    finish_job(cluster, job := cluster.submit_job(lines))
    return {each.worker.name for attempt in job.attempts.values() for each in attempt.executions.values()}


@pytest.mark.parametrize("action", ["receive", "send", "write"])
def test_worker_that_moves_bytes_slowly_is_named_and_gets_only_tasks_with_small_files(action):
    cluster = start_cluster(make_workers(5, slots=1))
    report_speeds(cluster, **{f"{action}_speed": 2e6})

    assert list_slow_workers(cluster) == {"worker-0": f"{action}s 2.0 MB/s"}
    assert "worker-0" not in list_used_workers(cluster, make_tasks("large", 40, sleep_ms=100, output_bytes=LARGE_BYTES))
    assert "worker-0" in list_used_workers(cluster, make_tasks("small", 40, sleep_ms=100))


def test_worker_that_loses_packets_is_named_and_still_gets_large_files():
    cluster = start_cluster(make_workers(5, slots=1))
    report_speeds(cluster, loss_rate=0.05)

    assert list_slow_workers(cluster) == {"worker-0": "loses 5% of its packets"}
    assert "worker-0" in list_used_workers(cluster, make_tasks("large", 40, sleep_ms=100, output_bytes=LARGE_BYTES))


@pytest.mark.parametrize("changes", [{"write_speed": 300e6}, {"loss_rate": 0.009}, {"send_speed": 0.0}])
def test_harmless_or_unknown_difference_is_not_named(changes):
    cluster = start_cluster(make_workers(5, slots=1))
    report_speeds(cluster, **changes)

    assert list_slow_workers(cluster) == {}


def test_slow_worker_is_used_at_once_if_no_other_can_run_the_execution():
    cluster = start_cluster([*make_workers(2, slots=2), *make_workers(5, slots=1)[2:]])
    report_speeds(cluster, send_speed=2e6)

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
