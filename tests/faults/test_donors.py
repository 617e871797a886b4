"""Which hosts supply a job's trees, and what happens if they disagree or are lost."""

import signal
from dataclasses import replace
from hashlib import sha256

import pytest

from forerun.client.api import PreparedJob
from forerun.job.compile.compiler import compile_tasks
from tests.faults import hosts
from tests.faults.hosts import TASK_IDS, add_hosts, collect_outputs, write_files
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers
from tests.images import create_base_layer, create_image
from tests.unit.store.test_tool_pins import pack_earlier_pins

cluster = hosts.cluster

PROGRAM_PATH = "/usr/local/bin/genotype"
SCRIPT = "#!/bin/sh\necho {}\n"


def get_failure_message(job, task_id):
    return next(each.message for each in job.run_to_end("failed").failures if each.id == task_id)


def test_each_file_has_the_version_of_most_hosts_although_no_two_hosts_are_equal(cluster):
    add_hosts(cluster, "a", {"genotype": SCRIPT.format("v2"), "fast.py": ""})
    add_hosts(cluster, "b", {"unused-b": ""})
    for host in "cde":
        add_hosts(cluster, host, {"genotype": SCRIPT.format("v1"), f"unused-{host}": ""})
    command = "genotype > output; test ! -e /usr/local/bin/fast.py"
    job = SubmittedJob(cluster, [create_command(task_id, BARRIER, command) for task_id in TASK_IDS])
    assert collect_outputs(cluster, job) == {"v1"}
    expected = {"path": PROGRAM_PATH, "sha256": sha256(SCRIPT.format("v1").encode()).hexdigest()}
    assert all(record["tools"]["programs"]["genotype"] == expected for record in job.read_ledger().values())


def test_two_hosts_that_differ_in_what_the_job_does_not_use_run_it(cluster):
    add_hosts(cluster, "a", {"genotype": ""})
    add_hosts(cluster, "b", {})
    job = SubmittedJob(cluster, [create_command("task", "printf genotype > output", corrupt_attempts=1)])
    assert job.run_to_end().audit_failure_count == 1
    assert job.read_outputs() == {"task": "genotype"}


@pytest.mark.parametrize("other_program", ["echo v2", "exit 65"])
def test_task_on_which_the_donors_disagree_fails_until_a_retry_chooses_new_ones(cluster, other_program):
    add_hosts(cluster, "a", {"genotype": "echo v1"})
    add_hosts(cluster, "b", {"genotype": other_program})
    cohort = create_command("cohort", "cat inputs/*/output > output", inputs=["call", "other"], max_failed_inputs=1)
    tasks = [create_command("call", "genotype > output"), create_command("other", "echo 2 > output"), cohort]
    job = SubmittedJob(cluster, tasks)
    assert f"differ in {PROGRAM_PATH}. " in get_failure_message(job, "call")
    assert job.read_outputs() == {} and list_suspected_workers(cluster) == []
    add_hosts(cluster, "c", {"genotype": "echo v1"})
    job.run_command("retry", job.id, "--accept-changed-mounts")
    job.run_to_end()
    assert job.read_outputs() == {"cohort": "v1\n2\n"}


def test_executions_on_the_old_donors_are_dropped_when_a_running_job_gets_new_ones(cluster):
    add_hosts(cluster, "ab", {"genotype": "echo v1"})
    job = SubmittedJob(cluster, [create_command("task", "genotype > output", BARRIER)])
    executions = job.wait_for_blocked_executions(2)
    add_hosts(cluster, "cde", {"genotype": "echo v2"})
    with cluster.keep_paused(executions[0].worker):
        job.run_command("retry", job.id, "--accept-changed-mounts")
        executions[0].process.send_signal(signal.SIGUSR1)
    assert collect_outputs(cluster, job) == {"v2"}


def test_program_of_a_minority_of_hosts_needs_a_mount(cluster):
    add_hosts(cluster, "abc", {})
    add_hosts(cluster, "de", {"genotype": "echo v1"})
    job = SubmittedJob(cluster, [create_command("task", "genotype > output")])
    assert "most hosts have; list others in `mounts`, or use an image" in get_failure_message(job, "task")
    job = SubmittedJob(cluster, [create_command("task", "genotype > output", mounts=[PROGRAM_PATH])], "mounted")
    assert collect_outputs(cluster, job) == {"v1"}


def test_job_says_that_its_tree_is_lost_and_continues_when_one_host_has_it_again(cluster, tmp_path_factory):
    """Each pair of hosts has its own cache. With an image, neither hashes and copies this machine's /usr."""

    def add_pair(names, version):
        prefix = ["env", f"XDG_CACHE_HOME={cluster.directory / names}"]
        return add_hosts(cluster, names, {"version": version}, target=mount, prefix=prefix)

    mount, image = tmp_path_factory.mktemp("mount"), cluster.directory / "image.tar"
    image.write_bytes(create_image([create_base_layer("sleep")]))
    donors = add_pair("ab", "v1")
    tasks = [create_command("task", BARRIER, f"echo $(< {mount}/version) > output")]
    (job := SubmittedJob(cluster, tasks, image=str(image), mounts=[str(mount)])).wait_for_blocked_executions(2)
    job.stop_nodes(signal.SIGKILL, *donors)
    add_pair("cd", "v2")
    job.wait_for_reason("no connected worker has a copy")
    write_files(cluster, "c", {"version": "v1"})
    assert collect_outputs(cluster, job) == {"v1"}


def test_job_of_an_earlier_release_continues_only_on_hosts_with_its_pinned_files(cluster):
    def submit_job(job_id):
        compiled = compile_tasks([create_command("task", "genotype > output")], 1, 1, {})
        pin_sets = pack_earlier_pins(
            {f"file {PROGRAM_PATH}": bytes.fromhex("9b04407314d32498")}
        )  # As 2a12099 hashed v1.
        cluster.observer.submit(PreparedJob(replace(compiled, pin_sets=pin_sets), compile_s=0), job_id=job_id)
        return cluster.observer.wait(job_id, timeout_s=120)

    add_hosts(cluster, "abc", {"genotype": SCRIPT.format("v2")})
    assert f"{PROGRAM_PATH} differs" in submit_job("upgraded").failures[0].message
    add_hosts(cluster, "de", {"genotype": SCRIPT.format("v1")})
    assert submit_job("unchanged").state == "succeeded"
    cluster.observer.retry("upgraded", accept_changed_mounts=True)
    outputs = [
        [each.read_text() for each in cluster.observer.iterate_results(job_id)] for job_id in ("unchanged", "upgraded")
    ]
    assert outputs == [["v1\n"], ["v2\n"]]
