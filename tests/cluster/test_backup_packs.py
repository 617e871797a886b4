"""Small blobs are backed up in packs, which can be damaged and repaired. Unchanged jobs cost almost no request."""

import asyncio
from hashlib import sha256

import pytest

from forerun import Client, ClusterUnavailableError, InvalidInputError
from forerun.sink.backup_archive import get_blob_path
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.backup_packs import JobPacks
from tests.harness.backups import unpack_blobs
from tests.harness.support import TIMEOUT_S, wait_until, write_job_file

RESULT_COUNT = 200
REQUEST_ATTEMPT_COUNT = 3  # Of one call of S3Client.


def list_tasks(prefix, count=RESULT_COUNT):
    return [{"id": f"{prefix}{index}", "publish": True, "synthetic": {"output_bytes": 5000}} for index in range(count)]


def run_job(client, directory, job_id):
    client.submit(write_job_file(directory / "job.jsonl", list_tasks(job_id)), job_id=job_id)
    assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
    return read_outputs(client, job_id)


def read_outputs(client, job_id):
    return {each.id: each.read_bytes() for each in client.iterate_results(job_id, follow=False)}


def restore_outputs(client, location, job_id, **keywords):
    client.cancel(job_id)
    client.delete(job_id)
    client.restore(location, job_ids=job_id, **keywords)
    return read_outputs(client, job_id)


@pytest.fixture
def own_client(start_cluster, monkeypatch):
    monkeypatch.setattr("forerun.sink.backup_packs.PACK_BYTES", 300_000)
    monkeypatch.setattr("forerun.sink.backup_job.MAX_MEMORY_BYTES", 400_000)
    with Client(start_cluster(workers=2, schedulers=1).directory) as client:
        yield client


def test_requests_grow_with_the_new_bytes_and_not_with_the_blobs(
    own_client, s3_proxy, s3_bucket, tmp_path, monkeypatch
):
    def is_job_skipped():
        s3_proxy.requests.clear()
        assert client.backup(url).copied_blob_count == 0
        return not any("packs/" in each.key for each in s3_proxy.requests)

    url, client, reports = f"s3://{s3_bucket}/backup", own_client, []
    expected = run_job(client, tmp_path, "first")
    monkeypatch.setattr("forerun.sink.backup.PROGRESS_INTERVAL_S", 0.001)
    summary = client.backup(url, on_progress=reports.append)
    assert summary.copied_blob_count > RESULT_COUNT > 2 * len(s3_proxy.requests)
    assert (reports[-1].saved_job_count, reports[-1].job_count, reports[-1].copied_bytes) == (
        1,
        1,
        summary.copied_bytes,
    )

    monkeypatch.setattr("forerun.sink.backup_checks.MIN_REREAD_BYTES", 0)
    wait_until(is_job_skipped)  # The stores add to a job's history shortly after its end.
    s3_proxy.requests.clear()
    assert restore_outputs(client, url, "first") == expected
    assert len(s3_proxy.requests) < RESULT_COUNT / 2


def test_damaged_packs_are_repaired_and_lose_no_other_blob(own_client, tmp_path):
    client, root = own_client, tmp_path / "backup"
    expected = run_job(client, tmp_path, "job")
    client.backup(root)

    def damage_content(content):
        paths = [path for path in root.glob("packs/*/*") if content in path.read_bytes()]
        for path in paths:
            path.write_bytes(path.read_bytes().replace(content, bytes(len(content))))
        return paths

    for path in root.glob("packs/*/*.table"):  # Each pack has another copy.
        path.write_bytes(b"damaged")
    assert restore_outputs(client, root, "job") == expected
    (pack,) = damage_content(expected["job7"])
    assert client.backup(root).copied_blob_count == 1
    assert b"damaged" not in [path.read_bytes() for path in root.glob("packs/*/*.table")]
    assert client.backup(root).copied_blob_count == 0
    pack.unlink()
    assert 1 < client.backup(root).copied_blob_count < RESULT_COUNT
    (root / "indexes/1").with_name("9").write_bytes(b"")  # As after a kill, no index names the packs.
    damage_content(expected["job8"])
    assert client.backup(root).copied_blob_count == 1
    assert restore_outputs(client, root, "job", number=1) == expected

    damage_content(expected["job9"])
    with pytest.raises(InvalidInputError, match=rf"blob {sha256(expected['job9']).hexdigest()} in .*/packs/.* damaged"):
        restore_outputs(client, root, "job")


