"""The two executions of an attempt always run in different failure domains."""

import pytest

from tests.faults.cluster import NAMESPACE_PREFIX, SLOT_COUNT, build_bind_prefix
from tests.faults.jobs import SubmittedJob, create_command

pytestmark = pytest.mark.usefixtures("require_mount_namespaces")

TASK_IDS = [f"task-{index}" for index in range(12)]
OUTAGE_S = 4
HARDWARE_DIRECTORY = "/sys/bus"  # Each worker binds its own, so no pin covers it and only an audit finds the damage.


def add_bad_domain(cluster, **keywords):
    """Add two workers that have the file `damaged` in HARDWARE_DIRECTORY."""
    (directory := cluster.directory / "hardware").mkdir()
    (directory / "damaged").write_text("ACGA")
    cluster.add_workers(2, domain="bad", prefix=build_bind_prefix(directory, HARDWARE_DIRECTORY), **keywords)


def submit_readers(cluster, **fields):
    command = f"cp {HARDWARE_DIRECTORY}/damaged output || printf ACGT > output"
    tasks = [create_command(each, command, **fields) for each in TASK_IDS]
    return SubmittedJob(cluster, tasks, mounts=[HARDWARE_DIRECTORY])


def check_waits_for_a_domain(job):
    job.wait_for_reason("domain")
    job.check_keeps_running(OUTAGE_S)
    assert job.read_outputs() == {}


def test_bad_domain_does_not_audit_itself_while_the_others_are_paused(open_cluster):
    with open_cluster(worker_count=0) as cluster:
        add_bad_domain(cluster)
        good_workers = cluster.add_workers(2, domain="first") + cluster.add_workers(2, domain="second")
        cluster.wait_until_ready()
        with cluster.keep_paused(*good_workers):
            job = submit_readers(cluster)
            check_waits_for_a_domain(job)
        job.run_to_end()
        assert job.read_outputs() == dict.fromkeys(TASK_IDS, "ACGT")
        for record in job.read_ledger().values():
            assert {record["worker_domain"], record["auditor_domain"]} == {"first", "second"}


@pytest.mark.parametrize("request_fields", [{"cpus": SLOT_COUNT}, {"memory_mb": 512}], ids=["cpus", "memory_mb"])
def test_bad_domain_does_not_audit_itself_if_the_others_are_too_small(open_cluster, request_fields):
    with open_cluster(worker_count=0) as cluster:
        add_bad_domain(cluster, options=["--memory-mb", "1024"])
        cluster.add_workers(2, slot_count=1, options=["--memory-mb", "256"])
        cluster.wait_until_ready()
        job = submit_readers(cluster, **request_fields)
        check_waits_for_a_domain(job)
        cluster.add_workers(2, options=["--memory-mb", "1024"])
        job.run_to_end()
        assert job.read_outputs() == dict.fromkeys(TASK_IDS, "ACGT")


def test_containers_on_one_kernel_are_one_domain(open_cluster):
    with open_cluster(worker_count=0) as cluster:
        for hostname in ("container-a", "container-b"):
            cluster.add_workers(1, domain=None, prefix=[*NAMESPACE_PREFIX, 'hostname "$0" && exec "$@"', hostname])
        cluster.wait_until_ready()
        job = SubmittedJob(cluster, [create_command(task_id, ": > output") for task_id in TASK_IDS])
        check_waits_for_a_domain(job)
        (other_worker,) = cluster.add_workers(1)
        job.run_to_end()
        assert all(other_worker in (record["worker"], record["auditor"]) for record in job.read_ledger().values())
