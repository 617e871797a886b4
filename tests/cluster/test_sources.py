"""In-place files and S3 objects, which only workers read."""

import asyncio
import json
import os
import re
from collections import Counter
from contextlib import closing
from hashlib import sha256

import pytest

from forerun import Client, ClusterUnavailableError, File, ForerunError, InvalidInputError, Job, read_sample_sheet
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.config import get_config_path, load_cluster_config
from forerun.messages.sources import SignSources
from forerun.net.tls import Role
from forerun.s3.locations import PresignedRequest
from forerun.sink.pool import StorePool
from forerun.wdl import run_wdl
from forerun.worker.cache.eviction import MAX_SPARE_BYTES
from tests.harness.gate import build_gate_wait
from tests.harness.s3_proxy import S3Proxy
from tests.harness.support import TIMEOUT_S, find_paths, run_forerun, wait_until
from tests.unit.job.support import decode_tasks

WORKER_COUNT = 5


@pytest.fixture(scope="module")
def proxy(s3_server):
    with S3Proxy(s3_server) as proxy, pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        for name, value in proxy.environment.items():
            patch.setenv(name, value)
        yield proxy


@pytest.fixture(scope="module")
def cluster(proxy, tmp_path_factory):
    options = ClusterOptions(workers=WORKER_COUNT, slots=2, schedulers=2)
    with run_local_cluster(tmp_path_factory.mktemp("sources"), options) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, proxy):
    with Client(cluster.directory) as client:
        yield client
        proxy.remove_faults()
        for report in client.get_status(ended_job_limit=0).jobs:
            client.cancel(report.job_id)


class Directory:
    def __init__(self, path):
        self.path = path

    def write_file(self, name, data):
        (path := self.path / name).parent.mkdir(parents=True, exist_ok=True)
        previous_ns = path.stat().st_mtime_ns if path.exists() else 10**18
        path.write_bytes(data)
        os.utime(path, ns=(0, previous_ns + 1))
        return self.locate_file(name)

    def edit_file_unnoticeably(self, name, data):
        status = (path := self.path / name).stat()
        path.write_bytes(data)
        os.utime(path, ns=(0, status.st_mtime_ns))

    def create_directory(self, name):
        (self.path / name).mkdir(parents=True)

    def delete_file(self, name):
        (self.path / name).unlink()

    def locate_file(self, name):
        return File(f"{self.path}/{name}", in_place=True)


class Bucket:
    def __init__(self, server, proxy):
        self.server, self.proxy, self.name = server, proxy, server.create_bucket()

    def write_file(self, name, data):
        self.server.write_object(self.name, name, data)
        return self.locate_file(name)

    def create_directory(self, name):
        self.write_file(f"{name}/", b"")

    def delete_file(self, name):
        self.server.client.delete_object(Bucket=self.name, Key=name)

    def locate_file(self, name):
        return File(f"s3://{self.name}/{name}")

    def count_reads(self):
        requests = (each for each in self.proxy.requests if each.bucket == self.name)
        return Counter(each.key for each in requests if each.method == "GET" and each.key)


@pytest.fixture
def directory(tmp_path):
    return Directory(tmp_path / "data")


@pytest.fixture
def bucket(s3_server, proxy):
    return Bucket(s3_server, proxy)


@pytest.fixture(params=["directory", "bucket"])
def storage(request):
    return request.getfixturevalue(request.param)


def create_job(files_by_task, script="cat data > out", **fields):
    job = Job()
    for task_id, file in files_by_task.items():
        job.add_command(task_id, script, files={"data": file}, outputs="out", group=task_id, publish=True, **fields)
    return job


def wait_for_results(client, job_id):
    report = client.wait(job_id, timeout_s=TIMEOUT_S)
    assert report.state == "succeeded", report.failures
    return {result.id: result for result in client.iterate_results(job_id) if result.files}


def run_job(client, job, **options):
    return wait_for_results(client, client.submit(job, **options))


def wait_for_failure(client, job_id):
    (failure,) = client.wait(job_id, timeout_s=TIMEOUT_S).failures
    return failure


def get_digest(result):
    return result.record.external_files["data"].digest


def create_gated_job(file, flag):
    job = Job()
    gate = job.add_command("gate", build_gate_wait(flag), network=True)
    job.add_command("late", "cat data > out", files={"data": file}, inputs=[gate], outputs="out")
    return job


