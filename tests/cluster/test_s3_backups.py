"""Backups in a bucket, and exports and backups of a cluster that has one."""

import asyncio
import os
from hashlib import sha256

import pytest

from forerun import Client, ClusterUnavailableError, InvalidInputError, verify_ledger
from forerun.sink.backup_archive import get_blob_path
from forerun.sink.objects.names import OBJECT_CHUNK_BYTES
from tests.harness.backups import load_saved_jobs
from tests.harness.objects import SIZE, BucketView, create_content, create_producer, list_large_store_files
from tests.harness.support import TIMEOUT_S, run_forerun, start_forerun, wait_until, write_job_file

OPTIONS = {"workers": 2, "schedulers": 1}
CONTENTS = {name: create_content(name) for name in "abc"} | {"small": create_content("small", 50_000)}


def run_jobs(client, directory):
    """The job "cancelled" needs its cut and its stored input for a retry."""
    (directory / "input").write_bytes(stored_input := os.urandom(SIZE))
    tasks = [create_producer(name, len(content)) for name, content in CONTENTS.items()]
    client.wait(client.submit(write_job_file(directory / "done.jsonl", tasks), job_id="done"), timeout_s=TIMEOUT_S)
    consumer = {"id": "both", "inputs": ["cut"], "group": "b", "cpus": 5, "files": {"i": "input"}}
    consumer |= {"command": "cat i inputs/cut/output > output", "outputs": ["output"]}
    tasks = [create_producer("cut", group="a"), consumer]
    client.submit(write_job_file(directory / "cancelled.jsonl", tasks), job_id="cancelled")
    wait_until(lambda: client.get_report("cancelled").committed_count)
    client.cancel("cancelled")
    return stored_input + create_content("cut")


def read_outputs(client, job_id):
    return {each.id: each.read_bytes() for each in client.iterate_results(job_id)}


def count_uploaded_bytes(proxy):
    return sum(request.body_bytes for request in proxy.requests)


@pytest.mark.parametrize("source_has_bucket", [False, True])
def test_backup_is_complete_and_restores_with_and_without_a_bucket(
    start_cluster, s3_server, s3_bucket, tmp_path, monkeypatch, source_has_bucket
):
    url, view = f"s3://{s3_bucket}/back up", BucketView(s3_server, s3_server.create_bucket())
    source = start_cluster(**OPTIONS, bucket=view.url if source_has_bucket else None)
    with Client(source.directory) as client:
        expected = run_jobs(client, tmp_path)
        assert "backup 1 with 2 jobs" in run_forerun("backup", url, "--cluster", source.directory).stdout
        assert client.backup(url).copied_blob_count == 0
        client.backup(tmp_path / "local")
    digests = {digest for _, _, each in asyncio.run(load_saved_jobs(tmp_path / "local")) for digest in each}
    large_paths = [path for path in map(get_blob_path, digests) if (tmp_path / "local" / path).exists()]
    paths = ["indexes/1", "indexes/2", *large_paths]
    assert len(large_paths) == 5 and {f"back up/{path}" for path in paths} <= set(s3_server.list_keys(s3_bucket))
    source.stop()
    s3_server.client.delete_bucket(Bucket=view.name)

    monkeypatch.setattr("forerun.sink.backup_prefix.MAX_OPEN_BYTES", SIZE)
    for bucket in (None, f"s3://{s3_bucket}/target"):
        target = start_cluster(**OPTIONS, slots=5, bucket=bucket)
        with Client(target.directory) as client:
            assert client.restore(url).job_count == 2
            assert "2 needed no change" in run_forerun("restore", url, "--cluster", target.directory).stdout
            assert read_outputs(client, "done") == CONTENTS
            client.retry("cancelled")
            assert read_outputs(client, "cancelled") == {"both": expected}
        assert bool(list_large_store_files(target.directory)) == (bucket is None)
        target.stop()


