"""The stores keep a cut like a result, until its consumers have committed."""

import asyncio
import shutil
from hashlib import sha256

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import SubmittedJob, create_command
from tests.harness.backups import has_intact_blobs
from tests.harness.blob_files import list_blobs
from tests.harness.support import wait_until

STORES = ["store-0", "store-1", "store-2"]
DIGEST = sha256("".join(f"{index}\n" for index in range(1, 20_001)).encode()).digest()


def count_holding_stores(cluster):
    return sum(DIGEST in list_blobs(cluster.get_data_dir(name)) for name in cluster.stores)


def create_pair(command="seq 20000 > output", **consumer_fields):
    """The edge connects two groups, so the producer's output is a cut."""
    return [
        create_command("producer", command, group="first"),
        create_command("consumer", "wc -l < inputs/*/output > output", inputs=["producer"], **consumer_fields),
    ]


def test_cut_is_repaired_backed_up_and_freed(open_cluster, tmp_path):
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, create_pair(cpus=2 * SLOT_COUNT))
        job.wait_for_commits(1)
        assert count_holding_stores(cluster) >= 2
        job.run_command("cancel", job.id)
        cluster.kill_nodes(*cluster.workers)
        job.run_command("backup", tmp_path / "backup")
        assert asyncio.run(has_intact_blobs(tmp_path / "backup", DIGEST))
        for name in cluster.stores[:2]:
            with cluster.keep_killed(name):
                cluster.replace_disk(name)
            wait_until(lambda: all(each.state == "ready" for each in cluster.get_status().stores))
        wait_until(lambda: count_holding_stores(cluster) == 3)

        with cluster.keep_killed(cluster.stores[2]):
            cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
            job.run_command("retry", job.id)
            assert job.run_to_end().recomputed_count == 0

        wait_until(lambda: not count_holding_stores(cluster))
        job.run_command("backup", tmp_path / "later-backup")
        assert job.read_outputs() == {"consumer": "20000\n"}

        job.run_command("delete", job.id)
        job.run_command("restore", tmp_path / "backup")
        wait_until(lambda: count_holding_stores(cluster) == 3)
        job.run_command("retry", job.id)
        assert job.run_to_end().recomputed_count == 0
        wait_until(lambda: not count_holding_stores(cluster))
        assert not any(cluster.count_messages(name, "no store holds") for name in cluster.stores)


def test_cut_is_freed_while_its_job_runs(open_cluster):
    tasks = [*create_pair(), create_command("waiting", "echo > output", cpus=2 * SLOT_COUNT)]
    tasks.append(create_command("later", "echo > output", inputs=["producer"], cpus=SLOT_COUNT + 1))
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_for_commits(2)
        assert count_holding_stores(cluster) >= 2

        cluster.add_workers(2, slot_count=SLOT_COUNT + 1)

        job.wait_for_commits(3)
        job.wait_while_running(lambda _: not count_holding_stores(cluster))


def test_cut_that_does_not_fit_is_avoided_by_a_larger_commit(open_cluster):
    with open_cluster(worker_count=2, tmpfs_nodes=STORES) as cluster:
        size = shutil.disk_usage(cluster.get_data_dir(STORES[0])).free
        job = SubmittedJob(cluster, create_pair(f"echo > output; truncate -s {size} output"))

        job.run_to_end()

        assert job.read_outputs() == {"consumer": "1\n"}


def test_required_cut_waits_for_space_and_says_so(open_cluster):
    """A task with a network starts only on committed inputs."""
    with open_cluster(worker_count=2, tmpfs_nodes=STORES, bucket=None) as cluster:
        size = min(store.disk.available_bytes for store in cluster.get_status().stores) * 2 // 3
        fillers = [cluster.get_data_dir(name) / "filler" for name in STORES]
        for path in fillers:
            path.write_bytes(bytes(size))
        job = SubmittedJob(cluster, create_pair(f"echo > output; truncate -s {size} output", network=True))
        job.wait_for_reason("space on the stores")
        job.check_keeps_running(2)
        assert job.get_report().committed_count == 0

        for path in fillers:
            path.unlink()

        job.run_to_end()
        assert job.read_outputs() == {"consumer": "1\n"}


def test_input_of_a_task_that_fits_no_worker_commits(open_cluster):
    tasks = create_pair(cpus=2 * SLOT_COUNT, group="first")
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        job.wait_while_running(lambda report: report.verified_count == 1)
        assert not count_holding_stores(cluster)

        job.wait_for_commits(1)

        assert count_holding_stores(cluster) >= 2