def test_ledger_explain_debug_and_crate_have_the_digest(client, storage, tmp_path):
    contents = {"empty": b"", "odd": b"ACGT", "large": os.urandom(3_000_000)}
    names = {"empty": "empty", "odd": "a b+%20?#&=é'\".fq", "large": "run/large"}
    files = {task_id: storage.write_file(names[task_id], data) for task_id, data in contents.items()}
    results = wait_for_results(client, job_id := client.submit(create_job(files)))
    for task_id, data in contents.items():
        assert results[task_id].read_bytes() == data
        assert get_digest(results[task_id]) == sha256(data).hexdigest()
    source = client.explain_task(job_id, "odd").external_files["data"]
    assert (source.path, source.digest) == (files["odd"].path, sha256(b"ACGT").hexdigest())
    assert client.debug_task(job_id, "odd", "cat data").stdout == "ACGT"
    client.export_group(job_id, "odd", ro_crate=tmp_path / "crate")
    graph = json.loads((tmp_path / "crate/ro-crate-metadata.json").read_bytes())["@graph"]
    assert [each["sha256"] for each in graph if each.get("name") == source.path] == [source.digest]
    client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=tmp_path / "out")
    assert run_forerun("verify", "--ledger", tmp_path / "ledger", "--output-dir", tmp_path / "out").returncode == 0


@pytest.mark.parametrize("file_count", [3, 150])
@pytest.mark.parametrize("task_count", [1, 12])
def test_directory_gives_the_files_and_the_digest_of_a_stored_one(client, storage, tmp_path, file_count, task_count):
    stored = Directory(tmp_path / "stored")
    for each in storage, stored:
        for index in range(file_count):
            each.write_file(f"d/{'sub dir/' * (index % 2)}{index}", f"{tmp_path} {index // 3}".encode() * (index % 5))
        each.create_directory("d/empty")
    storage.write_file("d2", b"not below the prefix")
    files = {f"t{index}": storage.locate_file("d/") for index in range(task_count)} | {"stored": stored.path / "d"}
    results = run_job(
        client, create_job(files, "(find data | sort; find data -type f | sort | xargs -d '\\n' cat) > out")
    )
    assert len({(result.read_bytes(), get_digest(result)) for result in results.values()}) == 1
    assert b"data/empty\n" in results["t0"].read_bytes()


def test_submission_reads_nothing_and_each_execution_reads_once(client, bucket, tmp_path):
    job_id = client.submit(create_gated_job(bucket.write_file("reads", b"ACGT"), tmp_path / "flag"))
    assert client.explain_task(job_id, "late").external_files["data"].digest == ""
    assert not bucket.count_reads()
    (tmp_path / "flag").touch()
    wait_for_results(client, job_id)
    assert bucket.count_reads() == {"reads": 2}


def test_cache_does_not_keep_the_reads_of_a_finished_task(client, cluster, directory, tmp_path):
    """The kernel would write them to the disk, and they would displace outputs."""
    reads, reference = directory.write_file("reads", b"A"), directory.write_file("reference", os.urandom(9))
    os.truncate(reads.path, MAX_SPARE_BYTES + 1)
    job = create_gated_job(reference, tmp_path / "flag")
    job.add_command("early", "touch out", files={"reads": reads, "data": reference}, outputs="out")
    job_id = client.submit(job)
    wait_until(lambda: client.get_report(job_id).committed_count)
    digests = {name: each.digest for name, each in client.explain_task(job_id, "early").external_files.items()}
    wait_until(lambda: not find_paths(cluster.directory, f"**/blobs/{digests['reads']}"))
    assert len(find_paths(cluster.directory, f"**/blobs/{digests['data']}")) == 2


def test_sparse_petabyte_is_submitted_without_being_read(client, directory, tmp_path):
    files = {f"t{index}": directory.write_file(str(index), b"") for index in range(100)}
    for file in files.values():
        os.truncate(file.path, 10**13)
    assert client.preview_reuse(create_job(files), client.submit(create_job(files))).run_count == len(files)


