"""Changes of membership under load and faults. run_cluster checks each history against P1 to P5."""

import shutil
import time
from contextlib import closing
from functools import partial
from itertools import count
from random import Random

import pytest

from forerun.cluster import changes
from forerun.cluster.ports import reserve_ports
from forerun.cluster.provision import PORTS_PER_STORE, issue_certificates
from forerun.config import load_cluster_config
from forerun.net.rpc import RpcClient
from forerun.net.tls import Role
from forerun.sink.protocol import SaveMembership
from tests.faults.load import generate_tasks
from tests.faults.recorder import retry_operation
from tests.faults.test_crashes import PROCESS_FAULTS, wait_until_used
from tests.faults.test_partitions import partition_hosts
from tests.harness.cluster import LaunchOptions
from tests.harness.support import run_forerun, wait_until


class Operator:
    """Changes a copy of the cluster directory, so the existing nodes and clients keep their original files."""

    def __init__(self, cluster):
        self.directory = shutil.copytree(cluster.config_directory, cluster.directory / "operator")
        self._cluster = cluster
        self._indices = count()
        cluster.network.get_address("operator")  # Creates the host.

    def run_command(self, *arguments, **options):
        with self._cluster.network.enter_host("operator"):
            return run_forerun("cluster", *arguments, "--cluster", self.directory, **options)

    def define_process(self, name):
        """Return the name and the address of a process on a new host, which runs the node name with the new files."""
        process = f"{name}-host-{next(self._indices)}"
        self._cluster.launch_options[process] = LaunchOptions(options=["--name", name, "--config", self.directory])
        port = reserve_ports(self._cluster.directory, PORTS_PER_STORE)[0]
        return process, f"{self._cluster.network.get_address(process)}:{port}"

    def add_scheduler(self, name):
        process, address = self.define_process(name)
        self.run_command("add-scheduler", name, address)
        self._cluster.start_nodes(process)
        return process

    def move_store(self, name, disk_image=None):
        process, address = self.define_process(name)
        self.run_command("move-store", name, address)
        if disk_image:
            disk_image.rename(self._cluster.get_data_dir(process))
        self._cluster.start_nodes(process)
        return process


def test_every_scheduler_and_store_is_replaced_and_the_original_files_keep_working(run_cluster):
    with run_cluster() as cluster:
        operator, load = Operator(cluster), cluster.start_load()
        with cluster.keep_paused("worker-0", "scheduler-1"):
            operator.add_scheduler("scheduler-new")
            for name in cluster.schedulers:
                operator.run_command("remove-scheduler", name)
            cluster.wait_for_exits("scheduler-0")
            load.wait_for_jobs()
        cluster.wait_for_exits("scheduler-1")
        wait_until_used(cluster, cluster.add_workers(1))  # Its file lists no scheduler that still exists.

        leader = cluster.find_leader()
        for name in sorted(cluster.stores, key=leader.__ne__):
            load.wait_until_mid_job()
            operator.move_store(name, None if name == leader else cluster.copy_disk(name))
            cluster.wait_for_exits(name)
            cluster.wait_until_ready()
        load.wait_for_jobs()

        names = list(cluster.processes)  # The workers' files, and that of the final client, list no node that exists.
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        load.wait_for_jobs()
        assert [each.name for each in cluster.get_status().schedulers] == ["scheduler-new"]


def test_isolated_leader_is_moved_and_neither_its_process_nor_its_old_disk_rejoins(run_cluster):
    with run_cluster(namespaces=True) as cluster:
        operator, load, client = Operator(cluster), cluster.start_load(), cluster.connect_client("extra")
        leader = cluster.find_leader()
        disk_image = cluster.copy_disk(leader)
        others = {*cluster.nodes, *load.client_names, "operator", "observer"} - {leader}
        partition_hosts(cluster, {leader, "extra"}, others)
        with cluster.history.record_isolation("extra"):
            successor = operator.move_store(leader)
            partition_hosts(cluster, {leader, "extra"}, {successor})
            cluster.wait_until_ready()
            with cluster.keep_killed(min(set(cluster.stores) - {leader})):  # The successor is needed for every commit.
                load.wait_for_jobs()
                assert client.submit_job("job", generate_tasks("job")).outcome == "unknown"
        cluster.network.heal_partitions()
        cluster.wait_for_exits(leader)
        cluster.replace_disk(leader, disk_image)
        cluster.start_nodes(leader)
        cluster.wait_for_exits(leader)

        cluster.start_nodes(leader)  # As systemd would. Its disk now holds the address of the successor.
        wait_until(lambda: cluster.count_messages(leader, "where another process answers"))
        retry_operation(client.submit_job, "job", generate_tasks("job"))
        client.finish_job("job")


