"""The stores keep an irreplaceable intermediate like a result, until its job has succeeded."""

from hashlib import sha256

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import SubmittedJob, create_command
from tests.harness.blob_files import list_blobs
from tests.harness.support import wait_until


def count_holding_stores(cluster, digest):
    return sum(digest in list_blobs(cluster.get_data_dir(name)) for name in cluster.stores)


def test_output_of_an_unreproducible_step_is_repaired_backed_up_and_freed(open_cluster, tmp_path):
    """The first two executions differ from each other and from the verified output."""
    stamp = f"{{ mkdir {tmp_path}/1 && echo 1 || {{ mkdir {tmp_path}/2 && echo 2; }} || true; seq 20000; }} > output"
    tasks = [
        create_command("stamp", stamp),
        create_command("consumer", "wc -l < inputs/stamp/output > output", inputs=["stamp"], cpus=2 * SLOT_COUNT),
    ]
    digest = sha256("".join(f"{index}\n" for index in range(1, 20_001)).encode()).digest()
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks, confined=False)
        job.wait_for_commits(1)
        assert count_holding_stores(cluster, digest) >= 2
        job.run_command("cancel", job.id)
        cluster.kill_nodes(*cluster.workers)
        job.run_command("backup", tmp_path / "backup")
        assert (tmp_path / "backup/blobs" / digest[:1].hex() / digest.hex()).exists()
        for name in cluster.stores[:2]:
            with cluster.keep_killed(name):
                cluster.replace_disk(name)
            wait_until(lambda: all(each.state == "ready" for each in cluster.get_status().stores))
        wait_until(lambda: count_holding_stores(cluster, digest) == 3)

        with cluster.keep_killed(cluster.stores[2]):
            cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
            job.run_command("retry", job.id)
            assert job.run_to_end().recomputed_count == 0

        wait_until(lambda: not count_holding_stores(cluster, digest))
        job.run_command("backup", tmp_path / "later-backup")
        assert job.read_outputs() == {"consumer": "20000\n"}

        job.run_command("delete", job.id)
        job.run_command("restore", tmp_path / "backup")
        wait_until(lambda: count_holding_stores(cluster, digest) == 3)
        job.run_command("retry", job.id)
        assert job.run_to_end().recomputed_count == 0
        wait_until(lambda: not count_holding_stores(cluster, digest))
        assert not any(cluster.count_messages(name, "no store holds") for name in cluster.stores)
