"""Changes of membership under load and faults. run_cluster checks each history against P1 to P5."""

import shutil
import socket
import time
from contextlib import closing
from functools import partial
from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from forerun.cluster import changes
from forerun.cluster.ports import reserve_ports
from forerun.cluster.provision import PORTS_PER_STORE, lock_definition, write_definition, write_membership_files
from forerun.config import load_cluster_config
from forerun.net.membership import decode_membership
from forerun.net.rpc import RpcClient
from forerun.net.tls import Role
from forerun.sink.protocol import SaveMembership
from tests.faults.load import generate_tasks
from tests.faults.recorder import retry_operation
from tests.faults.test_crashes import PROCESS_FAULTS, wait_until_used
from tests.faults.test_partitions import partition_hosts
from tests.harness.cluster import LaunchOptions
from tests.harness.support import run_forerun, wait_until, write_job_file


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

    def renew_certificates(self):
        with self._cluster.network.enter_host("operator"):
            return run_forerun("cluster", "renew", self.directory)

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

        save_membership = changes._save_membership

        async def inform_one_store(config):
            if not config.get_membership().version:  # The change is not signed yet.
                return await save_membership(config)
            partition_hosts(cluster, informed, {*cluster.nodes, *load.client_names, "observer"} - informed)
            with closing(RpcClient(config.get_member("store-2").address, config.credentials, Role.STORE)) as store:
                await store.call(SaveMembership(), str, None)
            raise KeyboardInterrupt

        monkeypatch.setattr(changes, "_save_membership", inform_one_store)
        with cluster.network.enter_host("operator"), pytest.raises(KeyboardInterrupt):
            changes.change_membership(operator.directory, partial(changes.move_store, "store-0", address))
        assert "no majority of stores answers" in operator.renew_certificates().stderr
        assert address not in (operator.directory / "store.json").read_text()

        # Even with the record and a copy of the disk, the successor and store-2 must not outvote the other two.
        with lock_definition(operator.directory) as definition:
            stores = decode_membership(pending := definition.pending_membership).stores
            write_membership_files(operator.directory, replace(definition, stores=stores, signed_membership=pending))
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


def test_offline_move_of_a_majority_is_refused_while_it_is_cut_off(open_cluster):
    with open_cluster(namespaces=True, scheduler_count=1, worker_count=0) as cluster:
        operator = Operator(cluster)
        partition_hosts(cluster, {"operator"}, set(cluster.nodes))
        arguments = "move-store", "store-0", operator.define_process("store-0")[1], "--offline"
        for options in [], ["--without=store-0", "--without=store-1"]:
            assert "store-2 at" in operator.run_command(*arguments, *options, expected_status=2).stderr
        assert load_cluster_config(operator.directory).get_membership().version == 0


@pytest.mark.parametrize("is_restarted", [False, True])
def test_stores_that_ran_during_their_offline_move_set_their_writes_aside(open_cluster, is_restarted):
    with open_cluster(namespaces=True, scheduler_count=1, worker_count=0) as cluster:
        operator, client = Operator(cluster), cluster.connect_client("extra")
        retry_operation(client.submit_job, "before", generate_tasks("before"))
        successors = {name: operator.define_process(name) for name in ("store-1", "store-2")}
        processes = [process for process, _ in successors.values()]
        cluster.kill_nodes("store-0")
        partition_hosts(cluster, {"operator", "store-0", *processes}, {*successors, "extra", "observer", "scheduler-0"})
        for name, (process, address) in successors.items():
            operator.run_command("move-store", name, address, "--offline", "--without=store-1", "--without=store-2")
            cluster.copy_disk(name).rename(cluster.get_data_dir(process))
        retry_operation(client.submit_job, "forked", generate_tasks("forked"))
        cluster.start_nodes("store-0", options=["--config", operator.directory])
        cluster.start_nodes(*processes)
        wait_until(lambda: all(cluster.count_messages(process, "ready as incarnation") for process in processes))
        if is_restarted:  # As after saving the record, and before the stores have answered.
            cluster.kill_nodes(*successors)
            for name in successors:
                shutil.copy(cluster.get_data_dir("store-0") / "membership", cluster.get_data_dir(name))
            cluster.start_nodes(*successors)
        cluster.network.heal_partitions()
        if not is_restarted:
            cluster.wait_for_exits(*successors)

        for name in successors:
            (copy,) = wait_until(lambda: list(cluster.get_data_dir(name).glob("set-aside/*")))  # noqa: B023
            location = f"{socket.gethostname() if is_restarted else cluster.network.get_address(name)}:{copy}"
            wait_until(lambda: any(location in notice.text for notice in cluster.get_status().notices))  # noqa: B023
            assert "forked" in run_forerun("salvage", copy).stdout


