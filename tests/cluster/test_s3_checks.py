"""Exports and backups to a bucket hash what they count, even if its size and metadata are right."""

from hashlib import sha256
from unittest.mock import AsyncMock

import pytest

from forerun import Client, ClusterUnavailableError, verify_ledger
from forerun.sink.backup_archive import get_blob_path
from forerun.sink.objects.reader import ObjectReader
from tests.harness.objects import SIZE, BucketView, create_content, create_producer
from tests.harness.support import TIMEOUT_S, run_forerun, write_job_file


def flip_stored_bit(server, bucket, key):
    reply = server.client.get_object(Bucket=bucket, Key=key)
    (content := bytearray(reply["Body"].read()))[-1] ^= 1
    server.client.put_object(Bucket=bucket, Key=key, Body=bytes(content), Metadata=reply["Metadata"])


def run_job(client, directory, job_id, labels):
    client.submit(write_job_file(directory / "job.jsonl", list(map(create_producer, labels))), job_id=job_id)
    assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"


def test_damage_at_rest_is_repaired_or_reported(start_cluster, s3_server, s3_bucket, tmp_path, monkeypatch):
    view, url = BucketView(s3_server, s3_bucket), f"s3://{s3_bucket}"
    digests = {label: sha256(create_content(label)).digest() for label in "abc"}
    backup_keys = {label: f"backup/{get_blob_path(digest)}" for label, digest in digests.items()}
    with Client(start_cluster(workers=2, schedulers=1, bucket=view.url).directory) as client:
        run_job(client, tmp_path, "first", "ab")
        (object_key,) = (key for key, name in view.list_objects().items() if name.digest == digests["a"])
        client.export_results("first", ledger=tmp_path / "ledger", output_directory=f"{url}/out")
        assert client.backup(f"{url}//backup").oldest_check_time is None
        for key in "out/a/output", backup_keys["a"]:
            flip_stored_bit(s3_server, s3_bucket, key)
        client.export_results("first", output_directory=f"{url}/out")
        assert verify_ledger(tmp_path / "ledger", f"{url}/out").passed
        assert client.backup(f"{url}//backup").copied_blob_count == 1
        assert s3_server.read_object(s3_bucket, backup_keys["a"]) == create_content("a")

        with monkeypatch.context() as patch:  # A follower outlasts an outage during the search for objects to copy.
            patch.setattr(ObjectReader, "find_objects", AsyncMock(side_effect=ClusterUnavailableError("outage")))
            client.export_results("first", output_directory=f"{url}/followed", follow=True)
        assert verify_ledger(tmp_path / "ledger", f"{url}/followed").passed

        flip_stored_bit(s3_server, s3_bucket, object_key)
        with pytest.raises(ClusterUnavailableError, match="in the bucket is damaged"):
            client.export_results("first", output_directory=tmp_path / "followed", follow=True)  # A loss is no outage.
        with pytest.raises(ClusterUnavailableError, match="no intact copy of 'a/output'"):
            client.export_results("first", ledger=f"{url}/new/ledger", output_directory=f"{url}/new")
        assert s3_server.list_keys(s3_bucket, "new/") == ["new/b/output"]
        with pytest.raises(ClusterUnavailableError, match="could not copy 1 jobs"):
            client.backup(f"{url}/new-backup")
        assert not s3_server.list_keys(s3_bucket, f"new-{backup_keys['a']}")

        # A blob that cannot be repaired is reported by every backup, including one that rereads nothing.
        flip_stored_bit(s3_server, s3_bucket, backup_keys["a"])
        for reread_bytes in 10 * SIZE, 0:
            monkeypatch.setattr("forerun.sink.backup_checks.MIN_REREAD_BYTES", reread_bytes)
            with pytest.raises(ClusterUnavailableError, match="could not copy 1 jobs"):
                client.backup(f"{url}/backup")
        flip_stored_bit(s3_server, s3_bucket, object_key)
        assert client.backup(f"{url}/backup").copied_blob_count == 1

        # Small budgets reach every blob in turn, also in a backup without a record of its checks.
        run_job(client, tmp_path, "second", "c")
        client.backup(f"{url}/backup")
        s3_server.client.delete_object(Bucket=s3_bucket, Key="backup/checks")
        for key in backup_keys.values():
            flip_stored_bit(s3_server, s3_bucket, key)
        monkeypatch.setattr("forerun.sink.backup_checks.MIN_REREAD_BYTES", SIZE)
        monkeypatch.setattr("forerun.sink.backup_checks.CONCURRENT_READS", 1)
        summaries = [client.backup(f"{url}/backup")]
        assert (summaries[0].copied_blob_count, summaries[0].oldest_check_time) == (1, 0)
        while summaries[-1].oldest_check_time == 0:
            assert len(summaries) < 5
            summaries.append(client.backup(f"{url}/backup"))
        for label, key in backup_keys.items():
            assert s3_server.read_object(s3_bucket, key) == create_content(label)


def test_follower_of_a_failed_group_writes_files_only_with_a_ledger(
    client, shared_cluster, s3_server, s3_bucket, tmp_path
):
    tasks = [{"id": "align", "group": "s1", "publish": True, "synthetic": {}}]
    tasks += [{"id": "check", "group": "s1", "inputs": ["align"], "command": "exit 65"}]
    job_id = client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks)), timeout_s=TIMEOUT_S).job_id
    follow = "results", job_id, "--cluster", shared_cluster.directory, "--group", "s1", "--follow"
    run_forerun(*follow, "--output-dir", f"s3://{s3_bucket}", expected_status=1)
    assert s3_server.list_keys(s3_bucket) == []
    run_forerun(*follow, "--output-dir", f"s3://{s3_bucket}", "--ledger", tmp_path / "ledger", expected_status=1)
    assert s3_server.list_keys(s3_bucket) == ["align/output"]


def test_backup_replaces_objects_that_the_server_cannot_serve(
    start_cluster, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch
):
    def match_faults(request):
        if request.method == "POST" and request.key in faults:
            faults[request.key].remove()
        return original_match_faults(request)

    with Client(start_cluster(workers=2, schedulers=1).directory) as client:
        run_job(client, tmp_path, "job", "a")
        packed_count = client.backup(url := f"s3://{s3_bucket}").copied_blob_count - 1
        keys = ["checks", *s3_server.list_keys(s3_bucket, "packs/")]
        faults, original_match_faults = (
            {key: s3_proxy.add_fault("throttle", "GET", key) for key in keys},
            s3_proxy.match_faults,
        )
        monkeypatch.setattr(s3_proxy, "match_faults", match_faults)
        for module in "s3.prefix", "sink.backup_prefix":
            monkeypatch.setattr(f"forerun.{module}.UNREADABLE_TIMEOUT_S", 0.01)
        assert client.backup(url).copied_blob_count == packed_count
        assert faults["checks"].removed.is_set() and client.backup(url).copied_blob_count == 0

        faults |= {key: s3_proxy.add_fault("throttle", "GET", key) for key in s3_server.list_keys(s3_bucket, "blobs/")}
        assert client.backup(url).copied_blob_count == 1  # The output. The other loose blobs are SavedJobs.
        assert faults[get_blob_path(sha256(create_content("a")).digest())].removed.is_set()
        client.delete("job")
        client.restore(url, job_ids="job")
        assert [each.read_bytes() for each in client.iterate_results("job")] == [create_content("a")]
