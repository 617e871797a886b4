"""Exports to unusual destinations, and exports that overlap."""

import fcntl
import gzip
import os
import stat
import subprocess
import sys
import tempfile
from functools import partial
from hashlib import sha256
from pathlib import Path

import pytest

from forerun import Client, ClusterUnavailableError, InvalidInputError, Job, verify_ledger
from tests.harness.blob_files import corrupt_blobs, iterate_copies
from tests.harness.support import TIMEOUT_S, read_ledger, start_forerun, wait_until, write_gated_job


@pytest.fixture(scope="module")
def job_id(shared_cluster):
    job = Job()
    command = "seq 500000 > a.bam; echo 1 > a.bai; echo true > run; chmod +x run"
    bam = job.add_command("s1/align", command, outputs=["a.bam", "a.bai", "run"], publish=True)
    job.add_command("s1/index", "wc -l < {bam} > a.csi", bam=bam["a.bam"], outputs="a.csi")
    job.add_command("s2/split", "mkdir d; for i in {1..300}; do seq $i 2000 > d/$i; done; cp d/1 d/0", outputs="d")
    with Client(shared_cluster.directory) as client:
        report = client.wait(client.submit(job), timeout_s=TIMEOUT_S)
    assert report.state == "succeeded"
    return report.job_id


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


@pytest.fixture
def export_and_verify(client, job_id, tmp_path, output):
    def export_job():
        client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=output)
        verification = verify_ledger(tmp_path / "ledger", output)
        assert (verification.differences, verification.file_count) == ([], 305)
        assert list(tmp_path.rglob(".forerun*")) == []

    return export_job


def test_index_is_never_older_than_its_bam(export_and_verify, output):
    bam, indexes = output / "s1/align/a.bam", [output / "s1/align/a.bai", output / "s1/index/a.csi"]
    for change_files in (lambda: None, bam.unlink, bam.touch, lambda: os.utime(indexes[0], (1, 1))):
        change_files()
        export_and_verify()
        assert all(index.stat().st_mtime_ns >= bam.stat().st_mtime_ns for index in indexes)


def test_output_directory_and_subdirectory_may_be_links_to_another_filesystem(export_and_verify, output, tmp_path):
    (tmp_path / "target").mkdir()
    output.symlink_to("target")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_directory:
        (output / "s1").symlink_to(other_directory)
        export_and_verify()
        assert sorted(os.listdir(other_directory)) == ["align", "index"]
        Path(other_directory, "loop").symlink_to(".")
        assert verify_ledger(tmp_path / "ledger", output).differences == ["extra file: 's1/loop'"]


def test_files_take_the_group_of_a_setgid_directory(export_and_verify, output):
    groups = [4001, 4002] if os.geteuid() == 0 else [os.getegid(), max([os.getegid(), *os.getgroups()])]
    for directory, group in zip([output, output / "s1"], groups, strict=True):
        directory.mkdir()
        os.chown(directory, -1, group)
        directory.chmod(0o2775)
    export_and_verify()
    for name, group in zip(["s2", "s1"], groups, strict=True):
        for path in (output / name).rglob("*"):
            assert (path.stat().st_gid, bool(path.stat().st_mode & stat.S_ISGID)) == (group, path.is_dir())


@pytest.mark.parametrize("name", ["output", "output/s1", "ledger"])
def test_error_names_a_broken_link(export_and_verify, tmp_path, name):
    link = tmp_path / name
    link.parent.mkdir(exist_ok=True)
    link.symlink_to("unmounted/share")
    with pytest.raises(InvalidInputError, match=f"symbolic link '{link}' to 'unmounted/share'"):
        export_and_verify()


def test_every_lock_is_on_a_writable_regular_file_as_nfs_requires(export_and_verify, monkeypatch):
    locked_files, lock_file = [], fcntl.flock

    def record_lock(file, operation):
        locked_files.append((stat.S_IFMT(os.fstat(file.fileno()).st_mode), file.writable()))
        lock_file(file, operation)

    monkeypatch.setattr(fcntl, "flock", record_lock)
    export_and_verify()
    assert locked_files == [(stat.S_IFREG, True)] * 2


def test_follower_leaves_a_foreign_file_of_one_unterminated_line_unchanged(client, job_id, tmp_path):
    (tmp_path / "job.jsonl").write_text(line := '{"id":"a","command":"true"}')
    with pytest.raises(InvalidInputError, match="not commit records"):
        client.export_results(job_id, ledger=tmp_path / "job.jsonl", follow=True)
    assert (tmp_path / "job.jsonl").read_text() == line


@pytest.fixture
def follower(client, shared_cluster, tmp_path, output):
    """The id of a gated job, and a `results --follow` process that has written its first line."""
    job_id, ledger = client.submit(write_gated_job(tmp_path)), tmp_path / "ledger"
    options = ["--cluster", shared_cluster.directory, "--follow", "--ledger", ledger, "--output-dir", output]
    with start_forerun("results", job_id, *options) as process:
        wait_until(lambda: ledger.exists() and ledger.read_bytes())
        yield job_id, process


