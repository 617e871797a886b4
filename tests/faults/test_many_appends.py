"""An open job with many appends, when it loses its scheduler or its stores' blobs."""

import shutil

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.index import JobIndex
from forerun.dashboard.job_view import read_details
from forerun.sink.list_parts import list_append_parts, list_object_parts
from tests.cluster.test_open_jobs import OpenJob, create_command
from tests.faults.load import create_task
from tests.harness.gate import build_gate_test
from tests.harness.objects import BucketView, create_content
from tests.harness.support import wait_until

APPEND_COUNT = 7


def test_new_owner_and_retry_load_only_the_appends_that_are_needed(open_cluster, tmp_path):
    with open_cluster(worker_count=2, scheduler_count=1) as cluster:
        client = cluster.observer
        job = OpenJob(client, tmp_path, [create_task("reference", keep=True)])
        for index in range(APPEND_COUNT):
            job.append([create_task(f"s{index}", ["reference"], output_bytes=20_000, keep=True)])
        job.wait_until_idle()

        with cluster.keep_killed("scheduler-0"):
            command = f"{build_gate_test(tmp_path / 'fix')}; cat inputs/*/output | wc -c > output"
            job.append([create_command("cohort", command, ["s2", "s5"], network=True)])
        assert job.wait_until_idle().failed_count == 1

        (tmp_path / "fix").touch()
        assert client.retry(job.id)
        assert job.wait_until_idle().committed_count == APPEND_COUNT + 2
        assert cluster.get_scheduler_status("scheduler-0").partition_count <= len(["reference", "s2", "s5", "cohort"])
        record, summaries = client._loop.run(client._sink.get_job(job.id))
        index = JobIndex(client._sink, client._loop.run(JobCatalog.load(client._sink, record)))
        assert client._loop.run(read_details(client._monitor, index, record, summaries)).levels.committed == [1, 7, 1]
        assert job.finish().recomputed_count == 0
        assert job.read_outputs() == {"cohort": b"40000\n"}


def test_parts_of_the_lists_are_repaired_and_restored(open_cluster, s3_server, s3_bucket, tmp_path):
    view, labels = BucketView(s3_server, s3_bucket), [f"s{index}" for index in range(APPEND_COUNT)]
    with open_cluster(worker_count=2, scheduler_count=1, bucket=view.url) as cluster:
        client = cluster.observer
        job = OpenJob(client, tmp_path, [])
        for label in labels:
            (tmp_path / label).write_bytes(create_content(label))
            job.append([create_command(label, "wc -c < reads > output", files={"reads": label})])
        job.wait_until_idle()
        record, sink = client._get_job(job.id), client._sink
        parts = [client._loop.run(each(record, sink.read_blobs)) for each in (list_append_parts, list_object_parts)]
        assert all(parts)
        client.backup(tmp_path / "backup")

        def erase_blobs(*names):
            with cluster.keep_killed(*names):
                for name in names:
                    shutil.rmtree(cluster.get_data_dir(name) / "blobs")
            cluster.wait_until_ready()

        def list_incomplete():
            return client._loop.run(sink.blobs.find_incomplete_blobs(record, dict.fromkeys(parts[0] + parts[1])))[0]

        for name in "store-0", "store-1":
            erase_blobs(name)
        assert not list_incomplete()
        erase_blobs(*cluster.stores)
        client.restore(tmp_path / "backup", job_ids=job.id)
        wait_until(lambda: not list_incomplete())
        assert client._get_job(job.id) == record

        job.finish()
        client.delete(job.id)
        client.restore(tmp_path / "backup")
        job.append([create_task("late")])
        assert job.finish().committed_count == APPEND_COUNT + 1
        wait_until(lambda: view.has_exactly(*map(create_content, labels)))
