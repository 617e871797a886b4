"""A store whose S3 key the server refuses, and restores after the loss of disks."""

import asyncio
import shutil
from hashlib import sha256

from forerun import Client
from forerun.sink.backup_archive import get_blob_path
from tests.faults.jobs import SubmittedJob, create_command
from tests.faults.test_bucket import wait_for_sweeps
from tests.harness.backups import unpack_blobs
from tests.harness.objects import BucketView, create_content, create_producer
from tests.harness.support import TIMEOUT_S, wait_until, write_job_file


def test_other_stores_sign_if_one_key_is_refused(open_cluster, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch):
    s3_server.write_object(sources := s3_server.create_bucket(), "reads", b"ACGT")
    (tmp_path / "input").write_bytes(content := create_content("input"))
    files = {"input": "input", "bucket": f"s3://{sources}"}  # A whole bucket needs no final slash.
    job_file = write_job_file(
        tmp_path / "job", [create_command("copy", "cat input bucket/reads > output", files=files)]
    )
    with open_cluster(worker_count=2, scheduler_count=1, bucket=BucketView(s3_server, s3_bucket).url) as cluster:
        outage = s3_proxy.add_fault("down")  # Otherwise the store would notice its key at the start.
        with monkeypatch.context() as patch, cluster.keep_killed("store-2"):
            patch.setenv("AWS_SECRET_ACCESS_KEY", "revoked")
        cluster.wait_until_ready()
        outage.remove()

        def connect_client():
            with cluster.network.enter_host("observer"):
                client = Client(cluster.config_directory)
            for name in "store-0", "store-1":
                client._sink._pool.demote_link(client._sink._pool.links[name])
            return client

        with connect_client() as client:
            assert client.wait(client.submit(job_file, job_id="job"), timeout_s=TIMEOUT_S).state == "succeeded"
        assert any(each.status == 403 and each.method == "PUT" for each in s3_proxy.requests)
        with connect_client() as client:
            client.export_results("job", output_directory=tmp_path / "out")
        assert (tmp_path / "out/copy/output").read_bytes() == content + b"ACGT"
    s3_server.client.delete_bucket(Bucket=sources)


def test_restore_keeps_the_objects_that_only_missing_disks_name(open_cluster, s3_proxy, s3_server, s3_bucket, tmp_path):
    view = BucketView(s3_server, s3_bucket)
    with open_cluster(worker_count=2, scheduler_count=1, bucket=view.url) as cluster:
        client = cluster.observer
        client.submit(write_job_file(tmp_path / "first", []), job_id="job", open=True)
        images = {name: cluster.copy_disk(name) for name in cluster.stores}
        for count, label in enumerate(["saved", "later"], 1):
            client.submit(write_job_file(tmp_path / label, [create_producer(label, publish=True)]), append="job")
            wait_until(lambda count=count: client.get_report("job").committed_count == count)
            if label == "saved":
                client.backup(tmp_path / "backup")
        with cluster.keep_killed(*cluster.stores):
            for name, image in images.items():
                cluster.replace_disk(name, image)
        cluster.wait_until_ready()
        client.restore(tmp_path / "backup")
        for _ in range(2):
            wait_for_sweeps(s3_proxy)
        assert sha256(create_content("later")).digest() in {each.digest for each in view.list_objects().values()}
        client.cancel("job")
        client.delete("job")
        wait_until(view.has_exactly)


def test_restore_supplies_a_lost_list_of_objects(open_cluster, s3_server, s3_bucket, tmp_path):
    (tmp_path / "reads").write_bytes(create_content("reads"))
    with open_cluster(worker_count=2, scheduler_count=1, bucket=BucketView(s3_server, s3_bucket).url) as cluster:
        client = cluster.observer
        tasks = [create_command("size", "wc -c < reads > output", files={"reads": str(tmp_path / "reads")})]
        (job := SubmittedJob(cluster, tasks)).run_to_end()
        client.backup(tmp_path / "backup")
        for is_in_backup in True, False:  # Earlier releases did not copy it.
            list_digest = client._get_job(job.id).objects.list_digest
            if not is_in_backup:
                asyncio.run(unpack_blobs(tmp_path / "backup"))
                (tmp_path / "backup" / get_blob_path(list_digest)).unlink()
            with cluster.keep_killed(*cluster.stores):
                for name in cluster.stores:
                    shutil.rmtree(cluster.get_data_dir(name) / "blobs")
            cluster.wait_until_ready()
            client.restore(tmp_path / "backup", job_ids=job.id)
            assert client._loop.run(client._sink.read_blob(client._get_job(job.id).objects.list_digest))
            assert job.read_outputs() == {"size": f"{len(create_content('reads'))}\n"}


def test_restore_replaces_an_earlier_state_whose_append_list_is_lost(open_cluster, tmp_path):
    with open_cluster(worker_count=0, scheduler_count=1) as cluster:
        client = cluster.observer
        client.submit(write_job_file(tmp_path / "first", []), job_id="job", open=True)
        cluster.kill_nodes(*cluster.schedulers)  # No history gets an entry that the other lacks.
        for name in "ab":
            images = {each: cluster.copy_disk(each) for each in cluster.stores} if name == "b" else {}
            client.submit(write_job_file(tmp_path / name, [{"id": name, "synthetic": {}}]), append="job")
        client.backup(tmp_path / "backup")
        with cluster.keep_killed(*cluster.stores):
            for name, image in images.items():
                shutil.rmtree(image / "blobs")
                cluster.replace_disk(name, image)
        wait_until(lambda: all(each.state == "ready" for each in client._loop.run(client._sink.get_store_statuses())))
        client.restore(tmp_path / "backup")
        assert client.get_task_count("job") == 2