@pytest.mark.parametrize("name", ["reference", "index/"])
def test_shared_source_is_read_by_two_workers(client, bucket, name):
    keys = [f"index/{index}" for index in range(20)] if name.endswith("/") else [name]
    for key in keys:
        bucket.write_file(key, os.urandom(3_000_000 // len(keys)))
    files = {f"t{index}": bucket.locate_file(name) for index in range(8 * WORKER_COUNT)}
    results = run_job(client, create_job(files, "sleep 0.2; find data -type f | sort | xargs cat | cksum > out"))
    assert len({result.read_text() for result in results.values()}) == 1
    assert len({name for each in results.values() for name in (each.record.worker, each.record.auditor)}) > 3
    assert bucket.count_reads() == dict.fromkeys(keys, 2)


@pytest.mark.parametrize("change", ["rewrite", "delete"])
@pytest.mark.parametrize("name", ["d/reads", "d/"])
def test_changed_file_fails_its_task_by_name(client, storage, tmp_path, change, name):
    file = storage.write_file("d/reads", b"ACGT")
    job_id = client.submit(create_gated_job(storage.locate_file(name), tmp_path / "flag"))
    storage.write_file("d/reads", b"TTTT") if change == "rewrite" else storage.delete_file("d/reads")
    (tmp_path / "flag").touch()
    message = wait_for_failure(client, job_id).message
    assert file.path in message and ("changed after submission" in message or change == "delete")


def test_first_digest_binds_the_job_whatever_the_size_and_time_say(client, directory, tmp_path):
    job = create_gated_job(file := directory.write_file("reference", original := os.urandom(99)), tmp_path / "flag")
    for index in range(WORKER_COUNT):
        job.add_command(
            f"late{index}", "sleep 0.3; cat data > out", files={"data": file}, inputs=["gate"], outputs="out"
        )
    job.add_command("early", "cat data > out", files={"data": file}, outputs="out")
    job_id = client.submit(job)
    wait_until(lambda: client.get_report(job_id).committed_count)
    directory.edit_file_unnoticeably("reference", bytes(99))
    (tmp_path / "flag").touch()
    assert {result.read_bytes() for result in wait_for_results(client, job_id).values()} == {original}


def test_debug_refuses_other_content_than_the_task_read(client, directory):
    wait_for_results(client, job_id := client.submit(create_job({"t": directory.write_file("reads", b"ACGT")})))
    directory.edit_file_unnoticeably("reads", b"TTTT")
    with pytest.raises(ForerunError, match="reads' changed after the job first read it"):
        client.debug_task(job_id, "t", "cat data")


def create_cohort(files, reference):
    """Intermediate outputs are too large to be inline."""
    job, samples = Job(), []
    for name, file in files.items():
        script = "cat data reference > out; head -c 9999 /dev/zero >> out"
        samples.append(job.add_command(name, script, files={"data": file, "reference": reference}, outputs="out"))
    job.add_command("cohort", "cat inputs/*/out | tr -d '\\0' > out", inputs=samples, outputs="out")
    return job


def list_executed_tasks(client, job_id):
    wait_for_results(client, job_id)
    return {each.id for each in client.iterate_results(job_id, published_only=False) if not each.record.reused_from}


def test_reuse_runs_exactly_the_tasks_whose_content_has_changed(client, storage):
    files = {name: storage.write_file(name, name.encode()) for name in "abcd"}
    job = create_cohort(files, storage.write_file("reference", b"-"))
    wait_for_results(client, first_id := client.submit(job))
    assert client.preview_reuse(job, first_id).reused_count == 5
    second_id = client.submit(job, reuse=first_id)
    assert list_executed_tasks(client, second_id) == set()
    assert client.explain_task(second_id, "a").external_files["data"].digest == sha256(b"a").hexdigest()

    for name, data in {"a": b"A", "b": b"b", "c": b"CC", "d": b"d", "reference": b"-"}.items():
        storage.write_file(name, data)
    preview = client.preview_reuse(job, second_id)
    assert [each.examples for each in preview.reasons if each.reason == "files"] == [["c"]]
    executed = list_executed_tasks(client, third_id := client.submit(job, reuse=[second_id, first_id]))
    reordered = {task_id for each in preview.reasons if each.reason == "file_order" for task_id in each.examples}
    assert executed == {"a", "c", "cohort"} | reordered
    assert wait_for_results(client, third_id)["cohort"].read_text() == "A-b-CC-d-"


@pytest.mark.parametrize(("name", "expected"), [("a", "X-b-"), ("reference", "aXbX")])
def test_reuse_notices_an_edit_that_keeps_the_size_and_the_time(client, directory, name, expected):
    files = {each: directory.write_file(each, each.encode()) for each in "ab"}
    job = create_cohort(files, directory.write_file("reference", b"-"))
    wait_for_results(client, first_id := client.submit(job))
    directory.edit_file_unnoticeably(name, b"X")
    assert run_job(client, job, reuse=first_id)["cohort"].read_text() == expected


def test_change_after_a_submission_with_reuse_fails_the_task(client, storage, tmp_path):
    job = create_gated_job(file := storage.write_file("reads", b"ACGT"), flag := tmp_path / "flag")
    flag.touch()
    wait_for_results(client, first_id := client.submit(job))
    flag.unlink()
    job_id = client.submit(job, reuse=first_id)
    storage.write_file("reads", b"TTTT")
    flag.touch()
    assert f"{file.path!r} changed after submission" in wait_for_failure(client, job_id).message


@pytest.mark.parametrize("is_versioned", [False, True])
def test_reuse_hashes_each_object_once_unless_its_version_is_immutable(client, bucket, is_versioned):
    if is_versioned:
        bucket.server.client.put_bucket_versioning(Bucket=bucket.name, VersioningConfiguration={"Status": "Enabled"})
    job = create_cohort({each: bucket.write_file(each, b"A") for each in "abc"}, bucket.write_file("reference", b"-"))
    wait_for_results(client, first_id := client.submit(job))
    read_counts = bucket.count_reads()
    assert list_executed_tasks(client, client.submit(job, reuse=first_id)) == set()
    assert bucket.count_reads() - read_counts == dict.fromkeys([] if is_versioned else read_counts, 1)


@pytest.mark.parametrize("kind", ["flip_download", "drop_response"])
def test_one_bad_read_does_not_prevent_reuse(client, bucket, proxy, kind):
    job = create_cohort({each: bucket.write_file(each, b"A") for each in "abc"}, bucket.write_file("reference", b"--"))
    wait_for_results(client, first_id := client.submit(job))
    fault = proxy.add_fault(kind, "GET", "reference", count=1)
    assert list_executed_tasks(client, client.submit(job, reuse=first_id)) == set()
    assert fault.hit_count == 1


def test_overwritten_object_of_a_versioned_bucket_is_read_as_submitted(client, bucket, tmp_path):
    bucket.server.client.put_bucket_versioning(Bucket=bucket.name, VersioningConfiguration={"Status": "Enabled"})
    job_id = client.submit(create_gated_job(bucket.write_file("reads", b"ACGT"), tmp_path / "flag"))
    bucket.write_file("reads", b"TTTT")
    (tmp_path / "flag").touch()
    assert wait_for_results(client, job_id)["late"].read_bytes() == b"ACGT"


@pytest.mark.parametrize("kind", ["flip_download", "drop_response", "throttle", "down"])
@pytest.mark.parametrize("task_count", [1, 10])
def test_passing_fault_of_the_source_changes_no_result(client, bucket, proxy, kind, task_count):
    """The command ignores the content, so only the comparison of the digests finds a flipped bit."""
    file = bucket.write_file("reads", data := os.urandom(2_000_000))
    fault = proxy.add_fault(kind, "GET", "reads", count=1 if kind == "flip_download" else 5)
    results = run_job(client, create_job({f"t{index}": file for index in range(task_count)}, "touch out"))
    assert fault.hit_count == fault.count
    assert set(map(get_digest, results.values())) == {sha256(data).hexdigest()}


def test_source_that_never_gives_the_same_bytes_twice_is_named(client, bucket, proxy, monkeypatch):
    monkeypatch.setattr("tests.harness.s3_proxy._flip_bit", lambda data: os.urandom(len(data)))
    proxy.add_fault("flip_download", key="reads")
    job_id = client.submit(create_job({"t": (file := bucket.write_file("reads", bytes(99)))}, "touch out"))
    assert f"read different bytes from {file.path!r}" in wait_for_failure(client, job_id).message


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("s3://{}/raeds", "s3://{}/raeds.*404.*needs a final '/'"),
        ("s3://{}/run", "s3://{}/run.*needs a final '/'"),
        ("s3://{}/nothing/", "s3://{}/nothing/' has no objects"),
        ("s3://{}-typo/reads", "s3://{}-typo/reads.*NoSuchBucket"),
        ("gs://{}/reads", "gs:// is not supported"),
    ],
)
def test_wrong_url_is_refused_by_name(client, bucket, tmp_path, url, expected):
    bucket.write_file("run/reads", b"ACGT")
    (path := tmp_path / "job").write_text(
        json.dumps({"id": "t", "command": "true", "files": {"r": url.format(bucket.name)}})
    )
    with pytest.raises(InvalidInputError, match=f"line 1: task 't': files: .*{expected.format(bucket.name)}"):
        client.submit(path)


