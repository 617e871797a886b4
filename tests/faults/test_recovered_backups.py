"""Backups, restores and deletions lose nothing after the stores have lost disks or writes."""

import asyncio
from hashlib import sha256
from pathlib import Path

import pytest

from forerun import ClusterUnavailableError, InvalidInputError
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, release_executions
from tests.faults.test_bucket import wait_for_sweeps
from tests.harness.backups import load_saved_jobs
from tests.harness.objects import BucketView, create_content, create_producer
from tests.harness.support import TIMEOUT_S, run_forerun, wait_until, write_job_file


def read_outputs(client, job_id):
    return {each.id: each.read_bytes() for each in client.iterate_results(job_id, follow=False)}


def replace_disks(cluster, images):
    with cluster.keep_killed(*cluster.stores):
        for name in cluster.stores:
            cluster.replace_disk(name, images.get(name))


def append_task(cluster, task_id):
    client, count = cluster.observer, cluster.observer.get_report("job").committed_count
    path = write_job_file(cluster.directory / "append.jsonl", [{"id": task_id, "publish": True, "synthetic": {}}])
    client.submit(path, append="job")
    wait_until(lambda: client.get_report("job").committed_count == count + 1)


def test_delete_after_recover_keeps_the_objects_that_missing_disks_share(
    open_cluster, s3_proxy, s3_server, s3_bucket, tmp_path
):
    view = BucketView(s3_server, s3_bucket)
    with open_cluster(worker_count=2, scheduler_count=1, bucket=view.url) as cluster:
        client, content = cluster.observer, create_content("shared")
        (shared := SubmittedJob(cluster, [create_producer("shared")], "shared")).run_to_end()
        cluster.wait_until_ready()
        old_image = cluster.copy_disk("store-2")
        with cluster.keep_killed("store-2"):
            path = write_job_file(tmp_path / "lost.jsonl", [create_producer("shared")])
            client.wait(client.submit(path, job_id="lost", reuse="shared"), timeout_s=TIMEOUT_S)
            copies = [cluster.copy_disk(name) for name in cluster.stores[:2]]
        replace_disks(cluster, {"store-2": old_image})
        wait_until(lambda: all("hold no records" in store.detail for store in cluster.get_status().stores))
        shared.run_command("recover")
        cluster.wait_until_ready()
        shared.run_command("delete", "shared")
        wait_for_sweeps(s3_proxy)
        assert view.has_exactly(content)
        run_forerun("salvage", copies[0], tmp_path / "backup", "--job=lost", "--cluster", cluster.config_directory)
        ((_, _, digests),) = asyncio.run(load_saved_jobs(tmp_path / "backup"))
        assert sha256(content).digest() in digests

        notices = [each.text for each in cluster.get_status().notices if each.kind == "set-aside"]
        assert len(notices) == 3 and all("store-0, store-1" in each for each in notices)
        for note in (Path(each.rpartition("rm -r ")[2]) for each in notices):
            (note / "location").unlink()
            note.rmdir()
        wait_until(view.has_exactly)


def test_backup_keeps_the_results_that_the_stores_have_lost(open_cluster, tmp_path):
    with open_cluster(worker_count=2, scheduler_count=1) as cluster:
        client, backup = cluster.observer, tmp_path / "backup"
        client.submit(write_job_file(tmp_path / "first", []), job_id="job", open=True)
        append_task(cluster, "kept")
        client.backup(backup)
        images = {name: cluster.copy_disk(name) for name in cluster.stores}
        append_task(cluster, "lost")
        client.backup(backup)
        replace_disks(cluster, images)
        cluster.wait_until_ready()
        with pytest.raises(ClusterUnavailableError, match="has 1 results and 1 appends, but its previous backup"):
            client.backup(backup)
        assert client.restore(backup, job_ids="job").numbers == [3]
        assert read_outputs(client, "job").keys() == {"kept", "lost"}
        client.backup(backup)

        client.cancel("job")  # An operator may choose the earlier state.
        client.delete("job")
        client.restore(backup, number=1)
        client.backup(backup)
        ((saved, _, _),) = asyncio.run(load_saved_jobs(backup))
        assert saved.job.append_count == 1


