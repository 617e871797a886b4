"""`delete --older-than`, `--files-only` and `--dry-run`, with and without a bucket."""

import os
import time
from hashlib import sha256

import pytest

from forerun import Client, InvalidInputError, verify_ledger
from tests.harness.blob_files import list_blobs
from tests.harness.objects import SIZE, BucketView, create_content, create_producer
from tests.harness.support import TIMEOUT_S, run_forerun, wait_for_store_statuses, wait_until, write_job_file

SMALL_SIZE = 200_000


class Sink:
    def __init__(self, cluster, client, view, directory):
        self.cluster, self.client, self.view, self.directory = cluster, client, view, directory

    def run_job(self, job_id, tasks, expected_state="succeeded", **keywords):
        self.client.submit(write_job_file(self.directory / f"{job_id}.jsonl", tasks), job_id=job_id, **keywords)
        assert self.client.wait(job_id, timeout_s=TIMEOUT_S).state == expected_state

    def run_command(self, *arguments, expected_status=0):
        result = run_forerun(*arguments, "--cluster", self.cluster.directory, expected_status=expected_status)
        return result.stdout + result.stderr

    def count_held(self, *contents):
        """Return how many of contents a store or the bucket has."""
        digests = {each.digest for each in self.view.list_objects().values()} if self.view else set()
        digests.update(*(list_blobs(store.data_dir) for store in self.cluster.list_nodes("store")))
        return sum(sha256(content).digest() in digests for content in contents)

    def export_files(self, job_id):
        directory = self.directory / os.urandom(4).hex()
        self.client.export_results(job_id, output_directory=directory)
        return {path.parent.name: path.read_bytes() for path in directory.glob("*/output")}


@pytest.fixture(params=["stores", "bucket"])
def sink(request, start_cluster, tmp_path):
    view = None
    if request.param == "bucket":
        view = BucketView(request.getfixturevalue("s3_server"), request.getfixturevalue("s3_bucket"))
    cluster = start_cluster(workers=2, schedulers=1, bucket=view and view.url)
    with Client(cluster.directory) as client:
        yield Sink(cluster, client, view, tmp_path)
        assert not [store.detail for store in wait_for_store_statuses(client) if store.detail]


def test_files_only_frees_the_files_and_keeps_the_ledger_and_what_others_need(sink, tmp_path):
    client, ledger, backup = sink.client, tmp_path / "ledger", tmp_path / "backup"
    (tmp_path / "input").write_bytes(stored_input := os.urandom(SIZE))
    reader = {"id": "read", "command": "echo hello; wc -c < i > n", "outputs": ["n"], "files": {"i": "input"}}
    shared = create_producer("shared")
    sink.run_job("old", [create_producer("large", group="s1"), create_producer("small", SMALL_SIZE), shared, reader])
    sink.run_job("new", [shared], reuse="old")
    files, own_contents = (
        sink.export_files("old"),
        [stored_input, create_content("large"), create_content("small", SMALL_SIZE)],
    )
    client.export_results("old", ledger=ledger)
    client.backup(backup)
    assert "files of job old would be deleted" in sink.run_command("delete", "old", "--files-only", "--dry-run")
    assert sink.export_files("old") == files and sink.count_held(*own_contents) == 3

    for _ in range(2):
        assert sink.run_command("delete", "old", "--files-only") == "files of job old deleted\n"
    wait_until(lambda: not sink.count_held(*own_contents))
    assert client.get_report("new").reused_count == 1
    assert sink.export_files("new") == {"shared": create_content("shared")}
    assert sink.run_command("results", "old").startswith(ledger.read_text())
    assert verify_ledger(ledger).passed and client.get_logs("old", "read").stdout == "hello\n"
    assert len(client.export_group("old", "s1", ledger=tmp_path / "s1").entries) == 1
    assert "files: deleted" in sink.run_command("status", "old") and "(no files)" in sink.run_command("status")
    for arguments in (
        ["results", "old", "--output-dir", tmp_path / "out"],
        ["results", "old", "--group", "s1", "--ro-crate", tmp_path / "out"],
        ["submit", tmp_path / "new.jsonl", "--reuse", "old"],
        ["debug", "old", "read"],
    ):
        assert "files of job 'old' were deleted" in sink.run_command(*arguments, expected_status=2)
    assert not (tmp_path / "out").exists()
    with pytest.raises(InvalidInputError, match="were deleted"):
        next(client.iterate_results("old")).read_bytes()

    assert client.backup(tmp_path / "later").copied_bytes < 2 * SIZE
    assert client.restore(tmp_path / "later").unchanged_count == 2
    assert client.restore(backup, job_ids="old").unchanged_count == 0
    assert sink.export_files("old") == files and not client.get_report("old").has_expired_files
    assert client.restore(tmp_path / "later", job_ids="old").unchanged_count == 1
    assert sink.export_files("old") == files
    client.delete("old")
    client.restore(tmp_path / "later", job_ids="old")
    assert client.get_report("old").has_expired_files
    wait_until(lambda: not sink.count_held(*own_contents))


def test_deletion_by_age_spares_running_and_recent_jobs(sink, monkeypatch):
    client = sink.client
    consumer = {"id": "consumer", "inputs": ["cut"], "command": "exit 65", "group": "b"}
    sink.run_job("failed", [create_producer("cut", group="a"), consumer], "failed")
    sink.run_job("done", [create_producer("done")])
    client.submit(write_job_file(sink.directory / "j", [{"id": "a", "cpus": 64, "synthetic": {}}]), job_id="running")
    cutoff = time.time()
    sink.run_job("recent", [create_producer("recent")])
    assert sink.count_held(*map(create_content, ("cut", "done", "recent"))) == 3

    assert "found nothing" in sink.run_command("delete", "--older-than", 0.5)
    dry_run = sink.run_command("delete", "--older-than", 0, "--dry-run").splitlines()
    assert dry_run[0] == "job failed would be deleted (failed, 0.0 days old)" and len(dry_run) == 3
    with monkeypatch.context() as patch:
        patch.setattr("forerun.client.expiry.time", type("Clock", (), {"time": lambda: cutoff + 30 * 86_400}))
        assert [each.job_id for each in client.delete_older_than(30, files_only=True)] == ["failed", "done"]
        assert client.delete_older_than(30, files_only=True) == []
    wait_until(lambda: not sink.count_held(*map(create_content, ("cut", "done"))))
    assert sink.export_files("recent") == {"recent": create_content("recent")}
    assert "its files were deleted" in sink.run_command("retry", "failed", expected_status=2)
    assert "is running" in sink.run_command("delete", "running", "--files-only", "--dry-run", expected_status=2)

    assert len(sink.run_command("delete", "--older-than", 0).splitlines()) == 3
    assert [report.job_id for report in client.get_status().jobs] == ["running"]
    wait_until(lambda: not sink.count_held(create_content("recent")))


@pytest.mark.parametrize(
    "arguments", [[], ["job", "--older-than", "1"], ["--older-than", "-1"], ["--older-than", "nan"], ["absent"]]
)
def test_invalid_selection_is_refused(shared_cluster, arguments):
    run_forerun("delete", *arguments, "--cluster", shared_cluster.directory, expected_status=2)


@pytest.mark.parametrize("days", [-1, float("nan"), "3", True, None])
def test_invalid_age_is_refused(client, days):
    with pytest.raises(InvalidInputError, match="days must be"):
        client.delete_older_than(days, dry_run=True)
