"""add-scheduler, remove-scheduler and move-store on a local cluster. tests/faults has several machines."""

import asyncio
import shutil
from functools import partial

import pytest

from forerun import Client
from forerun.cluster import changes
from forerun.cluster.ports import reserve_ports
from forerun.cluster.provision import PORTS_PER_STORE, create_cluster_files
from forerun.config import load_cluster_config
from forerun.errors import InvalidInputError
from forerun.net.tls import Role
from tests.cluster.test_store_space import run_small_stores
from tests.harness.coroutines import run_async
from tests.harness.support import run_forerun, wait_until, write_job_file


def list_addresses(status):
    return {node.name: node.address for node in status.stores + status.schedulers if node.state == "ready"}


def test_local_cluster_changes_while_it_runs_and_while_it_is_stopped(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster()
    monkeypatch.setenv("FORERUN_CLUSTER", str(cluster.directory))
    connection_file = shutil.copy(cluster.directory / "client.json", tmp_path)
    authority_backup = (cluster.directory / "authority.json").read_bytes()
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "task", "synthetic": {}}])

    def check_cluster(job_id, scheduler_names):
        nodes = {node.name: node.address for node in cluster.list_nodes() if node.role != Role.WORKER}
        assert list(nodes) == ["store-0", "store-1", "store-2", *scheduler_names]
        with Client(connection_file) as client:
            wait_until(lambda: list_addresses(client.get_status()) == nodes)
            assert client.wait(client.submit(job_file, job_id=job_id)).state == "succeeded"
            assert client.wait(client.submit(job_file, job_id="first")).state == "succeeded"
            assert client.scheduler_count == len(scheduler_names)

    check_cluster("first", ["scheduler-0", "scheduler-1"])
    old_address = cluster.get_node("store-0").address
    assert len({run_forerun("cluster", "add-scheduler", "extra").stdout for _ in range(2)}) == 1
    unused_file = shutil.copy(cluster.directory / "client.json", tmp_path / "unused.json")
    (cluster.directory / "authority.json").write_bytes(authority_backup)
    assert run_forerun("cluster", "move-store", "store-0").stdout == f"store-0 {cluster.get_node('store-0').address}\n"
    assert cluster.get_node("store-0").address != old_address
    check_cluster("second", ["scheduler-0", "scheduler-1", "extra"])
    for _ in range(2):
        run_forerun("cluster", "remove-scheduler", "scheduler-0")

    cluster.stop()
    for name in "store-1", "store-2":
        run_forerun("cluster", "move-store", name)
    assert not any(node.pid for node in cluster.list_nodes())
    monkeypatch.setattr(changes, "write_membership_files", lambda *_: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        cluster.change_membership(partial(changes.remove_scheduler, "scheduler-1"))
    run_forerun("cluster", "renew", cluster.directory)
    cluster.start()
    check_cluster("third", ["extra"])
    with Client(unused_file) as client:
        assert client.get_report("first").state == "succeeded"


@run_async
async def test_store_is_moved_while_every_disk_is_full(tmp_path, require_mount_namespaces):
    async with run_small_stores(tmp_path, 1) as (cluster, disks):
        for disk in disks:
            disk.fill_space(0)
        address = f"127.0.0.1:{reserve_ports(tmp_path, PORTS_PER_STORE)[0]}"
        arguments = "cluster", "move-store", "store-1", address, "--cluster", cluster.config_directory
        await asyncio.to_thread(run_forerun, *arguments)
        assert load_cluster_config(cluster.config_directory, Role.STORE).get_member("store-1").address == address
        await asyncio.to_thread(cluster.wait_for_exits, "store-1")


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (partial(changes.add_scheduler, "../name", "127.0.0.1"), "invalid scheduler name"),
        (partial(changes.add_scheduler, "store-0", "127.0.0.1"), "belongs to the node at 127.0.0.1:"),
        (partial(changes.add_scheduler, "scheduler-0", "127.0.0.2"), "belongs to the node at 127.0.0.1:"),
        (partial(changes.add_scheduler, "name", "no host"), "invalid address"),
        (partial(changes.remove_scheduler, "store-0"), "unknown scheduler"),
        (partial(changes.remove_scheduler, "scheduler-0"), "needs 1 to 64 schedulers"),
        (partial(changes.move_store, "scheduler-0", "127.0.0.2"), "unknown store"),
        (partial(changes.move_store, "store-0", "127.0.0.1:65535"), "needs port 65536"),
    ],
)
def test_invalid_change_changes_nothing(tmp_path, edit, message):
    ports = reserve_ports(tmp_path, 10)
    create_cluster_files(tmp_path, [f"127.0.0.1:{port}" for port in ports[:9:3]], [f"127.0.0.1:{ports[9]}"])
    with pytest.raises(InvalidInputError, match=message):
        changes.change_membership(tmp_path, edit, is_offline=True)
    changes.change_membership(tmp_path, lambda membership: membership, is_offline=True)
    assert load_cluster_config(tmp_path).get_membership().version == 0
