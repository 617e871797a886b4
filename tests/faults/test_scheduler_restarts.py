"""A scheduler restarts after a cold start of the stores. The test connects to it as the second scheduler."""

import asyncio
import signal

from msgspec import msgpack

from forerun.config import load_cluster_config
from forerun.messages.peer import Leaving, PeerHello, PeerMessage, Progress
from forerun.net.dialer import connect
from forerun.net.tls import Role
from tests.faults.jobs import BARRIER, SubmittedJob, create_command
from tests.harness.support import TIMEOUT_S, wait_until


async def collect_peer_messages(cluster, apply_fault):
    """Return the types of the messages that scheduler-0 sends until it closes the connection."""
    config, types, has_progress = load_cluster_config(cluster.config_directory, Role.SCHEDULER), set(), asyncio.Event()

    def receive_frame(messages):
        types.update(map(type, messages))
        if Progress in types:
            has_progress.set()

    connection = await connect(config.get_member("scheduler-0").address, config.credentials, Role.SCHEDULER)
    connection.start(msgpack.Decoder(list[PeerMessage]), receive_frame)
    connection.send([PeerHello("scheduler-1")])
    async with asyncio.timeout(TIMEOUT_S):
        await has_progress.wait()
        apply_fault(cluster)  # Not on a thread: a node dies with the thread that has started it.
        await connection.wait_closed()
    return types


def restart_stores(cluster):
    with cluster.keep_killed(*cluster.stores):
        pass


def terminate_scheduler(cluster):
    cluster.signal_nodes(signal.SIGTERM, "scheduler-0")
    cluster.wait_for_exits("scheduler-0")


def test_scheduler_gives_up_its_partitions_and_workers_at_its_exit_but_not_after_a_cold_start(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        cluster.kill_nodes("scheduler-1")
        SubmittedJob(cluster, [create_command("task", BARRIER, "touch output")]).wait_for_blocked_executions(2)
        pattern = f"no connection to scheduler .*:{cluster.ports['scheduler-0']}"
        disconnection_count = cluster.count_messages("worker-0", pattern)

        assert Leaving not in asyncio.run(collect_peer_messages(cluster, restart_stores))
        wait_until(lambda: cluster.count_messages("scheduler-0", "owns partition 0 .* in epoch [^1]"))
        assert cluster.count_messages("worker-0", pattern) == disconnection_count
        assert Leaving in asyncio.run(collect_peer_messages(cluster, terminate_scheduler))
        wait_until(lambda: cluster.count_messages("worker-0", pattern) > disconnection_count)
