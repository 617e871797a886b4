"""Sources that are misread, down or edited, while nodes fail."""

import os
from hashlib import sha256

import pytest

from tests.simulation.cluster import Cluster, ClusterOptions
from tests.simulation.jobs import Job
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    finish_job,
    get_owner_name,
    make_stamped,
    make_workers,
    sum_counter,
    wait_for_rows,
)

SAMPLE_COUNT = 6


def start_cluster(seed=0):
    cluster = Cluster(ClusterOptions(workers=tuple(make_workers(4)), scheduler_count=2), seed)
    cluster.run_for(0.1)
    return cluster


@pytest.fixture
def lines(tmp_path):
    """No recomputation reproduces an output, and each reader of a source has an intermediate input."""

    def declare_files(*names):
        for name in names:
            (tmp_path / name).write_text(name)
            os.utime(tmp_path / name, (0, 1))
        return {name: {"path": str(tmp_path / name), "in_place": True} for name in names}

    lines = []
    for name in map("s{}".format, range(SAMPLE_COUNT)):
        lines.append(make_stamped(f"{name}/trim", files=declare_files(name), group=name))
        lines.append(make_stamped(f"{name}/align", [f"{name}/trim"], files=declare_files("reference"), group=name))
    return [*lines, make_stamped("joint", [f"s{index}/align" for index in range(SAMPLE_COUNT)])]


def list_logged_digests(job):
    records = (record for log in job.logs for batch in log for record in batch.commands.values())
    return sorted(digest for record in records for digest in record.source_digests)


def restart_random_nodes(cluster, names):
    for _ in range(3):
        cluster.run_for(cluster.loop.rng.uniform(0, 0.3))
        cluster.kill_node(name := cluster.loop.rng.choice(names))
        cluster.run_for(cluster.loop.rng.uniform(0, 0.3))
        cluster.restart_node(name, keeps_cache=True)


def set_fault_rate(cluster, rate):
    for worker in cluster.list_workers():
        worker.executor.source_fault_rate = rate


@pytest.mark.parametrize("seed", range(25))
def test_bad_reads_and_crashes_change_no_digest_and_prevent_no_reuse(lines, seed):
    names = [*map("s{}".format, range(SAMPLE_COUNT)), *["reference"] * SAMPLE_COUNT]
    expected_digests = sorted(sha256(name.encode()).digest() for name in names)
    cluster = start_cluster(seed)
    set_fault_rate(cluster, 0.1)
    first = cluster.submit_job(lines, partition_count=1 + seed % 3)
    restart_random_nodes(cluster, [*cluster.scheduler_names, *cluster.worker_options])
    finish_job(cluster, first)
    assert list_logged_digests(first) == expected_digests

    set_fault_rate(cluster, 0.3)
    submit_with_reuse(cluster, second := Job(lines, partition_count=1 + seed % 2), [first], cached_fraction=0)
    restart_random_nodes(cluster, [*cluster.scheduler_names, *cluster.worker_options])
    finish_job(cluster, second)
    assert list_logged_digests(second) == expected_digests
    assert sum_counter(second, "reused_count") == len(lines)
    assert cluster.counts["hashes of sources"] > SAMPLE_COUNT


def test_pin_outlives_its_scheduler_and_a_retry(lines, tmp_path):
    for line in lines[2:-1:2]:
        line["audit_delay_ms"] = 5000
    cluster = start_cluster()
    job = cluster.submit_job(lines, speculation=False)
    wait_for_rows(cluster, [job["s0/align"]])
    cluster.kill_node(get_owner_name(job, "s0/align"))
    (tmp_path / "reference").write_text("REFERENCE")

    finish_job(cluster, job, "failed")

    assert len(failures := job.get_failures()) == SAMPLE_COUNT - 1
    assert all("reference has changed" in str(each) for each in failures.values())
    assert sha256(b"REFERENCE").digest() not in list_logged_digests(job)


def test_edit_that_one_worker_has_found_waits_for_a_second_failure_domain(lines, tmp_path):
    cluster = start_cluster()
    finish_job(cluster, first := cluster.submit_job(lines))
    (tmp_path / "s0").write_text("S0")
    os.utime(tmp_path / "s0", (0, 1))
    submit_with_reuse(cluster, second := Job(lines), [first], cached_fraction=0)
    cluster.run_until(lambda: cluster.counts["hashes of sources"])
    for name in (absent_names := list(cluster.worker_options)[1:]):
        cluster.kill_node(name)
    cluster.run_for(10)
    for name in absent_names:
        cluster.restart_node(name, keeps_cache=True)

    finish_job(cluster, second)

    assert sha256(b"S0").digest() in list_logged_digests(second)
