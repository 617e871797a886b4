"""Objects that are slow or down, and readers of a shared one that fail."""

import os
from hashlib import sha256

import pytest

from tests.faults.jobs import SubmittedJob, create_command, list_suspected_workers
from tests.harness.support import wait_until

DATA = os.urandom(3_000_000)
TASK_IDS = [f"task-{index}" for index in range(30)]


@pytest.fixture
def url(s3_server, s3_bucket):
    s3_server.write_object(s3_bucket, "reference", DATA)
    return f"s3://{s3_bucket}/reference"


def submit_readers(cluster, url, task_ids):
    tasks = [create_command(each, "sha256sum < data > output", files={"data": url}) for each in task_ids]
    return SubmittedJob(cluster, tasks, partition_count=min(len(tasks), 2))


def check_results(job):
    job.run_to_end()
    digests = {record["external_files"]["data"]["digest"] for record in job.read_ledger().values()}
    assert digests == {text.split()[0] for text in job.read_outputs().values()} == {sha256(DATA).hexdigest()}


def count_reads(proxy):
    return sum(each.method == "GET" and each.key == "reference" for each in proxy.requests)


def test_outage_of_the_source_is_named_and_fails_no_task(open_cluster, s3_proxy, url):
    with open_cluster(worker_count=2) as cluster:
        outage = s3_proxy.add_fault("down", "GET", "reference")
        job = submit_readers(cluster, url, ["task"])
        job.wait_while_running(lambda report: f"{url!r} is unavailable" in " ".join(report.wait_reasons))
        with cluster.keep_killed("store-0", cluster.find_busiest_scheduler()):
            outage.remove()
            check_results(job)
        assert list_suspected_workers(cluster) == []


@pytest.mark.parametrize("fault", ["hang", "kill_workers", "kill_schedulers"])
def test_other_workers_take_over_from_the_first_readers(open_cluster, s3_proxy, url, fault):
    with open_cluster(worker_count=4) as cluster:
        delay = s3_proxy.add_fault("delay", "GET", "reference", count=2)
        job = submit_readers(cluster, url, TASK_IDS)
        wait_until(lambda: delay.hit_count == 2)
        if names := {"kill_workers": cluster.workers, "kill_schedulers": ["scheduler-0", "scheduler-1"]}.get(fault):
            cluster.kill_nodes(*names)
            cluster.start_nodes(*names)
        wait_until(lambda: job.get_report().committed_count)
        delay.remove()
        check_results(job)
        assert count_reads(s3_proxy) <= 2 + len(cluster.workers)


def test_job_that_is_restored_from_a_backup_reads_its_objects(open_cluster, s3_proxy, url, tmp_path):
    with open_cluster(worker_count=2) as cluster:
        delay = s3_proxy.add_fault("delay", "GET", "reference")
        job = submit_readers(cluster, url, TASK_IDS[:2])
        wait_until(lambda: delay.hit_count)
        job.run_command("cancel", job.id)
        job.run_command("backup", tmp_path / "backup")
        job.run_command("delete", job.id)
        job.run_command("restore", tmp_path / "backup")
        delay.remove()
        job.run_command("retry", job.id)
        check_results(job)
