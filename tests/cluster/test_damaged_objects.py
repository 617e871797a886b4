"""An object of the cluster's bucket is shared, or counts as restored, only once it has been hashed."""

from concurrent.futures import ThreadPoolExecutor
from copy import copy
from hashlib import sha256

import pytest

from forerun import Client, InvalidInputError
from forerun.sink.objects.names import OBJECT_CHUNK_BYTES
from forerun.sink.objects.reader import ObjectReader
from tests.harness.objects import BucketView, create_content, create_producer, list_large_store_files
from tests.harness.support import TIMEOUT_S, wait_until, write_job_file


@pytest.fixture
def view(s3_server, s3_bucket):
    return BucketView(s3_server, s3_bucket)


@pytest.fixture
def cluster(start_cluster, s3_proxy, view):
    return start_cluster(workers=2, schedulers=1, bucket=view.url)


def find_keys(view, label):
    return [key for key, name in view.list_objects().items() if name.digest == sha256(create_content(label)).digest()]


def run_job(client, directory, job_id, tasks, **keywords):
    client.submit(write_job_file(directory / f"{job_id}.jsonl", tasks), job_id=job_id, **keywords)
    assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"


def read_outputs(client, job_id):
    return {each.id: each.read_bytes() for each in client.iterate_results(job_id)}


def damage_objects(view):
    view.server.client.delete_object(Bucket=view.name, Key=find_keys(view, "lost")[0])
    view.server.write_object(view.name, find_keys(view, "altered")[0], create_content("Altered"))


def test_restore_repairs_objects_in_place_and_reuse_needs_intact_ones(cluster, view, s3_proxy, tmp_path, monkeypatch):
    labels = "lost", "altered", "unreadable", "intact"
    tasks = list(map(create_producer, labels))
    with Client(cluster.directory) as client:
        run_job(client, tmp_path, "monday", tasks)
        client.backup(tmp_path / "backup")
        keys = set(view.list_objects())
        damage_objects(view)
        for label in "lost", "altered":
            with pytest.raises(InvalidInputError, match="its files are lost"):
                run_job(client, tmp_path, "refused", [create_producer(label)], reuse="monday")

        def hash_object(reader, name):
            if any(each.method == "PUT" and each.key == unreadable_key for each in s3_proxy.requests):
                fault.remove()  # As on a server that has lost a disk.
            reader = copy(reader)  # Objects are hashed concurrently.
            reader._outage_timeout_s = 0 if name in unreadable_key and not fault.removed.is_set() else TIMEOUT_S
            return original_hash_object(reader, name)

        (unreadable_key,), original_hash_object = find_keys(view, "unreadable"), ObjectReader.hash_object
        fault = s3_proxy.add_fault("throttle", "GET", unreadable_key)
        monkeypatch.setattr(ObjectReader, "hash_object", hash_object)
        s3_proxy.requests.clear()
        s3_proxy.add_fault("flip_upload", count=1)
        s3_proxy.add_fault("late_upload", count=1)
        assert client.restore(tmp_path / "backup", job_ids="monday").unchanged_count == 0
        assert s3_proxy.deliver_late_uploads() == [400]
        assert {each.key for each in s3_proxy.requests if each.method == "PUT"} == keys - {*find_keys(view, "intact")}
        assert set(view.list_objects()) == keys and not list_large_store_files(cluster.directory)
        assert client.restore(tmp_path / "backup", job_ids="monday").unchanged_count == 1

        run_job(client, tmp_path, "tuesday", tasks, reuse="monday")
        client.delete("monday")
        assert read_outputs(client, "tuesday") == {label: create_content(label) for label in labels}


def test_intact_file_is_uploaded_if_an_equal_object_is_damaged(cluster, view, tmp_path):
    labels = "lost", "altered"
    for label in labels:
        (tmp_path / label).write_bytes(create_content(label))
    task = {"id": "sum", "files": {label: label for label in labels}, "outputs": ["output"]}
    task["command"] = "cat lost altered | sha256sum > output"
    with Client(cluster.directory) as client:
        run_job(client, tmp_path, "monday", [task])
        damage_objects(view)
        client.submit(write_job_file(tmp_path / "tuesday.jsonl", [task]), job_id="tuesday", open=True)
        assert [len(find_keys(view, label)) for label in labels] == [1, 2]

        # A result that equals a damaged object of its own job is uploaded too.
        wait_until(lambda: client.get_report("tuesday").committed_count)
        for key in find_keys(view, "altered"):
            view.server.write_object(view.name, key, create_content("Altered"))
        client.submit(write_job_file(tmp_path / "append.jsonl", [create_producer("altered")]), append="tuesday")
        client.close_job("tuesday")
        assert read_outputs(client, "tuesday")["altered"] == create_content("altered")


