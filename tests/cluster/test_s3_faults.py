"""Late writes and damaged reads of the objects whose digest no ledger or index has."""

import os

import pytest

from forerun import Client, ForerunError, verify_ledger
from forerun.wdl import run_wdl
from tests.harness.support import TIMEOUT_S, write_job_file


def run_job(client, directory, task_count):
    tasks = [{"id": f"task-{index}", "synthetic": {}} for index in range(task_count)]
    return client.wait(client.submit(write_job_file(directory / "job.jsonl", tasks)), timeout_s=TIMEOUT_S).job_id


@pytest.mark.parametrize(("method", "skip"), [("PUT", 0), ("POST", 1)], ids=["content", "completion"])
def test_late_write_of_an_earlier_ledger_replaces_no_later_one(
    client, s3_proxy, s3_server, s3_bucket, tmp_path, method, skip
):
    url = f"s3://{s3_bucket}/night/ledger.jsonl"
    s3_proxy.add_fault("late_upload", method, "ledger", count=1, skip=skip)
    for task_count in 1, 2:
        client.export_results(run_job(client, tmp_path, task_count), ledger=url)

    assert len(s3_proxy.deliver_late_uploads()) == 1

    assert s3_server.read_object(s3_bucket, "night/ledger.jsonl").count(b"\n") == 2
    assert not s3_server.client.list_multipart_uploads(Bucket=s3_bucket).get("Uploads")


def test_empty_ledger_is_written(client, s3_server, s3_bucket, tmp_path):
    job_id = client.submit(write_job_file(tmp_path / "job.jsonl", [{"id": "task", "synthetic": {"sleep_ms": 60_000}}]))
    client.cancel(job_id)
    client.export_results(job_id, ledger=f"s3://{s3_bucket}/ledger.jsonl")
    assert s3_server.read_object(s3_bucket, "ledger.jsonl") == b""


def test_damaged_read_of_a_ledger_is_no_difference(client, s3_proxy, s3_bucket, tmp_path):
    client.export_results(run_job(client, tmp_path, 3), ledger=(url := f"s3://{s3_bucket}/ledger.jsonl"))
    faults = [s3_proxy.add_fault("flip_download", count=1), s3_proxy.add_fault("drop_response", "GET", "ledger", 1, 1)]
    for _ in range(2):
        assert verify_ledger(url).passed
    assert all(fault.hit_count for fault in faults)


def test_damaged_read_of_an_index_restores_no_older_backup(start_cluster, s3_proxy, s3_bucket, tmp_path):
    url = f"s3://{s3_bucket}/backup"
    with Client(start_cluster(workers=2, schedulers=1).directory) as client:
        job_id = run_job(client, tmp_path, 1)
        assert [client.backup(url).number for _ in range(2)] == [1, 2]
        client.delete(job_id)
        fault = s3_proxy.add_fault("flip_download", key="indexes/2", count=1)
        assert client.restore(url, job_ids=job_id).numbers == [2]
        assert fault.hit_count


@pytest.fixture
def read_in_workflow(client, s3_proxy, s3_server, s3_bucket, tmp_path):
    s3_server.write_object(s3_bucket, "sample", b"NA12878")
    (path := tmp_path / "w.wdl").write_text("""version 1.1
        task label { input { String sample } command <<< echo ~{sample} >>>
          output { String s = read_string(stdout()) } }
        workflow w { input { File name } call label { input: sample = read_string(name) }
          output { String s = label.s } }""")
    return lambda: run_wdl(path, {"w.name": f"s3://{s3_bucket}/sample"}, tmp_path, client=client).outputs["w.s"]


@pytest.mark.parametrize("kind", ["flip_download", "throttle", "drop_response"])
def test_one_faulty_read_changes_no_value_of_a_workflow(read_in_workflow, s3_proxy, kind):
    fault = s3_proxy.add_fault(kind, "GET", "sample", count=1)
    assert (read_in_workflow(), fault.hit_count) == ("NA12878", 1)


def test_workflow_fails_if_no_two_reads_agree(read_in_workflow, s3_proxy, monkeypatch):
    monkeypatch.setattr("tests.harness.s3_proxy._flip_bit", lambda data: os.urandom(len(data)))
    s3_proxy.add_fault("flip_download")
    with pytest.raises(ForerunError, match=r"4 reads of 's3://.*/sample' have each returned other bytes"):
        read_in_workflow()
