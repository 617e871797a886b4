"""A local cluster whose large blobs are in a real S3 server. tests/faults/test_bucket.py has the faults."""

import shutil
import socket
from contextlib import ExitStack

import psutil
import pytest

from forerun import Client
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.sink.objects.names import OBJECT_CHUNK_BYTES
from tests.harness.objects import SIZE, BucketView, create_content, create_producer, list_large_store_files
from tests.harness.support import find_paths, run_forerun, wait_for_store_statuses, wait_until, write_job_file

OPTIONS = {"workers": 2, "slots": 4, "schedulers": 1}


@pytest.fixture(scope="module")
def bucket_cluster(s3_server, tmp_path_factory):
    view = BucketView(s3_server, s3_server.create_bucket())
    with ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:  # Clients need no credentials.
            for name, value in s3_server.environment.items():
                patch.setenv(name, value)
            options = ClusterOptions(**OPTIONS, bucket=view.url)
            cluster = stack.enter_context(run_local_cluster(tmp_path_factory.mktemp("bucket"), options))
        yield cluster, view
    s3_server.client.delete_bucket(Bucket=view.name)


@pytest.fixture
def view(bucket_cluster):
    return bucket_cluster[1]


@pytest.fixture
def client(bucket_cluster):
    """After each test, deleting its jobs must empty the bucket."""
    cluster, view = bucket_cluster
    with Client(cluster.directory) as client:
        yield client
        assert not list_large_store_files(cluster.directory)
        for report in client.get_status().jobs:
            client.cancel(report.job_id)
            client.delete(report.job_id)
    wait_until(view.has_exactly)


def run_tasks(client, directory, job_id, tasks, expected_state="succeeded", **keywords):
    client.submit(write_job_file(directory / f"{job_id}.jsonl", tasks), job_id=job_id, **keywords)
    report = client.wait(job_id, timeout_s=180)
    assert report.state == expected_state, report
    return report


def read_outputs(client, job_id):
    return {each.id: client.read_file(each.files["output"]) for each in client.iterate_results(job_id, follow=False)}


def create_copy(source, command="cp inputs/*/output output"):
    return {"id": "copy", "inputs": [source], "command": command, "outputs": ["output"], "group": "other"}


def test_large_results_are_objects_and_small_ones_stay_on_the_stores(client, view, bucket_cluster, tmp_path):
    tasks = [create_producer("a"), create_producer("b"), create_producer("small", 1 << 20)]
    tasks += [create_producer("a") | {"id": "equal"}, {"id": "synthetic", "synthetic": {"output_bytes": SIZE}}]
    run_tasks(client, tmp_path, "job", tasks)

    directory = bucket_cluster[0].directory
    run_forerun("results", "job", "--cluster", directory, "--output-dir", tmp_path / "out", "--ledger", tmp_path / "l")
    run_forerun("verify", "--ledger", tmp_path / "l", "--output-dir", tmp_path / "out")
    outputs = read_outputs(client, "job")
    assert outputs["equal"] == (tmp_path / "out/a/output").read_bytes() == create_content("a")
    assert outputs["small"] == create_content("small", 1 << 20)
    assert view.has_exactly(create_content("a"), create_content("b"), outputs["synthetic"])


def test_blob_of_several_chunks_is_read_whole(client, view, tmp_path):
    command = f"echo first > output; truncate -s {OBJECT_CHUNK_BYTES} output; echo last >> output"
    run_tasks(client, tmp_path, "job", [{"id": "huge", "command": command, "outputs": ["output"]}])

    client.export_results("job", output_directory=tmp_path / "out")
    with open(path := tmp_path / "out/huge/output", "rb") as file:
        assert (file.read(6), file.seek(OBJECT_CHUNK_BYTES), file.read()) == (b"first\n", OBJECT_CHUNK_BYTES, b"last\n")
    path.unlink()
    assert sorted(key[-2:] for key in view.list_objects()) == [".0", ".1"]


def test_submitted_file_is_uploaded_once_and_outlives_the_job_that_uploaded_it(client, view, tmp_path):
    (tmp_path / "reference").write_bytes(content := create_content("reference"))
    for job_id in "first", "second":
        task = {"id": "size", "command": "wc -c < r > output", "outputs": ["output"], "files": {"r": "reference"}}
        run_tasks(client, tmp_path, job_id, [task, create_producer(job_id)])
    assert view.has_exactly(content, create_content("first"), create_content("second"))

    client.delete("first")

    wait_until(lambda: view.has_exactly(content, create_content("second")))
    assert client.debug_task("second", "size", "cat r").stdout == content.decode()


def test_reused_results_are_shared_until_the_last_job_is_deleted(client, view, tmp_path):
    run_tasks(client, tmp_path, "first", [create_producer("kept"), create_producer("dropped")])
    (key,) = (key for key in view.list_objects() if view.server.read_object(view.name, key).startswith(b"kept"))
    assert run_tasks(client, tmp_path, "second", [create_producer("kept")], reuse="first").reused_count == 1
    client.delete("first")
    wait_until(lambda: list(view.list_objects()) == [key])
    assert run_tasks(client, tmp_path, "third", [create_producer("kept"), create_producer("new")], reuse="second")
    client.delete("second")
    run_tasks(client, tmp_path, "marker", [create_producer("marker")])
    client.delete("marker")

    wait_until(lambda: view.has_exactly(create_content("kept"), create_content("new")))
    assert read_outputs(client, "third") == {name: create_content(name) for name in ("kept", "new")}


