"""The local launcher and the multi-machine commands, on real processes."""

import asyncio
import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psutil
import pytest

from forerun.cluster.local import LocalCluster
from forerun.cluster.options import ClusterOptions
from forerun.cluster.ports import reserve_ports
from forerun.cluster.readiness import wait_for_stores
from forerun.cluster.state import lock_directory
from forerun.config import load_cluster_config
from forerun.net.address import parse_address
from tests.harness.support import TIMEOUT_S, find_violations, run_forerun, start_forerun, wait_until, write_job_file

OPTIONS = ClusterOptions(workers=2, slots=1, schedulers=1)
TASKS = [
    {"id": "a", "synthetic": {"output_bytes": 3 << 20}},
    {"id": "b", "inputs": ["a"], "synthetic": {"output_bytes": 3 << 20}},
]


@pytest.fixture
def cluster(tmp_path):
    """A cluster that is defined but not started."""
    cluster = LocalCluster(tmp_path / "my cluster")
    cluster.create(OPTIONS)
    yield cluster
    cluster.stop(timeout_s=0)


def read_nodes(directory):
    return {node["name"]: node for node in json.loads((directory / "cluster.json").read_text())["nodes"]}


def list_group_members(groups):
    members = []
    for process in psutil.process_iter():
        with suppress(OSError, psutil.Error):
            if os.getpgid(process.pid) in groups and process.status() != psutil.STATUS_ZOMBIE:
                members.append(process.name())
    return members


def run_job(connection, tmp_path):
    job_file = write_job_file(tmp_path / "job.jsonl", TASKS)
    run_forerun("submit", job_file, "--cluster", connection, "--job-id", "job")
    run_forerun("wait", "job", "--cluster", connection)


def check_results(connection, tmp_path):
    run_forerun("results", "job", "--cluster", connection, "--ledger", tmp_path / "ledger.jsonl")
    assert find_violations(tmp_path / "job.jsonl", tmp_path / "ledger.jsonl") == []


def test_cluster_survives_node_restart_and_down(cluster, tmp_path):
    directory = cluster.directory
    run_forerun("cluster", "up", directory)
    nodes = read_nodes(directory)
    assert [node["role"] for node in nodes.values()] == ["store"] * 3 + ["scheduler"] + ["worker"] * 2
    for node in nodes.values():
        assert os.getpgid(node["pid"]) == node["pid"]
        assert os.stat(node["data_dir"]).st_mode & 0o077 == 0
        socket.create_connection(parse_address(node["address"])).close()
    assert "etcd" in list_group_members([nodes["store-0"]["pid"]])
    run_forerun("cluster", "up", directory)
    assert read_nodes(directory) == nodes

    cluster.kill_node("worker-0")
    shutil.rmtree(nodes["worker-0"]["data_dir"])
    run_forerun("cluster", "start-node", directory, "worker-0")
    groups = [node["pid"] for node in read_nodes(directory).values()]
    assert nodes["worker-0"]["pid"] not in groups
    run_job(directory, tmp_path)

    os.killpg(nodes["store-1"]["pid"], signal.SIGSTOP)
    os.kill(nodes["store-2"]["pid"], signal.SIGKILL)
    run_forerun("cluster", "down", directory)
    assert list_group_members(groups) == []
    run_forerun("cluster", "up", directory)
    check_results(directory, tmp_path)


def test_down_does_not_signal_a_reused_pid(cluster):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as unrelated:
        state = json.loads((cluster.directory / "cluster.json").read_text())
        state["nodes"][0] |= {"pid": unrelated.pid, "launch_id": "0123"}
        (cluster.directory / "cluster.json").write_text(json.dumps(state))
        cluster.stop()
    assert unrelated.returncode == 0


def test_nodes_die_with_a_killed_parent_but_not_with_a_copy_of_their_directory(cluster, tmp_path):
    script = (
        "import sys; from forerun.cluster.local import run_local_cluster\n"
        "with run_local_cluster(sys.argv[1]): print('ready', flush=True); input()"
    )
    command = [sys.executable, "-c", script, cluster.directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"ready\n"
        groups = [node.pid for node in cluster.list_nodes()]
        shutil.copy(cluster.directory / "cluster.json", tmp_path)
        LocalCluster(tmp_path).stop()
        assert all(list_group_members([group]) for group in groups)
        os.killpg(groups[0], signal.SIGSTOP)
        parent.kill()
    wait_until(lambda: list_group_members(groups) == [])


def test_failed_start_names_the_node_and_leaves_no_process(cluster):
    cluster.get_node("worker-1").data_dir.write_text("a file instead of a directory")
    assert "cannot start worker-1" in run_forerun("cluster", "up", cluster.directory, expected_status=3).stderr
    assert list_group_members([node.pid for node in cluster.list_nodes()]) == []


def test_restart_with_another_size_is_refused(cluster):
    result = run_forerun("cluster", "up", cluster.directory, "--stores", 5, expected_status=2)
    assert "has stores=3, not 5" in result.stderr


def test_deployment_works_with_only_each_roles_files_and_partly_renewed_certificates(tmp_path):
    directory = tmp_path / "cluster"
    ports = reserve_ports(tmp_path, 10)
    stores = [
        f"--store={host}:{port}"
        for host, port in zip(["localhost", "127.0.0.2", "127.0.0.3"], ports[::3], strict=False)
    ]
    run_forerun("cluster", "init", directory, *stores, f"--scheduler=127.0.0.4:{ports[9]}")
    with ExitStack() as stack:

        def start_node(role, name, listen_host, *arguments):
            machine = tmp_path / name
            machine.mkdir()
            shutil.copy(directory / f"{role}.json", machine)
            if role == "store":
                shutil.copytree(directory / "etcd", machine / "etcd")
            options = [
                "--config",
                machine,
                "--name",
                name,
                "--data-dir",
                machine / "data",
                "--listen-host",
                listen_host,
            ]
            return stack.enter_context(start_forerun(role, *options, *arguments, stderr=None))

        start_node("store", "store-0", "127.0.0.1", "--bootstrap")
        worker = start_node("worker", "first", "127.0.0.1", "--port=0", "--failure-domain=first")
        old_file = (directory / "worker.json").read_text()
        run_forerun("cluster", "renew", directory)
        assert (directory / "worker.json").read_text() != old_file
        start_node("store", "store-1", "127.0.0.2", "--bootstrap")
        start_node("store", "store-2", "127.0.0.3", "--bootstrap")
        start_node("scheduler", "scheduler-0", "127.0.0.4")
        start_node("worker", "second", "127.0.0.5", "--port=0", "--advertise-host=127.0.0.5")
        connection_file = shutil.copy(directory / "client.json", tmp_path / "connection.json")
        shutil.rmtree(directory)
        asyncio.run(asyncio.wait_for(wait_for_stores(load_cluster_config(connection_file), print), TIMEOUT_S))
        run_job(connection_file, tmp_path)
        check_results(connection_file, tmp_path)
        worker.terminate()
        assert worker.wait(TIMEOUT_S) == 0


def test_directory_lock_waits_and_is_on_a_writable_regular_file_as_nfs_requires(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.directory.mkdir()
    with ThreadPoolExecutor(1) as executor:
        with lock_directory(cluster.directory) as file:
            assert file.writable() and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
            creation = executor.submit(cluster.create, ClusterOptions(workers=2, disk_mb=100))
            with pytest.raises(TimeoutError):
                creation.result(timeout=0.5)
        assert creation.result().disk_mb == 100
