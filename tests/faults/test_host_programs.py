"""A job uses one version of each host program. Each host has its own /usr/local/bin."""

from hashlib import sha256

import pytest

from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers

TASK_IDS = [f"task-{index}" for index in range(24)]
SCRIPT = "#!/bin/sh\nprintf {}\n"


@pytest.fixture
def cluster(open_cluster, require_mount_namespaces):
    with open_cluster(worker_count=0) as cluster:
        yield cluster


def add_host(cluster, host, version, name="genotype"):
    """Return the name of its worker. With version=None, it lacks the program."""
    (directory := cluster.directory / f"bin-{host}").mkdir()
    if version is not None:
        (directory / name).write_text(SCRIPT.format(version))
        (directory / name).chmod(0o755)
    return cluster.add_workers(1, domain=host, prefix=build_bind_prefix(directory, "/usr/local/bin"))[0]


@pytest.mark.parametrize("other_version", ["v2", None])
def test_job_uses_one_version_of_a_program_that_differs_on_two_of_four_hosts(cluster, other_version):
    versions = dict(zip("abcd", [other_version, other_version, "v1", "v1"], strict=True))
    workers = {add_host(cluster, host, version): version for host, version in versions.items()}
    cluster.wait_until_ready()
    tasks = [create_command(task_id, "genotype > output") for task_id in TASK_IDS]
    job = SubmittedJob(cluster, [*tasks, create_command("last", BARRIER, "genotype > output")])
    job.wait_for_commits(len(TASK_IDS))
    pinned_version = job.read_outputs()[TASK_IDS[0]]
    for worker in [name for name, version in workers.items() if version not in (None, pinned_version)]:
        job.wait_for_status_line(worker, "/usr/local/bin/genotype")

    assert job.run_to_end().audit_failure_count == 0

    assert set(job.read_outputs().values()) == {pinned_version}
    expected = {"path": "/usr/local/bin/genotype", "sha256": sha256(SCRIPT.format(pinned_version).encode()).hexdigest()}
    assert all(record["tools"]["programs"]["genotype"] == expected for record in job.read_ledger().values())
    assert list_suspected_workers(cluster) == []


def test_host_on_which_another_program_shadows_the_pinned_one_is_not_used(cluster):
    for host in "abc":
        add_host(cluster, host, "shadow" if host == "a" else None, "basename")
    cluster.wait_until_ready()
    job = SubmittedJob(cluster, [create_command(task_id, "timeout 60 basename /v1 > output") for task_id in TASK_IDS])
    assert job.run_to_end().audit_failure_count == 0
    assert {output.strip() for output in job.read_outputs().values()} == {"v1"}


def test_argument_that_names_a_program_on_one_of_two_hosts_stops_no_task(cluster):
    for host in "ab":
        add_host(cluster, host, "v1" if host == "a" else None)
    job = SubmittedJob(cluster, [create_command("task", "printf genotype > output", corrupt_attempts=1)])
    assert job.run_to_end().audit_failure_count == 1
    assert job.read_outputs() == {"task": "genotype"}


def test_single_task_finds_the_two_hosts_that_have_its_program(cluster):
    for host in "abcdefgh":
        add_host(cluster, host, "v1" if host in "gh" else None)
    cluster.wait_until_ready()
    (job := SubmittedJob(cluster, [create_command("task", "genotype > output")])).run_to_end()
    assert job.read_outputs() == {"task": "v1"}


@pytest.mark.parametrize("is_installed_first", [False, True])
def test_job_does_not_mix_hosts_with_and_without_an_optional_program(cluster, is_installed_first):
    for host in "ab":
        add_host(cluster, host, "v1" if is_installed_first else None)
    command = "if command -v genotype; then genotype > output; else printf fallback > output; fi"
    tasks = [create_command("first", command), create_command("barrier", BARRIER, "touch output")]
    tasks += [create_command(task_id, command, inputs=["barrier"]) for task_id in TASK_IDS]
    job = SubmittedJob(cluster, tasks)
    job.wait_for_commits(1)
    for host in "cdef":
        add_host(cluster, host, None if is_installed_first else "v1")
    cluster.wait_until_ready()
    assert job.run_to_end().audit_failure_count == 0
    outputs = job.read_outputs()
    assert {outputs[task_id] for task_id in ["first", *TASK_IDS]} == {"v1" if is_installed_first else "fallback"}


def test_job_keeps_to_a_file_that_a_wrapper_names_although_most_hosts_upgrade_it(cluster):
    for host in "abcde":
        add_host(cluster, host, '%s "$(cat /usr/local/bin/genotype.jar)"')
        (cluster.directory / f"bin-{host}" / "genotype.jar").write_text("v1")
    cluster.wait_until_ready()
    tasks = [create_command("first", "genotype > output"), create_command("barrier", BARRIER, "touch output")]
    tasks += [create_command(task_id, "genotype > output", inputs=["barrier"]) for task_id in TASK_IDS]
    (job := SubmittedJob(cluster, tasks)).wait_for_commits(1)
    for host in "abc":
        (cluster.directory / f"bin-{host}" / "genotype.jar").write_text("v2")
    assert job.run_to_end().audit_failure_count == 0
    assert set(job.read_outputs().values()) == {"v1"}
