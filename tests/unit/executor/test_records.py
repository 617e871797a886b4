"""What a worker records of a command: its logs, its resources and the host's programs."""

import os
import shutil

import pytest

from forerun import host_cache
from forerun.job.format.spec import SANDBOX_VERSION
from forerun.tools.names import CHANGE, HOST_PROGRAMS
from forerun.worker.host import scan as host_scan
from tests.unit.executor.harness import create_command

PACKAGE_MTIME_S = 1_600_000_000


@pytest.fixture
def host_root(tmp_path, monkeypatch):
    """A stand-in for the system directories, which only the fingerprint reads."""
    monkeypatch.setattr(host_scan, "HOST_ROOT", str(tmp_path / "host"))
    monkeypatch.setattr(host_cache, "user_cache_path", lambda *_, **__: tmp_path)
    install_programs(tmp_path / "host")
    return tmp_path / "host"


def install_programs(root):
    for name in ("usr/bin/tool", "usr/local/bin/script", "usr/lib/a/b/library", "usr/lib/a/b/module", "etc/tool.conf"):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text("v1")
        (root / name).chmod(0o644)
    for name in ("usr/bin/tool", "usr/lib/a/b/library"):
        os.utime(root / name, (PACKAGE_MTIME_S, PACKAGE_MTIME_S))


def query_fingerprint(worker):
    return worker.runner.run(worker.executor.read_tool_versions([HOST_PROGRAMS]))[HOST_PROGRAMS]


def record_fingerprint(worker):
    return worker.run(create_command("touch out")).command.tools


def test_record_has_the_ends_of_the_streams_and_the_resources(worker, confined):
    wait_for_other = "open F, qq(>$ARGV[0]); select $_, $_, $_, 0.01 until -e q(a) && -e q(b)"
    allocate = f"perl -e '$x = 1; $x x= 100 << 20; {wait_for_other}; sleep 1'"
    burn = "perl -e '1 while (times)[0] + (times)[1] < 0.2'"
    command = f"seq 5000; printf '\\377' >&2; {allocate} a | {allocate} b; {burn} & touch out"
    record = worker.run(create_command(command, confined=confined)).command
    assert (len(record.stdout), record.stdout[-5:], record.stderr) == (4096, b"5000\n", b"\xff")
    assert record.duration_s >= 1.2
    assert record.cpu_s >= 0.2
    assert 185 <= record.peak_memory_mb <= 250
    assert (len(record.tools), record.sandbox_version) == (32, SANDBOX_VERSION)


def test_failure_has_a_record(worker):
    assert worker.get_error("echo reason >&2; false").command.stderr == b"reason\n"


def test_equal_installations_have_equal_fingerprints(worker, peer, host_root):
    fingerprint = record_fingerprint(worker)
    shutil.rmtree(host_root)
    shutil.rmtree(host_root.parent / "hosts")  # Another host has no scan of this one.
    install_programs(host_root)
    (host_root / "etc/machine-id").write_text("other")
    assert query_fingerprint(peer) == record_fingerprint(peer) == fingerprint != b""


@pytest.mark.parametrize("name", ["usr/bin/tool", "usr/local/bin/script", "etc/tool.conf"])
def test_next_command_records_a_program_that_changed_but_kept_its_size_and_mtime(worker, host_root, name):
    fingerprint, status = record_fingerprint(worker), os.stat(host_root / name)
    (host_root / name).write_text("v2")
    os.utime(host_root / name, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert record_fingerprint(worker) not in (fingerprint, b"")


@pytest.mark.parametrize("name", ["library", "module"])
def test_query_sees_a_change_outside_the_watched_directories(worker, host_root, name):
    fingerprint = record_fingerprint(worker)
    (host_root / "usr/lib/a/b" / name).write_text("v2")
    assert fingerprint != query_fingerprint(worker) == record_fingerprint(worker)


@pytest.mark.parametrize("name", ["module", "plugin"])
def test_untraced_command_does_not_record_the_fingerprint_that_an_undone_edit_restores(worker, peer, host_root, name):
    fingerprint, path = record_fingerprint(worker), host_root / "usr/lib/a/b" / name
    path.write_text("v2")
    assert "changed while the task ran" in str(worker.get_error("touch out", confined=False))
    assert worker.run(create_command("touch out", confined=False)).command.tools not in (fingerprint, b"")
    path.write_text("v1") if name == "module" else path.unlink()
    assert query_fingerprint(worker) == query_fingerprint(peer) == fingerprint


def test_fingerprint_ignores_hard_links_bytecode_and_files_that_are_gone(worker, host_root):
    fingerprint = record_fingerprint(worker)
    os.link(host_root / "usr/bin/tool", host_root / "link")
    (host_root / "usr/lib/a/b/__pycache__").mkdir()
    (host_root / "usr/lib/a/b/__pycache__/module.pyc").touch()
    (host_root / "usr/local/temporary").touch()
    assert query_fingerprint(worker) != fingerprint
    (host_root / "usr/local/temporary").unlink()
    assert query_fingerprint(worker) == record_fingerprint(worker) == fingerprint


@pytest.mark.parametrize("name", ["usr/bin/tool", "usr/lib/a/b/library", "usr/lib/new", "etc/tool.conf"])
def test_worker_names_the_file_that_has_changed_since_a_fingerprint(worker, peer, host_root, name):
    query = f"{CHANGE}{HOST_PROGRAMS}\0{record_fingerprint(peer).hex()}"
    (host_root / name).write_text("v2")
    assert worker.runner.run(worker.executor.read_tool_versions([query])) == {query: bytes(host_root / name)}


def test_command_sees_the_configuration_that_its_fingerprint_covers(harness, host_root, monkeypatch):
    monkeypatch.setattr("forerun.worker.command.sandbox.CONFIGURATION_DIRECTORY", str(host_root / "etc"))
    worker = harness.start_worker()
    for version in ("v2", "v3"):
        (host_root / "etc/tool.conf").write_text(version)
        assert worker.read_stdout("cat /etc/tool.conf") == version


def test_change_during_the_command_leaves_its_tools_unknown(harness, worker, host_root):
    record_fingerprint(worker)
    with harness.pause_command(worker, "touch out") as task:
        (host_root / "usr/bin/tool").write_text("v2")
    assert task.result().command.tools == b""


def test_workers_share_a_scan_although_the_target_of_a_link_differs(worker, peer, host_root, tmp_path, monkeypatch):
    (host_root / "etc/mtab").symlink_to(tmp_path / "mounts")
    fingerprint = record_fingerprint(worker)
    (tmp_path / "mounts").touch()
    monkeypatch.setattr(host_scan.HostScanner, "_list_files", lambda _: [])
    assert record_fingerprint(peer) == fingerprint


def test_listing_that_outlasts_the_stall_timeout_yields_a_fingerprint(host_root, worker, tmp_path, monkeypatch):
    install_programs(host_root / "usr/lib/a/b")  # Deep enough for the concurrent listings.
    (program := tmp_path / "slow" / "find").parent.mkdir()
    throttle = 'if [[ "$*" = *-mindepth* ]]; then for _ in {1..35}; do dd bs=1 count=1; sleep 0.2; done; fi'
    program.write_text(f'#!/bin/bash\n{shutil.which("find")} "$@" | {{ {throttle}; cat; }}\n')
    program.chmod(0o755)
    monkeypatch.setattr(os, "defpath", f"{program.parent}:{os.defpath}")
    monkeypatch.setattr("forerun.worker.mounts.calls.STALL_TIMEOUT_S", 5)
    assert len(query_fingerprint(worker)) == 32