def test_export_to_the_destination_of_a_follower_is_refused(follower, client, tmp_path, output):
    job_id, process = follower
    (tmp_path / "link").symlink_to("ledger")
    for destination in ({"ledger": tmp_path / "ledger"}, {"ledger": tmp_path / "link"}, {"output_directory": output}):
        with pytest.raises(InvalidInputError, match="another export is writing"):
            client.export_results(job_id, **destination)
    assert verify_ledger(tmp_path / "ledger", output, partial=True).differences == []
    (tmp_path / "gate").touch()
    assert process.wait(TIMEOUT_S) == 0
    assert len(read_ledger(tmp_path / "ledger")) == 3


@pytest.mark.parametrize(
    "change_ledger", [Path.unlink, lambda path: path.write_text(""), lambda path: (path.unlink(), path.touch())]
)
def test_follower_fails_if_another_program_changes_its_ledger(follower, tmp_path, change_ledger):
    _, process = follower
    change_ledger(tmp_path / "ledger")
    (tmp_path / "gate").touch()
    assert "another program" in process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 2


def test_empty_directories_are_exported_and_verified(client, tmp_path, output):
    job = Job()
    job.add_command("qc", "mkdir -p failed d/a/b; touch d/a.txt d/a0", outputs=["failed", "d"])
    job_id = client.wait(client.submit(job), timeout_s=TIMEOUT_S).job_id
    client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=output)

    (record,) = read_ledger(tmp_path / "ledger")
    assert (list(record["files"]), record["directories"]) == (["d/a.txt", "d/a0"], ["d/a/b", "failed"])
    assert verify_ledger(tmp_path / "ledger", output).differences == []
    (output / "qc/failed").rmdir()
    assert verify_ledger(tmp_path / "ledger", output).differences == ["missing directory: 'qc/failed/'"]
    (result,) = client.iterate_results(job_id)
    assert list(result.files) == ["d/a.txt", "d/a0"]
    assert (client.export_result(result, output) / "failed").is_dir()


def test_one_result_never_overwrites_another_through_a_link(client, output):
    job = Job()
    for name in ("tumor", "normal"):
        job.add_synthetic(name)
    job_id = client.wait(client.submit(job), timeout_s=TIMEOUT_S).job_id
    (output / "tumor").mkdir(parents=True)
    (output / "normal").symlink_to("tumor")
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="overwrite another result"):
            client.export_results(job_id, output_directory=output)


def test_followed_ledger_is_flushed_before_a_group_is_reported(client, tmp_path, monkeypatch):
    job, ledger, flushed_sizes, observed = Job(), tmp_path / "ledger", {}, []
    job.create_group("s1").add_synthetic("call")
    fsync = os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        flushed_sizes[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    def record_release(_):
        observed.append(flushed_sizes.get(ledger.stat().st_ino))

    monkeypatch.setattr(os, "fsync", record_fsync)
    client.export_results(client.submit(job), ledger=ledger, follow=True, on_group_released=record_release)
    assert observed == [ledger.stat().st_size]


def test_every_exported_file_and_directory_gets_its_own_fsync(export_and_verify, output, flushed_inodes):
    export_and_verify()
    assert [path for path in output.rglob("*") if path.stat().st_ino not in flushed_inodes] == []


def test_file_is_staged_in_the_nearest_existing_directory_of_its_destination(export_and_verify, output, monkeypatch):
    for name in ("s1/align", "s2"):
        (output / name).mkdir(parents=True, mode=0o700)
    parents, replace_file = set(), os.replace

    def record_parent(source, destination):
        if Path(destination).is_relative_to(output) and ".forerun-staging" not in Path(destination).parts:
            task_id = "/".join(Path(destination).relative_to(output).parts[:2])
            parents.add((task_id, str(Path(source).parents[2].relative_to(output))))
        replace_file(source, destination)

    monkeypatch.setattr(os, "replace", record_parent)
    export_and_verify()
    assert parents == {("s1/align", "s1/align"), ("s1/index", "s1"), ("s2/split", "s2")}


def test_deeply_nested_path_is_exported_and_verified(client, tmp_path, output):
    job, path = Job(), "/".join("d" * 512)
    job.add_command(path, "mkdir -p $(dirname {path}); touch {path}", path=path, outputs=path)
    job_id = client.wait(client.submit(job), timeout_s=TIMEOUT_S).job_id
    try:
        client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=output)
        assert (output / path / path).exists() and verify_ledger(tmp_path / "ledger", output).passed
    finally:
        subprocess.run(["rm", "-rf", output], check=True)  # shutil.rmtree recurses.


def test_ledger_named_gz_is_compressed(client, job_id, tmp_path):
    client.export_results(job_id, ledger=tmp_path / "ledger.gz")
    assert verify_ledger(tmp_path / "ledger.gz").record_count == 3


