"""Open issues of the sandbox. The README lists them."""

import os
import shutil
from contextlib import suppress
from shlex import quote

import pytest

from forerun.worker.request import ExecutionError
from tests.unit.executor.harness import WAIT_FOR_TEST, create_command
from tests.unit.executor.test_full_disk import DISABLE_SAMPLING, patch_launcher, start_worker, use_small_disk
from tests.unit.executor.tree_files import install_program, run_during_change, write_file


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("only samples notice a disk that no supervisor has filled")
@use_small_disk
def test_disk_that_another_program_fills_between_two_samples_yields_no_result(harness, monkeypatch):
    def fill_disk():
        with suppress(OSError), open(worker.data_dir / "filler", "wb", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))
        os.unlink(worker.data_dir / "filler")

    patch_launcher(monkeypatch, DISABLE_SAMPLING)
    worker = start_worker(harness)
    assert run_during_change(harness, worker, create_command(f"{WAIT_FOR_TEST}; touch out"), fill_disk).exception()


@expect_failure("no program is started with the directory in its environment")
@pytest.mark.parametrize(
    "command",
    [
        "site={}; PATH=$site:$PATH; only-here 2> /dev/null || echo skipped",
        """perl -I{} -MFile::Basename -e 'print $INC{{"File/Basename.pm"}} =~ /^.usr/ ? "system" : "site", "\\n"'""",
    ],
)
def test_hidden_directory_that_no_environment_names_is_not_passed_over(worker, tmp_path, command):
    install_program(tmp_path / "opt/only-here", "#!/bin/sh\necho site")
    write_file(tmp_path / "opt/File/Basename.pm", "1;")
    with suppress(ExecutionError):
        assert worker.read_stdout(command.format(tmp_path / "opt")) == "site\n"


@expect_failure("a key.pem names no cluster")
def test_bare_key_without_its_certificate_is_left_out(harness, worker, tmp_path):
    file = harness.store_file("project/key.pem", (tmp_path / "cluster/metrics/key.pem").read_bytes())
    assert worker.read_stdout("ls project", files=[file]) == ""


@expect_failure("a live mount shows a new file at once")
def test_running_command_cannot_read_a_key_that_is_copied_into_its_mount(harness, worker, tmp_path):
    write_file((mount := tmp_path / "mount") / "notes")
    options = {"mounts": [str(mount)], "trees": worker.pin_trees(mount)}
    command = f"{WAIT_FOR_TEST}; cat {quote(str(mount))}/* > seen; {WAIT_FOR_TEST.replace('started', 'copied')}"
    task = harness.start_task(worker.executor.run_request(create_command(command, **options)))
    harness.wait_until(worker.find_marker)
    shutil.copy(harness.config.path, mount)
    worker.find_marker().write_bytes(b"")
    harness.wait_until(lambda: worker.find_marker("copied"))
    content = worker.find_files("seen")[0].read_text()
    worker.find_marker("copied").write_bytes(b"")
    harness.wait_until(task.done)
    assert task.exception() and "PRIVATE KEY" not in content
