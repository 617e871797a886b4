"""Files and directories that are read in place from a shared filesystem."""

import os
from pathlib import Path

from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.worker.transfer import in_place


def test_changed_file_is_detected_unless_the_cache_has_the_submitted_bytes(harness, peer):
    worker = harness.start_worker(disk_mb=None)
    file = harness.share_file("genome.fa", b"ACGT")
    assert worker.read_stdout("cat genome.fa", files=[file]) == "ACGT"
    status = os.stat(file.shared_path)
    Path(file.shared_path).write_bytes(b"TTTT")
    os.utime(file.shared_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert worker.read_stdout("cat genome.fa", files=[file]) == "ACGT"
    error = peer.get_error("cat genome.fa > out", files=[file])
    assert error.kind == ErrorKind.BAD_IN_PLACE_FILE
    assert f"{file.shared_path!r} changed after submission" in str(error)


def test_misread_is_not_remembered(harness, worker, monkeypatch):
    file = harness.share_file("genome.fa", b"ACGT")
    with monkeypatch.context() as patch:
        patch.setattr(in_place, "_read_chunks", lambda *_: [b"ACGA"])
        assert worker.get_error("touch out", files=[file]).kind == ErrorKind.BAD_IN_PLACE_FILE
    assert worker.read_stdout("cat genome.fa", files=[file]) == "ACGT"


def test_missing_file_is_named(harness, worker):
    file = harness.share_file("genome.fa", b"ACGT")
    os.unlink(file.shared_path)
    error = worker.get_error("touch out", files=[file])
    assert error.kind == ErrorKind.BAD_IN_PLACE_FILE
    assert f"cannot read in-place file {file.shared_path!r}: No such file" in str(error)


def test_write_during_the_execution_does_not_reach_the_command(harness, worker, method):
    file = harness.share_file("genome.fa", b"ACGT" * 2_000_000)
    with harness.pause_command(worker, "true", "head -c 4 genome.fa > out", files=[file]) as task:
        Path(file.shared_path).write_bytes(b"TTTT")
    assert task.result().output.files[0].data == b"ACGT"


def test_private_file_is_refused(harness, worker):
    error = worker.get_error("touch out", files=[harness.share_file("cluster/key", b"secret")])
    assert "holds the cluster's keys or data" in str(error)


def test_command_reads_whatever_the_worker_could_hash(harness, worker, method):
    file = harness.share_file("reads.fq", b"ACGT\n" * 1_000_000)
    os.chmod(file.shared_path, 0o640)
    if os.geteuid() == 0:
        os.chown(file.shared_path, 4321, 4321)
    assert worker.read_stdout("wc -l < <(cat reads.fq)", files=[file]) == "1000000\n"


def test_file_that_cannot_fit_fails_before_it_is_read_and_names_the_mount(worker):
    error = worker.get_error("touch out", files=[ExternalFile("a", bytes(32), 1 << 60, shared_path="/data/run/a")])
    assert error.kind == ErrorKind.OUT_OF_SPACE
    assert "'/data/run/a'" in str(error) and "`mounts`" in str(error)