def test_backup_has_the_objects_and_restore_uploads_them_again(client, view, bucket_cluster, tmp_path):
    (tmp_path / "reference").write_bytes(content := create_content("reference"))
    tasks = [create_producer("result", files={"r": "reference"}), create_producer("cut", group="first")]
    run_tasks(client, tmp_path, "job", [*tasks, create_copy("cut", "exit 1")], "failed")
    contents = content, create_content("result"), create_content("cut")
    wait_until(lambda: view.has_exactly(*contents))
    options = tmp_path / "backup", "--cluster", bucket_cluster[0].directory
    run_forerun("backup", *options)
    client.delete("job")
    wait_until(view.has_exactly)

    for _ in range(2):
        run_forerun("restore", *options)

    assert view.has_exactly(*contents)
    assert read_outputs(client, "job") == {"result": create_content("result")}
    assert client.debug_task("job", "copy", "cat inputs/cut/output").stdout == create_content("cut").decode()
    assert [store.detail for store in wait_for_store_statuses(client)] == [""] * 3


def test_lost_object_is_reported_and_restored_from_a_backup(bucket_cluster, view, tmp_path):
    with Client(directory := bucket_cluster[0].directory) as client:
        run_tasks(client, tmp_path, "job", [create_producer("lost"), create_producer("other")])
        run_forerun("backup", tmp_path / "backup", "--cluster", directory)
        key = next(key for key in view.list_objects() if view.server.read_object(view.name, key).startswith(b"lost"))
        view.server.client.delete_object(Bucket=view.name, Key=key)

        arguments = "results", "job", "--cluster", directory, "--output-dir", tmp_path / "out"
        assert "'lost/output'" in run_forerun(*arguments, expected_status=3).stderr
        assert (tmp_path / "out/other/output").read_bytes() == create_content("other")
        wait_until(lambda: any("has lost 1 of the objects" in each.text for each in client.get_status().notices))
        run_forerun("restore", tmp_path / "backup", "--cluster", directory)
        assert read_outputs(client, "job")["lost"] == create_content("lost")
        client.delete("job")
    wait_until(lambda: view.has_exactly() and not list_large_store_files(directory))


def test_only_the_stores_environment_has_the_credentials(client, view, bucket_cluster, tmp_path):
    task = {"id": "environment", "command": "env | grep -c AWS_ > output || true", "outputs": ["output"]}
    run_tasks(client, tmp_path, "job", [create_producer("a"), task])

    assert read_outputs(client, "job")["environment"] == b"0\n"
    cluster = bucket_cluster[0]
    for node in cluster.list_nodes():
        assert ("AWS_SECRET_ACCESS_KEY" in psutil.Process(node.pid).environ()) == (node.role == "store")
    paths = [*find_paths(cluster.directory, "*.json"), *find_paths(cluster.directory, "logs/*")]
    for content in (path.read_bytes() for path in paths):
        for secret in view.server.secret_key, view.server.access_key, "Signature":
            assert secret.encode() not in content


@pytest.mark.parametrize(
    ("variable", "value", "url", "message"),
    [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "s3://{}/p", "check the credentials"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:{}", "s3://{}/p", "at http://127.0.0.1:"),
        ("AWS_DEFAULT_REGION", "us-east-1", "s3://absent/p", "s3://absent/p/"),
        ("AWS_DEFAULT_REGION", "us-east-1", "gs://{}/p", "the scheme gs:// is not supported"),
        ("AWS_DEFAULT_REGION", "us-east-1", "s3://{}/a/../b", "'..' component"),
        ("AWS_DEFAULT_REGION", "us-east-1", "", "expected s3://BUCKET/KEY"),
    ],
)
def test_unusable_bucket_is_named_before_any_file_is_written(
    s3_bucket, monkeypatch, tmp_path, variable, value, url, message
):
    with socket.socket() as unused_socket:  # Bound, but not listening.
        unused_socket.bind(("127.0.0.1", 0))
        monkeypatch.setenv(variable, value.format(unused_socket.getsockname()[1]))
        members = [*("--store", "127.0.0.1") * 3, "--scheduler", "127.0.0.1"]
        arguments = "cluster", "init", tmp_path / "cluster", *members, "--bucket", url.format(s3_bucket)
        assert message in run_forerun(*arguments, expected_status=2).stderr
    assert not (tmp_path / "cluster").exists()


def test_existing_cluster_gains_a_bucket_and_keeps_its_jobs(s3_server, s3_bucket, start_cluster, tmp_path):
    view, cluster = BucketView(s3_server, s3_bucket), start_cluster(**OPTIONS)
    with Client(cluster.directory) as old_client:  # Its configuration never names the bucket.
        run_tasks(old_client, tmp_path, "old", [create_producer("old")])
        arguments = "cluster", "up", cluster.directory, "--bucket"
        assert "cluster down" in run_forerun(*arguments, view.url, expected_status=2).stderr
        cluster.stop()
        run_forerun(*arguments, view.url)
        assert view.url in run_forerun(*arguments, f"{view.url}/other", expected_status=2).stderr

        with Client(cluster.directory) as client:
            tasks = [create_producer("old"), create_producer("new")]
            assert run_tasks(client, tmp_path, "new", tasks, reuse="old").reused_count == 1
            assert read_outputs(client, "old") == {"old": create_content("old")}
            client.delete("old")
        cluster.stop()
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
            assert "check the credentials" in run_forerun("cluster", "up", cluster.directory, expected_status=3).stderr
        shutil.rmtree(cluster.get_node("store-0").data_dir)
        cluster.get_node("store-1").data_dir.joinpath("objects-1.sqlite").write_bytes(b"damaged" * 1000)
        LocalCluster(cluster.directory).start()
        assert read_outputs(old_client, "new") == {name: create_content(name) for name in ("old", "new")}
        old_client.delete("new")
        wait_until(view.has_exactly)
