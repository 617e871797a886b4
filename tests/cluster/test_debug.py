"""forerun debug."""

import os
import select
import subprocess
from contextlib import suppress

import pytest

from forerun import Client, InvalidInputError, Job
from forerun.worker.transfer.downloads import MIN_SWARM_BYTES
from tests.harness.support import TIMEOUT_S, start_forerun, wait_until
from tests.images import create_base_layer, create_image, create_tar


def run_job(client, job):
    return client.wait(client.submit(job), timeout_s=TIMEOUT_S).job_id


def create_job(ending="exit 7"):
    """The tasks form one segment, so no store needs to hold an input."""
    job = Job(environment={"SITE": "a"})
    group = job.create_group("s")
    seed = group.add_synthetic("seed", [group.add_synthetic("root")])
    first = group.add_command("first", "seq $((3000 * $(wc -c < {seed}))) > out", seed=seed, outputs="out")
    second = group.add_command("second", "tac {first} > out", first=first, outputs="out")
    last = group.add_command("last", "head -n 1 {second}; touch out; " + ending, second=second, outputs="out")
    group.add_command("blocked", "true", inputs=[last])
    return job


def test_piped_commands_see_the_unpublished_inputs_of_a_failed_task(shared_cluster, client, tmp_path, monkeypatch):
    job_id = run_job(client, create_job())
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with start_forerun(
        "debug", job_id, "s/last", "--cluster", shared_cluster.directory, stdin=subprocess.PIPE
    ) as process:
        output = process.communicate('echo "$PWD $SITE"; bash -euo pipefail "$FORERUN_SCRIPT"', TIMEOUT_S)
    assert (*output, process.returncode) == ("/forerun/work a\n96000\n", "", 7)
    assert not list(tmp_path.glob("forerun-debug-*"))
    for task_id, message in (
        ("s/blocked", "'s/last' is not committed"),
        ("s/seed", "synthetic"),
        ("x", "has no task"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            client.debug_task(job_id, task_id, "true")


def test_shell_sees_the_verified_inputs_of_a_running_task(client):
    job_id = client.submit(create_job("sleep 600"))
    processes = []

    def open_shell():
        with suppress(InvalidInputError):  # The log does not have the input yet, though a report may count it.
            processes.append(client.debug_task(job_id, "s/last", "wc -l < inputs/s/second/out"))
        return processes

    wait_until(open_shell)
    report, (process,) = client.get_report(job_id), processes
    client.cancel(job_id)
    assert report.committed_count <= 2  # Only the synthetic tasks.
    assert (process.stdout, process.stderr) == ("96000\n", "")


def test_inputs_that_no_worker_has_are_computed_locally(start_cluster):
    cluster = start_cluster(workers=2, schedulers=1)
    for store in cluster.list_nodes("store"):
        (store.data_dir / "checkpoints").touch()  # So that no store has the inputs either.
    with Client(cluster.directory) as client:
        job_id = run_job(client, create_job("true"))
        for worker in client.get_status().workers:
            cluster.kill_node(worker.name)
        process = client.debug_task(job_id, "s/last", "wc -l < inputs/s/second/out")
    assert (process.stdout, process.returncode) == ("96000\n", 0)
    assert "the output of 's/first'; computing it" in process.stderr


def test_shell_has_the_image_and_files_of_a_committed_task_without_its_omitted_input(client, tmp_path):
    layers = [create_base_layer(), create_tar({"large": os.urandom(MIN_SWARM_BYTES)})]
    (tmp_path / "image.tar").write_bytes(create_image(layers, "oci"))
    (tmp_path / "data").write_text("stored\n")
    job = Job()
    inputs = [job.add_command("true", "true > out", outputs="out"), job.add_command("false", "exit 65", outputs="out")]
    options = {"image": tmp_path / "image.tar", "environment": {"A": "own"}, "files": {"data": tmp_path / "data"}}
    job.add_command("join", "ls /usr/bin > out", inputs=inputs, outputs="out", max_failed_inputs=1, **options)
    job_id = run_job(client, job)
    assert [result.read_text() for result in client.iterate_results(job_id)] == ["bash\ncat\nls\n"]
    process = client.debug_task(job_id, "join", "echo inputs/* /usr/bin/* $A; cat data; cat /dev/zero > /dev/null &")
    assert process.stdout == "inputs/true /usr/bin/bash /usr/bin/cat /usr/bin/ls own\nstored\n"


@pytest.mark.parametrize("exit_status", [0, 7])
def test_mount_that_differs_from_what_the_task_saw_is_named(client, tmp_path, exit_status):
    (path := tmp_path / "version").write_text("old\n")
    job = Job(mounts=[str(path)], environment={"VERSION": str(path)})
    job.add_command("task", f"touch out; exit {exit_status}", outputs="out")
    job_id = run_job(client, job)
    process = client.debug_task(job_id, "task", 'cat "$VERSION"')
    assert (process.stdout, process.stderr) == ("old\n", "")
    path.write_text("newer\n")
    process = client.debug_task(job_id, "task", 'cat "$VERSION"')
    assert process.stdout == "newer\n"
    assert f"mount {str(path)!r} differs on this machine" in process.stderr


def test_terminal_has_job_control(shared_cluster, client):
    job_id = run_job(client, create_job())
    master, slave = os.openpty()

    def read_until(text):
        data = b""
        while text not in data:
            assert select.select([master], [], [], TIMEOUT_S)[0], data
            data += os.read(master, 4096)

    streams = dict.fromkeys(("stdin", "stdout", "stderr"), slave)
    with start_forerun("debug", job_id, "s/last", "--cluster", shared_cluster.directory, **streams) as process:
        read_until(b"debug:/forerun/work$ ")
        os.write(master, b"perl -e '$| = 1; print 6 * 7, qq(!); sleep 600'\n")
        read_until(b"42!")
        os.write(master, b"\x03")
        read_until(b"debug:")
        os.write(master, b"exit 5\n")
        assert process.wait(TIMEOUT_S) == 5
    os.close(master)
    os.close(slave)
