"""A store whose S3 key the server refuses."""

from forerun import Client
from tests.faults.jobs import create_command
from tests.harness.objects import BucketView, create_content
from tests.harness.support import TIMEOUT_S, write_job_file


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
