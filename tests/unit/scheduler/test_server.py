"""The asyncio shells of a scheduler and its workers, on real sockets and without stores."""

import asyncio
from contextlib import asynccontextmanager

import pytest
import uvloop

from forerun.cluster.local import LocalCluster
from forerun.cluster.options import ClusterOptions
from forerun.cluster.readiness import wait_for_schedulers
from forerun.config import NodeConfig, load_cluster_config
from forerun.messages.peer import Leaving
from forerun.net.tls import Role
from forerun.scheduler import server
from forerun.scheduler.core import Scheduler
from forerun.worker.server import run_worker

TIMEOUT_S = 60


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    for name in "gc.freeze", "gc.set_threshold", "forerun.scheduler.server.fix_mmap_threshold":
        monkeypatch.setattr(name, lambda *_: None)
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.create(ClusterOptions(workers=2, schedulers=1))
    return cluster


@asynccontextmanager
async def run_nodes(cluster, worker_names):
    nodes = [*cluster.list_nodes(Role.SCHEDULER), *cluster.list_nodes(Role.WORKER)]
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
        tasks = []
        for node, name in zip(nodes, [nodes[0].name, *worker_names], strict=True):
            run_node = run_worker if node.role == Role.WORKER else server.run_scheduler
            config = NodeConfig(name=name, role=node.role, address=node.address, data_dir=node.data_dir)
            tasks.append(group.create_task(run_node(load_cluster_config(cluster.directory, node.role), config)))
        yield
        for task in tasks:
            task.cancel()


def test_scheduler_restarts_after_an_internal_error_and_its_workers_reconnect(cluster, monkeypatch, caplog):
    add_worker = Scheduler.add_worker

    def fail_once(scheduler, hello):
        monkeypatch.setattr(Scheduler, "add_worker", add_worker)
        raise KeyError(hello.name)

    async def wait_for_workers():
        async with run_nodes(cluster, ["a", "b"]):
            await wait_for_schedulers(load_cluster_config(cluster.directory), 2, lambda reason: None)

    monkeypatch.setattr(Scheduler, "add_worker", fail_once)
    uvloop.run(wait_for_workers())
    errors = [record.message for record in caplog.records if record.levelname in ("ERROR", "CRITICAL")]
    assert errors == ["internal error; restarting"]


def test_two_workers_with_one_name_are_reported(cluster, caplog):
    async def wait_for_warnings():
        async with run_nodes(cluster, ["same", "same"]):
            while caplog.text.count("node names must be unique") < 3:
                await asyncio.sleep(0.01)

    uvloop.run(wait_for_warnings())
    assert {record.levelname for record in caplog.records} == {"WARNING"}


def test_scheduler_stops_although_a_peer_has_closed_since_its_last_event(cluster, monkeypatch):
    def announce_once(scheduler):
        monkeypatch.setattr(Scheduler, "announce_departure", lambda _: None)
        scheduler.effects.send_to_peer("scheduler-1", [Leaving(1)])

    async def stop_nodes():
        async with run_nodes(cluster, ["a", "b"]):
            await wait_for_schedulers(load_cluster_config(cluster.directory), 2, lambda reason: None)

    monkeypatch.setattr(Scheduler, "announce_departure", announce_once)
    monkeypatch.setattr(server.logger, "critical", lambda message, **_: pytest.fail(message))
    uvloop.run(stop_nodes())


def test_status_does_not_wait_for_the_reply_to_the_previous_one(cluster, monkeypatch):
    """A busy scheduler takes seconds for the iterations of its event loop in which it would see that reply."""
    statuses = []

    async def report_without_reply(_sink, status):
        statuses.append(status)
        await asyncio.Event().wait()

    async def wait_for_statuses():
        async with run_nodes(cluster, ["a", "b"]):
            while len(statuses) < 3:
                await asyncio.sleep(0.01)

    monkeypatch.setattr(server.SinkClient, "report_status", report_without_reply)
    monkeypatch.setattr(server, "STATUS_INTERVAL_S", 0.01)
    uvloop.run(wait_for_statuses())
    assert {status.name for status in statuses} == {"scheduler-0"}