def test_restore_waits_only_for_unserved_packs_that_it_needs(
    own_client, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch
):
    def count_reads(keys):
        return [sum(each.method == "GET" and each.key == key for each in s3_proxy.requests) for key in keys]

    client, url = own_client, f"s3://{s3_bucket}"
    expected = run_job(client, tmp_path, "job")
    client.backup(url)
    keys = s3_server.list_keys(s3_bucket, "packs/")
    for key in keys:
        s3_proxy.add_fault("throttle", "GET", key + "$", count=REQUEST_ATTEMPT_COUNT + 1)
    assert restore_outputs(client, url, "job") == expected

    s3_proxy.remove_faults()
    for key in keys:
        s3_proxy.add_fault("throttle", "GET", key)
    with monkeypatch.context() as patch:
        patch.setattr("forerun.sink.backup_prefix.UNREADABLE_TIMEOUT_S", 0.01)
        patch.setattr("forerun.sink.backup_packs.PACK_BYTES", 15 << 20)  # The new pack has another name.
        assert client.backup(url).copied_blob_count > RESULT_COUNT
    s3_proxy.requests.clear()
    monkeypatch.setattr("forerun.s3.prefix.OUTAGE_TIMEOUT_S", 1)
    assert restore_outputs(client, url, "job") == expected
    assert max(count_reads(keys)) <= REQUEST_ATTEMPT_COUNT


def test_backup_without_packs_is_repaired_extended_and_restored(own_client, tmp_path):
    def append_tasks(prefix, total_count):
        client.submit(write_job_file(tmp_path / "job.jsonl", list_tasks(prefix, 20)), append="job")
        wait_until(lambda: client.get_report("job").committed_count == total_count)

    client, root = own_client, tmp_path / "backup"
    client.submit(write_job_file(tmp_path / "job.jsonl", []), job_id="job", open=True)
    append_tasks("a", 20)
    client.backup(root)
    asyncio.run(unpack_blobs(root))
    earlier = read_outputs(client, "job")
    (root / get_blob_path(sha256(earlier["a0"]).digest())).write_bytes(b"damaged")
    append_tasks("b", 40)
    client.backup(root)
    expected, packs = read_outputs(client, "job"), b"".join(path.read_bytes() for path in root.glob("packs/*/*"))
    assert {key for key, content in expected.items() if content in packs} == {"a0", *(expected.keys() - earlier.keys())}
    assert restore_outputs(client, root, "job") == expected
    assert restore_outputs(client, root, "job", number=1) == earlier


def test_blobs_of_a_failed_write_are_written_by_the_flush(tmp_path, monkeypatch):
    async def write_blobs():
        async def fail_write(path, data):
            raise ClusterUnavailableError("a concurrent read has failed")

        async with (archive := BackupDirectory(tmp_path)).open_for_writing():
            packs = JobPacks(archive, ("job", 1.0))
            await packs.add_blobs({digests[0]: b"first"})
            with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError):
                patch.setattr("forerun.sink.backup_packs.PACK_BYTES", 1)
                patch.setattr(archive, "write_file", fail_write)
                await packs.add_blobs({digests[1]: b"second"})
            await packs.flush_blobs()
        await (packs := JobPacks(archive, ("job", 1.0))).load_tables()
        return await packs.select_damaged(digests)

    digests = [sha256(each).digest() for each in (b"first", b"second")]
    assert not asyncio.run(write_blobs())