@pytest.mark.parametrize(("link_name", "target_name"), [("latest", "ledger.gz"), ("latest.gz", "ledger")])
def test_ledger_behind_a_link_is_compressed_and_read_by_both_names(client, job_id, tmp_path, link_name, target_name):
    (link := tmp_path / link_name).symlink_to(target := tmp_path / target_name)
    client.export_results(job_id, ledger=link)
    with pytest.raises(InvalidInputError, match="compressed"):
        client.export_results(job_id, ledger=link, follow=True)

    assert verify_ledger(link).record_count == verify_ledger(target).record_count == 3
    assert len(gzip.decompress(target.read_bytes()).splitlines()) == 3


@pytest.mark.usefixtures("require_mount_namespaces")
def test_full_output_disk_exits_2_unlike_a_failed_sample(shared_cluster, job_id, output):
    output.mkdir()
    script = 'mount -t tmpfs -o size=1m tmpfs "$0" && exec "$@" --output-dir "$0"'
    export = [sys.executable, "-m", "forerun", "results", job_id, "--follow", "--cluster", shared_cluster.directory]
    command = ["unshare", "--map-root-user", "--mount", "bash", "-c", script, output, *export]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 2 and "disk full" in result.stderr, result.stderr


def test_resumed_ledger_is_written_again(client, job_id, tmp_path, monkeypatch):
    """After a failed flush, its lines may be in the page cache alone."""
    client.export_results(job_id, ledger=(ledger := tmp_path / "ledger"), follow=True)
    content, written, pwrite = ledger.read_bytes(), [], os.pwrite
    monkeypatch.setattr(os, "pwrite", lambda *arguments: written.append(arguments[1]) or pwrite(*arguments))
    client.export_results(job_id, ledger=ledger, follow=True)
    assert b"".join(written) == ledger.read_bytes() == content


def test_staging_directory_of_a_killed_export_passes_nothing_on(export_and_verify, output):
    (output / ".forerun-staging").mkdir(parents=True)
    group = 4001 if os.geteuid() == 0 else max([os.getegid(), *os.getgroups()])
    os.chown(output, -1, group)
    output.chmod(0o2775)
    export_and_verify()
    assert {path.stat().st_gid for path in output.rglob("*")} == {group}


def test_closed_pipe_does_not_exit_like_a_failed_job(shared_cluster, job_id):
    with start_forerun("results", job_id, "--follow", "--cluster", shared_cluster.directory) as process:
        process.stdout.close()
        assert process.wait(TIMEOUT_S) == 2


def test_export_into_existing_directories_needs_no_symbolic_links(export_and_verify, output, monkeypatch):
    (output / "s1/align").mkdir(parents=True)
    monkeypatch.setattr(Path, "symlink_to", None)
    monkeypatch.delattr(os, "symlink")
    export_and_verify()


def test_files_that_every_store_has_lost_do_not_prevent_the_export_of_the_others(start_cluster, output, monkeypatch):
    cluster, job = start_cluster(), Job()
    contents = {f"s{index}": bytes(100_000 + index) for index in range(6)}
    for name, content in contents.items():
        job.add_command(name, f"head -c {len(content)} /dev/zero > out", outputs="out")
    monkeypatch.setattr("forerun.client.export.files.MAX_STAGED_FILES", 2)
    with Client(cluster.directory) as client:
        job_id = client.wait(client.submit(job), timeout_s=TIMEOUT_S).job_id
        lost_digests = {sha256(contents.pop(name)).digest() for name in ("s0", "s3")}
        directories = [store.data_dir for store in cluster.list_nodes("store")]
        wait_until(lambda: all(lost_digests <= {copy[0] for copy in iterate_copies(each)} for each in directories))
        for directory in directories:
            corrupt_blobs(directory, lost_digests)
        with pytest.raises(ClusterUnavailableError) as caught:
            client.export_results(job_id, ledger=output.with_name("ledger"), output_directory=output)
    assert {path.parent.name: path.read_bytes() for path in output.glob("*/out")} == contents
    assert "s0/out" in str(caught.value) and "s3/out" in str(caught.value)
    assert not output.with_name("ledger").exists()


def test_export_to_a_url_is_refused(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job = Job()
    job.create_group("s1").add_synthetic("report")
    (result,) = client.iterate_results(job_id := client.submit(job))
    url = "gs://results/night"
    exports = [partial(client.export_result, result, url), partial(client.submit, url)]
    exports += [partial(client.export_results, job_id, **{name: url}) for name in ("ledger", "output_directory")]
    exports += [partial(client.export_group, job_id, "s1", **{name: url}) for name in ("ledger", "ro_crate")]
    for export in exports:
        with pytest.raises(InvalidInputError, match="found the URL"):
            export()
    assert not (tmp_path / "gs:").exists()
