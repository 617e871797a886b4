"""Exports to a bucket, and their verification."""

import gzip
import json
import signal
from hashlib import sha256

import pytest

from forerun import Client, ClusterUnavailableError, InvalidInputError, Job, verify_ledger
from forerun.s3.prefix import PART_BYTES
from tests.harness.gate import build_gate_wait
from tests.harness.support import (
    TIMEOUT_S,
    read_ledger,
    run_forerun,
    start_forerun,
    wait_until,
    write_gated_job,
    write_job_file,
)

LARGE_PATH = "s1/align/a.bam"
FILE_COUNT = 5


@pytest.fixture(scope="module")
def job_id(shared_cluster):
    job = Job()
    command = (
        f"seq 9999999 > all; head -c {2 * PART_BYTES + 5} all > a.bam; seq 5000 > a.bai; mkdir -p d/empty; : > d/0"
    )
    job.create_group("s1").add_command("align", command, outputs=["a.bam", "a.bai", "d"])
    job.create_group("s2").add_command("odd", "mkdir d; echo 1 > 'd/a b+%41?é#'; seq 400000 > d/n", outputs="d")
    with Client(shared_cluster.directory) as client:
        report = client.wait(client.submit(job), timeout_s=TIMEOUT_S)
    assert report.state == "succeeded"
    return report.job_id


@pytest.fixture
def url(s3_bucket):
    return f"s3://{s3_bucket}/night 1"


@pytest.fixture
def export_and_verify(client, job_id, url, tmp_path):
    def export_job():
        client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=url)
        verification = verify_ledger(tmp_path / "ledger", url)
        assert (verification.differences, verification.file_count) == ([], FILE_COUNT)

    return export_job


def list_written_keys(proxy):
    """SeaweedFS keeps no metadata for the marker of an empty directory, so that is always written."""
    keys = {request.key for request in proxy.requests if request.method in ("PUT", "COPY", "POST")}
    return {key for key in keys if not key.endswith("/")}


def test_bucket_receives_what_a_directory_does(shared_cluster, job_id, url, s3_server, s3_bucket, tmp_path):
    export = "results", job_id, "--cluster", shared_cluster.directory
    run_forerun(*export, "--output-dir", tmp_path / "out", "--ledger", tmp_path / "ledger")
    run_forerun(*export, "--output-dir", url, "--ledger", f"{url}/ledger.gz")
    objects = {key: s3_server.read_object(s3_bucket, key) for key in s3_server.list_keys(s3_bucket) if key[-1] != "/"}
    assert gzip.decompress(objects.pop("night 1/ledger.gz")) == (tmp_path / "ledger").read_bytes()
    paths = [path for path in (tmp_path / "out").rglob("*") if path.is_file()]
    assert objects == {f"night 1/{path.relative_to(tmp_path / 'out')}": path.read_bytes() for path in paths}
    s3_server.write_object(s3_bucket, "night 10/other", b"")
    verification = run_forerun("verify", "--ledger", f"{url}/ledger.gz", "--output-dir", f"{url}/")
    assert f"verified 2 commit records and {FILE_COUNT} files" in verification.stdout


def test_verify_finds_damage_and_a_repeated_export_repairs_only_that(
    s3_proxy, export_and_verify, s3_server, s3_bucket, url, tmp_path
):
    export_and_verify()
    s3_server.write_object(s3_bucket, "night 1/s2/odd/d/a b+%41?é#", b"2\n")
    s3_server.write_object(s3_bucket, "night 1/extra", b"")
    s3_server.client.delete_object(Bucket=s3_bucket, Key="night 1/s1/align/a.bai")
    differences = verify_ledger(tmp_path / "ledger", url).difference_counts
    assert differences == {"altered file": 1, "extra file": 1, "missing file": 1}
    s3_server.client.delete_object(Bucket=s3_bucket, Key="night 1/extra")
    s3_proxy.requests.clear()
    export_and_verify()
    assert list_written_keys(s3_proxy) == {"night 1/s2/odd/d/a b+%41?é#", "night 1/s1/align/a.bai"}


@pytest.mark.parametrize(
    "kind", ["down", "throttle", "drop_request", "drop_response", "flip_upload", "flip_download", "late_upload"]
)
def test_export_and_verify_outlast_a_fault(s3_proxy, export_and_verify, url, tmp_path, kind):
    methods = {"flip_upload": ["PUT"], "late_upload": ["PUT"], "flip_download": ["GET"]}.get(kind, ["PUT", "GET"])
    faults = [s3_proxy.add_fault(kind, each, key, count=1) for each in methods for key in (r"\.bam", r"\.bai", "/n$")]
    if kind == "drop_response":  # The upload is completed, but the client does not learn it.
        faults.append(s3_proxy.add_fault(kind, "POST", r"\.bam", count=1, skip=1))
    if kind == "late_upload":
        s3_proxy.add_fault("flip_upload", key=r"\.bai", count=1)
    export_and_verify()
    assert all(fault.hit_count for fault in faults)
    s3_proxy.deliver_late_uploads()
    assert verify_ledger(tmp_path / "ledger", url).passed


def test_damaged_uploads_never_appear(client, job_id, url, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.s3.prefix.OUTAGE_TIMEOUT_S", 0)
    s3_proxy.add_fault("flip_upload", key=r"\.bam")
    with pytest.raises(ClusterUnavailableError, match=LARGE_PATH):
        client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=url)
    assert f"night 1/{LARGE_PATH}" not in s3_server.list_keys(s3_bucket)
    assert not (tmp_path / "ledger").exists()