def test_old_copy_of_the_authority_signs_nothing_without_the_stores_and_undoes_nothing(open_cluster, tmp_path):
    with open_cluster(scheduler_count=1, worker_count=0) as cluster:
        operator = Operator(cluster)
        files = {
            name: shutil.copy(operator.run_command("add-user", name, "--role=admin").stdout.strip(), tmp_path)
            for name in ("alice", "bob")
        }
        backup = shutil.copytree(operator.directory, tmp_path / "backup")
        operator.run_command("revoke", "alice")
        cluster.kill_nodes(*cluster.nodes)
        arguments = "cluster", "revoke", "bob", "--cluster", backup
        assert "nothing has changed" in run_forerun(*arguments, expected_status=3).stderr
        assert run_forerun(*arguments, "--offline").stdout.startswith("not yet in effect: before any store starts")
        cluster.start_nodes(*cluster.nodes, options=["--config", backup])
        cluster.wait_until_ready()
        for file in files.values():
            assert "has been revoked" in run_forerun("status", "--cluster", file, expected_status=2).stderr


def test_files_from_an_old_copy_of_the_authority_have_the_membership_of_the_stores(open_cluster, tmp_path):
    with open_cluster(scheduler_count=1, worker_count=0) as cluster:
        operator = Operator(cluster)
        renewed, extended, offline = (shutil.copytree(operator.directory, tmp_path / name) for name in "abc")
        (renewed / "worker.json").write_bytes(b"")
        operator.run_command("add-user", "alice", "--role=reader")
        operator.run_command("revoke", "alice")
        successor = operator.move_store("store-0")
        cluster.wait_for_exits("store-0")
        run_forerun("cluster", "renew", renewed)
        assert load_cluster_config(renewed, Role.STORE).stores == load_cluster_config(operator.directory).stores
        file = run_forerun("cluster", "add-user", "alice", "--role=reader", "--cluster", extended).stdout.strip()
        run_forerun("status", "--cluster", file)

        wait_until(lambda: cluster.count_messages("scheduler-0", "adopted version") == 2)
        cluster.kill_nodes("store-1", "store-2")
        arguments = "cluster", "revoke", "client", "--offline", "--cluster", offline
        assert "store-0 answers" in run_forerun(*arguments, expected_status=2).stderr
        cluster.kill_nodes(successor)
        assert "etcd/" not in run_forerun(*arguments).stdout
        assert load_cluster_config(offline, Role.STORE).stores == load_cluster_config(operator.directory).stores


def test_scheduler_and_earlier_file_follow_an_offline_move_of_every_store(open_cluster, tmp_path):
    with open_cluster(scheduler_count=1, worker_count=2) as cluster:
        operator, earlier_file = Operator(cluster), shutil.copy(cluster.config_directory / "client.json", tmp_path)
        job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "task", "synthetic": {}}])
        cluster.kill_nodes(*cluster.stores)
        successors = {name: operator.define_process(name) for name in cluster.stores}
        for name, (process, address) in successors.items():
            operator.run_command("move-store", name, address, "--offline")
            cluster.get_data_dir(name).rename(cluster.get_data_dir(process))
        cluster.start_nodes(*(process for process, _ in successors.values()))
        wait_until(lambda: cluster.count_messages("scheduler-0", "adopted version") == 3)
        cluster.wait_until_ready()

        run_forerun("submit", job_file, "--job-id=job", "--cluster", operator.directory)
        run_forerun("status", "job", "--cluster", earlier_file)
        run_forerun("wait", "job", "--cluster", earlier_file)


@pytest.mark.parametrize("source", ["stores", "store.json", "add-bucket"])
def test_renewal_from_an_authority_without_the_bucket_keeps_the_bucket(open_cluster, s3_bucket, tmp_path, source):
    with open_cluster(scheduler_count=1, worker_count=0, bucket=f"s3://{s3_bucket}") as cluster:
        (backup := tmp_path / "backup").mkdir()
        with lock_definition(cluster.config_directory) as definition:
            write_definition(backup, replace(definition, bucket=""))
        if source != "stores":
            cluster.kill_nodes(*cluster.stores)
        if source == "store.json":
            shutil.copy(cluster.config_directory / source, backup)
        elif source == "add-bucket":
            run_forerun("cluster", "add-bucket", backup, definition.bucket)
        run_forerun("cluster", "renew", backup)
        assert load_cluster_config(backup, Role.STORE).bucket == definition.bucket