def test_interrupted_move_leaves_one_majority_and_is_completed_by_its_repetition(run_cluster, monkeypatch):
    with run_cluster(namespaces=True) as cluster:
        operator, load, client = Operator(cluster), cluster.start_load(), cluster.connect_client("extra")
        successor, address = operator.define_process("store-0")
        informed = {"store-2", successor, "operator", "extra"}

        async def inform_one_store(config):
            partition_hosts(cluster, informed, {*cluster.nodes, *load.client_names, "observer"} - informed)
            with closing(RpcClient(config.get_member("store-2").address, config.credentials, Role.STORE)) as store:
                await store.call(SaveMembership(), bytes, None)
            raise KeyboardInterrupt

        monkeypatch.setattr(changes, "_save_membership", inform_one_store)
        with cluster.network.enter_host("operator"), pytest.raises(KeyboardInterrupt):
            changes.change_membership(operator.directory, partial(changes.move_store, "store-0", address))
        assert address not in (operator.directory / "store.json").read_text()

        # Even with the record and a copy of the disk, the successor and store-2 must not outvote the other two.
        issue_certificates(operator.directory)
        cluster.copy_disk("store-0").rename(cluster.get_data_dir(successor))
        cluster.start_nodes(successor)
        wait_until(lambda: cluster.count_messages(successor, "waiting for store-1"))
        with cluster.history.record_isolation("extra"):
            assert client.submit_job("job", generate_tasks("job")).outcome == "unknown"
            load.wait_for_jobs()
        cluster.network.heal_partitions()
        operator.run_command("move-store", "store-0", address)
        cluster.wait_for_exits("store-0")
        retry_operation(client.submit_job, "job", generate_tasks("job"))
        client.finish_job("job")


def test_changes_during_overlapping_random_faults_on_five_stores(run_cluster):
    random = Random(1)
    with run_cluster(store_count=5, scheduler_count=3) as cluster:
        operator, processes = Operator(cluster), {name: name for name in cluster.stores + cluster.schedulers}
        cluster.start_load()
        for index in range(4):
            moved, failed = random.sample(cluster.stores, 2)
            removed, *schedulers = random.sample(sorted(processes.keys() - cluster.stores), 2)
            departing = [processes.pop(moved), processes.pop(removed)]
            names = [processes[failed], processes[schedulers[0]], random.choice(cluster.workers)]
            with (
                cluster.keep_paused(*departing[: random.randint(0, 2)]),
                random.choice(PROCESS_FAULTS)(cluster, *names),
            ):
                processes[moved] = operator.move_store(moved)
                processes[f"scheduler-new{index}"] = operator.add_scheduler(f"scheduler-new{index}")
                operator.run_command("remove-scheduler", removed)
                time.sleep(random.uniform(0, 2.5))
            cluster.wait_for_exits(*departing)
            wait_until(lambda: all(store.state == "ready" for store in cluster.get_status().stores))


def test_process_from_before_a_move_and_a_move_back_exits(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=0) as cluster:
        operator = Operator(cluster)

        def move_twice(membership):  # The process sees only the result, as if it had been cut off in between.
            moved = changes.move_store("store-0", "127.0.0.1:1", membership)
            return changes.move_store("store-0", f"127.0.0.1:{cluster.ports['store-0']}", moved)

        changes.change_membership(operator.directory, move_twice)
        cluster.wait_for_exits("store-0")  # It would claim to remember every write that store-0 has acknowledged.
        cluster.start_nodes("store-0")
        cluster.wait_until_ready()


def test_second_store_moves_only_offline_while_the_first_has_not_rejoined(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=0) as cluster:
        operator, client = Operator(cluster), cluster.connect_client("extra")
        retry_operation(client.submit_job, "job", generate_tasks("job"))
        (first, first_address), (second, second_address) = map(operator.define_process, ["store-0", "store-1"])
        operator.run_command("move-store", "store-0", first_address)
        cluster.wait_for_exits("store-0")
        arguments = "move-store", "store-1", second_address
        assert "store-0 is unreachable; nothing has" in operator.run_command(*arguments, expected_status=3).stderr
        assert "store-1 answers" in operator.run_command(*arguments, "--offline", expected_status=2).stderr

        cluster.kill_nodes("store-1", "store-2")
        operator.run_command(*arguments, "--offline")
        for name, process in ("store-0", first), ("store-1", second):
            cluster.get_data_dir(name).rename(cluster.get_data_dir(process))
        cluster.start_nodes(first, second, "store-2")
        cluster.wait_until_ready()
        assert client.read_state("job").state == "running"


def test_offline_move_is_refused_while_a_store_is_paused(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=0) as cluster:
        operator = Operator(cluster)
        arguments = "move-store", "store-0", operator.define_process("store-0")[1], "--offline"
        cluster.kill_nodes("store-0", "store-2")
        with cluster.keep_paused("store-1"):
            assert "store-1 answers" in operator.run_command(*arguments, expected_status=2).stderr
        assert load_cluster_config(operator.directory).get_membership().version == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no packet distinguishes a partition from a power loss")
def test_offline_move_of_a_majority_is_refused_while_it_is_cut_off(open_cluster):
    with open_cluster(namespaces=True, scheduler_count=1, worker_count=0) as cluster:
        operator = Operator(cluster)
        partition_hosts(cluster, {"operator"}, set(cluster.nodes))
        for name, expected_status in ("store-0", 0), ("store-1", 2):
            address = operator.define_process(name)[1]
            operator.run_command("move-store", name, address, "--offline", expected_status=expected_status)