def test_entries_without_results_are_no_different_continuation(open_cluster, tmp_path):
    def read_entries():
        job = client._get_job("job")
        return client._loop.run(client._sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0)))

    def restore_as_new_job(number):
        client.cancel("job")
        client.delete("job")
        client.restore(backup, number=number)

    with open_cluster(worker_count=2, scheduler_count=1) as cluster:
        client, backup = cluster.observer, tmp_path / "backup"
        blocked = {"id": "blocked", "synthetic": {}, "cpus": 1000}
        client.submit(write_job_file(tmp_path / "first", [blocked]), job_id="job", open=True)
        append_task(cluster, "first")
        client.backup(backup)
        saved_entries = read_entries()
        append_task(cluster, "second")
        client.backup(backup)

        restore_as_new_job(1)
        wait_until(lambda: read_entries() != saved_entries)  # The job's new owner has written an entry.
        client.backup(tmp_path / "idle")
        assert client.restore(backup, number=2).unchanged_count == 0
        assert read_outputs(client, "job").keys() == {"first", "second"}
        job_key = client._get_job("job").key
        client.restore(tmp_path / "idle")
        assert client._get_job("job").key == job_key

        restore_as_new_job(1)
        append_task(cluster, "other")
        with pytest.raises(InvalidInputError, match="continued differently"):
            client.restore(backup, number=2)


def test_objects_that_0_5_0_has_restored_to_the_stores_outlast_their_disks(
    open_cluster, s3_server, s3_bucket, tmp_path
):
    view, labels = BucketView(s3_server, s3_bucket), ["lost", "altered"]
    contents = {label: create_content(label) for label in labels}
    with open_cluster(worker_count=2, scheduler_count=1, bucket=view.url) as cluster:
        client = cluster.observer
        SubmittedJob(cluster, list(map(create_producer, labels)), "job").run_to_end()
        keys, paths = {name.digest: key for key, name in view.list_objects().items()}, {}
        for label, content in contents.items():
            paths[sha256(content).digest()] = tmp_path / label
            (tmp_path / label).write_bytes(content)
        lost_key, altered_key = map(keys.get, paths)
        s3_server.client.delete_object(Bucket=s3_bucket, Key=lost_key)
        s3_server.write_object(s3_bucket, altered_key, create_content("Altered"))
        client._loop.run(client._sink.blobs.restore_lost_blobs(client._get_job("job"), paths))  # As that release did.
        with cluster.keep_killed(*cluster.stores):  # The upgrade.
            pass
        cluster.wait_until_ready()
        wait_until(lambda: lost_key in view.list_objects())
        wait_until(lambda: s3_server.read_object(s3_bucket, altered_key) == contents["altered"])
        for name in cluster.stores:
            with cluster.keep_killed(name):
                cluster.replace_disk(name, None)
            cluster.wait_until_ready()
        assert read_outputs(client, "job") == contents


def test_backup_keeps_a_lost_append_although_the_job_has_more_results(open_cluster, tmp_path):
    with open_cluster(worker_count=2, scheduler_count=1) as cluster:
        client, backup = cluster.observer, tmp_path / "backup"
        tasks = [create_command(name, BARRIER, "touch output") for name in ("a", "b")]
        job = SubmittedJob(cluster, tasks, is_open=True)
        images = {name: cluster.copy_disk(name) for name in cluster.stores}
        append_task(cluster, "lost")
        client.backup(backup)
        replace_disks(cluster, images)
        cluster.wait_until_ready()
        wait_until(lambda: release_executions(job.list_blocked_executions()) or job.get_report().committed_count == 2)
        with pytest.raises(ClusterUnavailableError, match="has 2 results and 0 appends, but its previous backup"):
            client.backup(backup)