def test_killed_export_leaves_no_partial_object_and_the_next_aborts_its_upload(
    shared_cluster, job_id, url, s3_proxy, s3_server, s3_bucket, export_and_verify, tmp_path, monkeypatch
):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    fault = s3_proxy.add_fault("delay", "PUT", r"\.bam", skip=1)
    with start_forerun("results", job_id, "--cluster", shared_cluster.directory, "--output-dir", url) as process:
        wait_until(lambda: fault.hit_count)
        process.send_signal(signal.SIGKILL)
    fault.remove()
    assert f"night 1/{LARGE_PATH}" not in s3_server.list_keys(s3_bucket)
    assert s3_server.client.list_multipart_uploads(Bucket=s3_bucket).get("Uploads")
    export_and_verify()
    assert not s3_server.client.list_multipart_uploads(Bucket=s3_bucket).get("Uploads")


def test_follower_appends_a_line_only_after_its_objects(
    client, shared_cluster, url, s3_proxy, s3_server, s3_bucket, tmp_path
):
    job_id, ledger = client.submit(write_gated_job(tmp_path)), tmp_path / "ledger"
    fault = s3_proxy.add_fault("delay", "PUT")
    follow = "results", job_id, "--cluster", shared_cluster.directory, "--follow", "--output-dir", url
    assert "cannot append to the object" in run_forerun(*follow, "--ledger", f"{url}/l", expected_status=2).stderr
    with start_forerun(*follow, "--ledger", ledger) as process:
        wait_until(lambda: fault.hit_count)
        assert not ledger.read_bytes()
        fault.remove()
        wait_until(ledger.read_bytes)
        assert s3_server.list_keys(s3_bucket) == ["night 1/first/output"]
        assert (
            sha256(s3_server.read_object(s3_bucket, "night 1/first/output")).hexdigest()
            == read_ledger(ledger)[0]["digest"]
        )
        (tmp_path / "gate").touch()
        assert process.wait(TIMEOUT_S) == 0
    assert verify_ledger(ledger, url).passed


def test_group_crate_and_single_result(client, job_id, url, s3_server, s3_bucket):
    for _ in range(2):
        client.export_group(job_id, "s2", ro_crate=f"{url}/crate", ledger=f"{url}/s2.jsonl", resume=True)
    assert verify_ledger(f"{url}/crate/ledger.jsonl", f"{url}/crate/results").file_count == 2
    assert verify_ledger(f"{url}/s2.jsonl", f"{url}/crate/results").passed
    graph = json.loads(s3_server.read_object(s3_bucket, "night 1/crate/ro-crate-metadata.json"))["@graph"]
    assert "scripts/000.sh" in [entity["@id"] for entity in graph]
    with pytest.raises(InvalidInputError, match="neither empty nor the crate"):
        client.export_group(job_id, "s1", ro_crate=f"{url}/crate")
    with pytest.raises(InvalidInputError, match="cannot resume"):
        client.export_group(job_id, "s1", ledger=f"{url}/s2.jsonl", resume=True)
    (result,) = (each for each in client.iterate_results(job_id) if each.group == "s2")
    assert client.export_result(result, f"{url}/one") == f"{url}/one/s2/odd/"
    assert len(s3_server.list_keys(s3_bucket, "night 1/one/")) == 2


def test_run_exports_to_a_bucket(url, tmp_path):
    (tmp_path / "job.jsonl").write_text('{"job": {}}\n{"id": "a", "synthetic": {"output_bytes": 9000}}\n')
    run = "run", tmp_path / "job.jsonl", "--workers", 2
    assert "NoSuchBucket" in run_forerun(*run, "--output-dir", "s3://absent/x", expected_status=2).stderr
    run_forerun(*run, "--output-dir", url, "--ledger", f"{url}/ledger")
    assert verify_ledger(f"{url}/ledger", url).file_count == 1


def test_wrong_bucket_endpoint_or_key_fails_at_once_and_names_itself(
    shared_cluster, job_id, url, s3_proxy, s3_server, monkeypatch
):
    export = "results", job_id, "--cluster", shared_cluster.directory, "--output-dir"
    assert "s3://absent/x/ at" in run_forerun(*export, "s3://absent/x", expected_status=2).stderr
    assert f"{url}/no does not exist" in run_forerun("verify", "--ledger", f"{url}/no", expected_status=2).stderr
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    stderr = run_forerun(*export, url, expected_status=2).stderr
    assert "SignatureDoesNotMatch" in stderr and s3_server.access_key not in stderr
    s3_proxy.add_fault("down")
    assert s3_proxy.endpoint_url in run_forerun(*export, url, expected_status=3).stderr


def test_follower_without_a_ledger_writes_only_released_samples(
    client, shared_cluster, url, s3_server, s3_bucket, tmp_path
):
    def create_task(task_id, inputs=(), **fields):
        return {"id": task_id, "group": task_id[0], "inputs": list(inputs), "publish": True, **fields}

    gated = f"{build_gate_wait(tmp_path / 'gate')}; echo 1 > n"
    tasks = [create_task(task_id, synthetic={}) for task_id in ("a1", "b1")]
    tasks += [create_task("a2", ["a1"], command=gated, outputs=["n"], network=True)]
    tasks += [create_task("b2", ["b1"], command="exit 65"), create_task("c1", ["a1", "b1"], synthetic={})]
    job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))
    follow = "results", job_id, "--cluster", shared_cluster.directory, "--follow", "--output-dir", url
    with start_forerun(*follow, "--print-groups") as process:
        assert json.loads(process.stdout.readline())["group"] == "c"  # Therefore a1 and b1 are committed.
        assert s3_server.list_keys(s3_bucket) == ["night 1/c1/output"]
        (tmp_path / "gate").touch()
        assert process.wait(TIMEOUT_S) == 1
    assert s3_server.list_keys(s3_bucket) == ["night 1/a1/output", "night 1/a2/n", "night 1/c1/output"]