def test_backup_repairs_damage_that_restore_refuses(
    start_cluster, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch
):
    url, key = f"s3://{s3_bucket}/backup", f"backup/{get_blob_path(sha256(CONTENTS['a']).digest())}"
    cluster = start_cluster(**OPTIONS)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with Client(cluster.directory) as client:
        run_jobs(client, tmp_path)
        with pytest.raises(InvalidInputError, match="holds no backup"):
            client.restore(url)
        for kind in ("throttle", "flip_upload", "drop_response"):
            s3_proxy.add_fault(kind, "PUT", count=2)
        s3_proxy.add_fault("drop_response", "PUT", "indexes", count=1)
        assert client.backup(url).number == 1
        with pytest.raises(InvalidInputError, match="neither empty nor a backup"):
            client.backup(f"s3://{s3_bucket}")
        s3_server.write_object(s3_bucket, key, CONTENTS["b"])
        assert client.backup(url).copied_blob_count == 1
        client.delete("done")
        s3_server.write_object(s3_bucket, key, CONTENTS["b"])
        with pytest.raises(InvalidInputError, match=f"{key} is missing or damaged"):
            client.restore(url, job_ids="done")
        s3_server.write_object(s3_bucket, key, CONTENTS["a"])
        stall = s3_proxy.add_fault("delay", "GET", key)
        with start_forerun("restore", url, "--job", "done", "--cluster", cluster.directory):  # It is killed.
            wait_until(lambda: stall.hit_count)
        stall.remove()
        s3_proxy.add_fault("flip_download", key="blobs", count=2)
        s3_proxy.add_fault("drop_response", "GET", key, count=2)
        client.restore(url, job_ids="done")
        assert read_outputs(client, "done") == CONTENTS


def test_objects_are_copied_inside_the_server_unless_one_was_replaced(
    start_cluster, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch
):
    view, ledger = BucketView(s3_server, s3_server.create_bucket()), tmp_path / "ledger"
    with monkeypatch.context() as patch:  # Only the client's requests pass through the proxy.
        patch.setenv("AWS_ENDPOINT_URL", s3_server.endpoint_url)
        cluster = start_cluster(**OPTIONS, bucket=view.url)
    with Client(cluster.directory) as client:
        run_jobs(client, tmp_path)
        s3_proxy.requests.clear()
        client.export_results("done", ledger=ledger, output_directory=f"s3://{s3_bucket}/out")
        client.backup(f"s3://{s3_bucket}/backup")
        assert count_uploaded_bytes(s3_proxy) < SIZE
        assert verify_ledger(ledger, f"s3://{s3_bucket}/out").file_count == 4
        assert verify_ledger(ledger, f"s3://{s3_bucket}/out").passed

        command = f"echo first > output; truncate -s {OBJECT_CHUNK_BYTES} output; echo last >> output"
        job_file = write_job_file(tmp_path / "huge.jsonl", [{"id": "a", "command": command, "outputs": ["output"]}])
        client.wait(client.submit(job_file, job_id="huge"), timeout_s=TIMEOUT_S)
        s3_proxy.requests.clear()
        faults = [
            s3_proxy.add_fault(kind, "COPY", r"output", count=1, skip=skip)
            for skip, kind in enumerate(["error_in_200", "down"])
        ]
        client.export_results("huge", ledger=tmp_path / "huge", output_directory=f"s3://{s3_bucket}/huge")
        assert count_uploaded_bytes(s3_proxy) < SIZE and all(fault.hit_count for fault in faults)
        with monkeypatch.context() as patch:  # The proxy would hold the object in memory.
            patch.setenv("AWS_ENDPOINT_URL", s3_server.endpoint_url)
            assert verify_ledger(tmp_path / "huge", f"s3://{s3_bucket}/huge").passed

        (key,) = (key for key, name in view.list_objects().items() if name.digest == sha256(CONTENTS["a"]).digest())
        s3_server.write_object(view.name, key, CONTENTS["b"])
        with pytest.raises(ClusterUnavailableError, match="no intact copy of 'a/output'"):
            client.export_results("done", output_directory=f"s3://{s3_bucket}/again")
        assert s3_server.list_keys(s3_bucket, "again/") == [f"again/{name}/output" for name in ("b", "c", "small")]
        s3_server.write_object(view.name, key, CONTENTS["a"])  # It no longer has the metadata, so it is read.
        client.export_results("done", output_directory=f"s3://{s3_bucket}/again")
        assert verify_ledger(ledger, f"s3://{s3_bucket}/again").passed
    cluster.stop()
    s3_server.client.delete_bucket(Bucket=view.name)