def test_status_warns_of_a_lost_result_of_an_open_job(cluster, view, tmp_path):
    with Client(cluster.directory) as client:
        client.submit(write_job_file(tmp_path / "job.jsonl", [create_producer("lost")]), job_id="job", open=True)
        wait_until(lambda: client.get_report("job").committed_count)
        view.server.client.delete_object(Bucket=view.name, Key=find_keys(view, "lost")[0])
        wait_until(lambda: any("has lost 1 of the objects" in each.text for each in client.get_status().notices))


def test_append_keeps_its_upload_when_another_job_is_deleted(cluster, view, s3_proxy, tmp_path):
    (tmp_path / "reads").write_bytes(create_content("reads"))
    path = write_job_file(tmp_path / "append.jsonl", [{"id": "s1", "files": {"reads": "reads"}, "command": "true"}])
    with Client(cluster.directory) as client, ThreadPoolExecutor(1) as executor:
        run_job(client, tmp_path, "other", [{"id": "a", "synthetic": {}}])
        client.submit(write_job_file(tmp_path / "first.jsonl", []), job_id="job", open=True)
        delay = s3_proxy.add_fault("delay", "PUT", "/file-")
        append = executor.submit(client.submit, path, append="job")
        wait_until(lambda: delay.hit_count)
        client.delete("other")
        delay.remove()
        append.result()
    assert sum(each.method == "PUT" and "/file-" in each.key for each in s3_proxy.requests) == 1


def test_restored_cuts_and_superseded_lists_are_deleted(cluster, view, tmp_path):
    (tmp_path / "reads").write_bytes(create_content("reads"))
    cohort = {"id": "cohort", "inputs": ["cut"], "files": {"reads": "reads"}, "command": "true"}
    with Client(cluster.directory) as client:
        client.submit(
            write_job_file(tmp_path / "job.jsonl", [create_producer("cut", keep=True)]), job_id="job", open=True
        )
        wait_until(lambda: client.get_report("job").committed_count)
        client.backup(tmp_path / "backup")
        client.cancel("job")
        client.delete("job")
        client.restore(tmp_path / "backup")
        first_list_digest = client._get_job("job").objects.list_digest
        client.submit(write_job_file(tmp_path / "append.jsonl", [cohort]), append="job")
        client.close_job("job")
        assert client.wait("job", timeout_s=TIMEOUT_S).state == "succeeded"
        wait_until(lambda: not find_keys(view, "cut"))
        assert find_keys(view, "reads")

        client.delete("job", files_only=True)
        wait_until(lambda: client._loop.run(client._sink.blobs.find_missing_digests([first_list_digest])))


def append_reader(client, directory, task_id, label):
    (directory / label).write_bytes(create_content(label))
    task = {"id": task_id, "files": {"reads": label}, "command": "true"}
    client.submit(write_job_file(directory / "append.jsonl", [task]), append="job")


def test_append_replaces_a_damaged_object_of_its_own_job(cluster, view, tmp_path):
    with Client(cluster.directory) as client:
        client.submit(write_job_file(tmp_path / "first.jsonl", []), job_id="job", open=True)
        append_reader(client, tmp_path, "s1", "reference")
        view.server.write_object(view.name, find_keys(view, "reference")[0], create_content("Reference"))
        append_reader(client, tmp_path, "s2", "reference")
        assert create_content("reference") in [
            view.server.read_object(view.name, key) for key in find_keys(view, "reference")
        ]


def test_list_of_objects_that_an_append_writes_does_not_grow(cluster, tmp_path):
    with Client(cluster.directory) as client:
        client.submit(write_job_file(tmp_path / "first.jsonl", []), job_id="job", open=True)
        sizes = []
        for label in "abcd":
            append_reader(client, tmp_path, label, label)
            sizes.append(len(client._loop.run(client._sink.read_blob(client._get_job("job").objects.list_digest))))
        assert sizes[-1] < 2 * sizes[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all chunks of an upload are signed once")
def test_upload_continues_when_its_signatures_expire(cluster, s3_proxy, tmp_path):
    with open(tmp_path / "reads", "wb") as file:
        file.truncate(OBJECT_CHUNK_BYTES + 1)
    s3_proxy.add_fault("expired", "PUT", r"\.1$", count=1)
    with Client(cluster.directory) as client:
        task = {"id": "s1", "files": {"reads": "reads"}, "command": "true", "cpus": 1000}
        client.submit(write_job_file(tmp_path / "job.jsonl", [task]))
    assert len({each.key for each in s3_proxy.requests if each.method == "PUT" and each.key.endswith(".1")}) == 1