def test_wrong_secret_and_dead_endpoint_are_named(client, bucket, proxy, monkeypatch):
    job = create_job({"t": bucket.write_file("reads", b"ACGT")})
    with monkeypatch.context() as patch, pytest.raises(InvalidInputError, match=r"reads.*403.*credentials"):
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        client.submit(job)
    proxy.add_fault("down")
    with pytest.raises(ClusterUnavailableError, match=proxy.endpoint_url):
        client.submit(job)


def test_job_is_refused_if_only_the_client_reaches_the_bucket(client, bucket, proxy, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", bucket.server.endpoint_url)
    proxy.add_fault("down")
    with pytest.raises(ClusterUnavailableError, match=f"store .* its own AWS configuration.*{proxy.endpoint_url}"):
        client.submit(create_job({"t": bucket.write_file("reads", b"ACGT")}))


@pytest.mark.parametrize("urls_per_batch", [1000, 15])
def test_many_objects_are_found_like_one(client, bucket, monkeypatch, urls_per_batch):
    monkeypatch.setattr("forerun.job.compile.objects._URLS_PER_BATCH", urls_per_batch)
    bucket.server.client.put_bucket_versioning(Bucket=bucket.name, VersioningConfiguration={"Status": "Enabled"})
    files = {f"t{index}": bucket.write_file(f"a b/+%2F?#~é{index}", b"A" * index) for index in range(40)}
    bucket.proxy.requests.clear()
    bucket.proxy.add_fault("throttle", "HEAD", "7$", count=2)
    many, few = (create_job(each).compile(1) for each in (files, {"t7": files["t7"], "t8": files["t8"]}))
    assert sum(each.method == "HEAD" and each.key.endswith("é9") for each in bucket.proxy.requests) == 1
    assert all(decode_tasks(many)[name].spec == each.spec for name, each in decode_tasks(few).items())
    with pytest.raises(InvalidInputError, match=r"task 'typo': .*/typo .*404"):
        create_job(files | {"typo": bucket.locate_file("typo")}).compile(1)


def test_stores_sign_only_what_the_job_names(client, cluster, bucket):
    for name in "reads", "index/a", "secret":
        bucket.write_file(name, b"A")
    job_id = client.submit(create_job({"a": bucket.locate_file("reads"), "b": bucket.locate_file("index/")}))
    job_key = client._get_job(job_id).key

    async def sign_request(name):
        request = SignSources(job_key, [(bucket.locate_file(name).path, '"etag"', None)])
        with closing(StorePool(load_cluster_config(get_config_path(cluster.directory, Role.WORKER)))) as stores:
            return await stores.call_any(request, list[PresignedRequest])

    assert asyncio.run(sign_request("reads")) and asyncio.run(sign_request("index/a"))
    for name in "secret", "reads2", "index/", "index/../secret", "index2/a":
        with pytest.raises(InvalidInputError, match="does not name"):
            asyncio.run(sign_request(name))


def test_sample_sheet_names_objects_beside_their_companions(client, bucket, tmp_path):
    urls = {name: bucket.write_file(name, name.encode()).path for name in ("t/a.bam", "t/a.bam.bai", "n/a.bam")}
    (sheet := tmp_path / "sheet.csv").write_text(f"sample,bam,bai,normal\ns1,{','.join(urls.values())}\n")
    (lane,) = read_sample_sheet(sheet)[0].lanes
    job, files = Job(), {name: lane.get_path(name) for name in ("bam", "bai")}
    script = "cat {bam} {bam}.bai {normal} > out; : {bai}"
    job.add_command("t", script, normal=File(lane.get_path("normal"), in_place=True), outputs="out", **files)
    assert run_job(client, job)["t"].read_text() == "".join(urls)


WORKFLOW = """version 1.2
task count {
  input { File reads  Directory index  Int size }
  command <<< echo ~{size} $(cat ~{reads}) $(ls ~{index}) >>>
  output { String line = read_string(stdout())  File original = reads }
}
task report { input { Array[String] lines  File reads } command <<< echo ~{sep(",", lines)} $(cat ~{reads}) >>>
  output { String text = read_string(stdout()) } }
workflow w {
  input { File sheet  Directory index }
  scatter (reads in read_lines(sheet)) { call count { reads, index, size = ceil(size(reads) + size(index)) } }
  call report { lines = count.line, reads = count.original[0] }
  output { String text = report.text  File original = count.original[1] }
}"""


@pytest.fixture
def run_workflow(client, storage, tmp_path):
    paths = [storage.write_file(f"run/{name}", name.encode()).path for name in ("a", "bb")]
    storage.write_file("index/genome", b"ACGT")
    inputs = {"sheet": storage.write_file("sheet", "\n".join(paths).encode()), "index": storage.locate_file("index/")}
    (path := tmp_path / "w.wdl").write_text(WORKFLOW)
    inputs = {name: file.path for name, file in inputs.items()}
    return lambda **options: run_wdl(path, inputs, tmp_path / "runs", client=client, in_place=True, **options)


def test_workflow_reads_sources_that_a_sheet_names(run_workflow, storage):
    result = run_workflow()
    assert result.outputs == {"w.text": "5 a genome,6 bb genome a", "w.original": storage.locate_file("run/bb").path}
    assert (result.directory / "appends").exists()
    if isinstance(storage, Bucket):  # An append does not hash them again.
        assert (storage.count_reads()["run/bb"], storage.count_reads()["sheet"]) == (2, 2)


def test_workflow_never_mixes_two_versions_of_a_source(run_workflow, storage):
    def change_file(report):
        if report.committed_count:  # Before the call `report` is appended.
            storage.write_file("run/a", b"X")

    try:  # The workers may still have the first version of an object.
        assert run_workflow(on_progress=change_file).outputs["w.text"] == "5 a genome,6 bb genome a"
    except ForerunError as error:
        assert re.search(r"run/a' (has changed|changed after submission)", str(error))
    assert run_workflow().outputs["w.text"] == "5 X genome,6 bb genome X"


def test_workflow_uses_a_printed_url_only_below_an_allowed_prefix(client, bucket, tmp_path):
    url = bucket.write_file("run/reads", b"ACGT").path
    (path := tmp_path / "w.wdl").write_text(f"""version 1.1
        task locate {{ command <<< echo {url} >>> output {{ String url = read_string(stdout()) }} }}
        workflow w {{ call locate
          output {{ Float bytes = size(locate.url) String text = read_string(locate.url) }} }}""")
    with pytest.raises(ForerunError, match="--allow-path permits it"):
        run_wdl(path, {}, tmp_path, client=client)
    assert not any(each.bucket == bucket.name for each in bucket.proxy.requests)
    outputs = run_wdl(path, {}, tmp_path, client=client, allowed_paths=[url.removesuffix("reads")]).outputs
    assert outputs == {"w.bytes": 4, "w.text": "ACGT"}


def test_run_and_wdl_commands_read_objects_without_a_cluster(bucket, tmp_path):
    create_job({"t": (file := bucket.write_file("reads", b"ACGT"))}).write(tmp_path / "job.jsonl")
    run_forerun("run", tmp_path / "job.jsonl", "--workers", 2, "--output-dir", tmp_path / "out")
    assert (tmp_path / "out/t/out").read_text() == "ACGT"
    (path := tmp_path / "t.wdl").write_text(f"""version 1.0
        task t {{ input {{ File reads = "{file.path}" }} command <<< cat ~{{reads}} >>>
          output {{ String text = read_string(stdout()) }} }}""")
    assert json.loads(run_forerun("wdl", path, "-d", tmp_path).stdout)["outputs"] == {"t.text": "ACGT"}
