"""A worker reports the programs and libraries of an unconfined command, wherever they are installed."""

import os
import shutil

import pytest

from forerun.messages.worker import ErrorKind
from forerun.sandbox.seccomp import CAN_TRACE
from forerun.tools.names import INSTALLATION, PROGRAM_FILE
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_mounts import WAIT_FOR_TEST, replace_link, run_during_change, write_file
from tests.unit.executor.test_programs import install_program, list_conflicts, read_tools

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")

TRACE_ME = "perl -e 'fork or exit(syscall(101, 0, 0, 0, 0) < 0); wait; exit($? > 0)'"
# Executes its arguments under a tracer of its own.
TRACER = (
    "perl -e '$pid = fork or syscall(101, 0, 0, 0, 0) < 0 && die or exec @ARGV; "
    "syscall(101, 7, $pid, 0, 0) while wait > 0 && (${^CHILD_ERROR_NATIVE} & 255) == 127; exit($? > 0)'"
)


@pytest.fixture
def filtering_worker(request, restrict_launcher):
    restrict_launcher(allows_filter=True)
    return request.getfixturevalue("worker")


@pytest.fixture(params=[True, False], ids=["filtered", "unfiltered"])
def either_worker(request, restrict_launcher):
    restrict_launcher(allows_filter=request.param)
    return request.getfixturevalue("worker")


def check_program_conflicts(worker, directory, command):
    install_program(path := directory / "tool", "#!/bin/sh\necho v1")
    before = read_tools(worker, command, confined=False, timeout_s=50)
    path.write_text("#!/bin/sh\necho v2")
    assert list_conflicts(before, read_tools(worker, command, confined=False)) == [f"{PROGRAM_FILE}{path}"]


@pytest.mark.parametrize(
    "command",
    [
        "{0}/tool",
        "(cd {0}; name=tool; ./$name)",
        "sh {0}/tool",
        "ln -s {0}/tool x; ./x",
        "echo '#!{0}/tool' > x; chmod +x x; ./x",
        "chmod +x {0}/tool; {0}/tool; chmod +x {0}/tool",
        f"{{0}}/tool; {TRACE_ME}",
        f"{TRACE_ME}; {{0}}/tool",
        "/usr/bin/chage --help; {0}/tool",
        "perl -e 'getppid for 1..2000; exec q({0}/tool)'",
        "perl -e 'getppid for 1..2000; open F, q({0}/tool); print <F>'",
        "perl -e 'chroot q(/); exec q({0}/tool)'",
        "bwrap --dev-bind / / --bind {0} /mnt --chdir /mnt ./tool",
    ],
)
def test_unconfined_command_reports_a_program_outside_its_search_path(worker, tmp_path, command):
    install_program(path := tmp_path / "tool", "#!/bin/sh\necho v1")
    before = read_tools(worker, command.format(tmp_path), confined=False)
    path.write_text("#!/bin/sh\necho v2")
    assert list_conflicts(before, after := read_tools(worker, command.format(tmp_path), confined=False))
    assert worker.runner.run(worker.executor.read_tool_versions(list(after.versions))) == after.versions


@pytest.mark.parametrize("prefix", [TRACER, "(: < /dev/fuse) || true;"], ids=["own_tracer", "fuse"])
def test_program_of_a_detached_process_is_reported(filtering_worker, tmp_path, prefix):
    check_program_conflicts(filtering_worker, tmp_path, f"{prefix} {tmp_path}/tool")


def test_unobserved_process_is_compared_with_the_programs_of_other_steps(request, restrict_launcher, tmp_path):
    restrict_launcher(allows_filter=False)
    worker, job_key = request.getfixturevalue("worker"), create_command("true").job_key
    worker.runner.run(worker.executor.read_tool_versions([f"{PROGRAM_FILE}{tmp_path}/tool"], 0, job_key))
    check_program_conflicts(worker, tmp_path, f"{TRACER} {tmp_path}/tool")


def test_program_of_a_detached_process_is_reported_without_a_filter(request, restrict_launcher, tmp_path):
    restrict_launcher(allows_filter=False)
    check_program_conflicts(request.getfixturevalue("worker"), tmp_path, f"{TRACER} {tmp_path}/tool")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing observes that process")
def test_program_of_a_child_of_a_detached_process_is_reported_without_a_filter(request, restrict_launcher, tmp_path):
    restrict_launcher(allows_filter=False)
    command = f"{TRACER} perl -e 'fork or exec q({tmp_path}/tool); wait'"
    check_program_conflicts(request.getfixturevalue("worker"), tmp_path, command)


@pytest.mark.parametrize(
    "allows_filter",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="every call stops"))],
)
def test_reads_do_not_stop(request, restrict_launcher, allows_filter):
    restrict_launcher(allows_filter)
    command = "perl -e 'open F, q(/dev/zero); sysread F, $_, 1 for 1..5000; exec qw(grep ^vol /proc/self/status)'"
    assert int(request.getfixturevalue("worker").read_stdout(command, confined=False).split()[1]) < 5000


MANY_CALLS = "perl -e 'getppid for 1..2_000_000'"


def test_stops_at_every_call_do_not_cause_a_timeout(request, restrict_launcher):
    restrict_launcher(allows_filter=False)
    worker = request.getfixturevalue("worker")
    assert worker.read_stdout(f"{MANY_CALLS}; echo finished", confined=False, timeout_s=8) == "finished\n"


def test_repetition_after_a_timeout_runs_no_program_without_its_privileges(request, restrict_launcher, tmp_path):
    restrict_launcher(allows_filter=False)
    command = f"{MANY_CALLS}; /usr/bin/chage --help || :; touch out {tmp_path}/continued"
    assert "timeout_s=8" in str(request.getfixturevalue("worker").get_error(command, confined=False, timeout_s=8))
    assert not (tmp_path / "continued").exists()


def test_waiting_command_starts_once_before_its_timeout(either_worker, tmp_path):
    either_worker.get_error(f"echo x >> {tmp_path}/log; sleep 600", confined=False, timeout_s=5)
    assert (tmp_path / "log").read_text() == "x\n"


def test_detached_process_cannot_install_a_filter_that_would_miss_calls(filtering_worker):
    code = "syscall(157, 38, 1, 0, 0, 0); print syscall(317, 1, 0, $h = pack(q(Sx6P), 1, $f = pack(q(SxxL), 6, $_)))"
    command = f"{TRACER} perl -e '{code} for 0x7ff00000, 0x7fff0000'"
    assert filtering_worker.read_stdout(command, confined=False) == "-10"


@pytest.mark.parametrize("command", ["{0}/current/tool", "PATH={0}/2:{0}/1 tool"])
def test_version_at_another_path_conflicts(worker, tmp_path, command):
    install_program(tmp_path / "1/tool", "#!/bin/sh")
    (link := tmp_path / "current").symlink_to("1")
    before = read_tools(worker, command.format(tmp_path), confined=False)
    install_program(tmp_path / "2/tool", "#!/bin/sh")
    replace_link(link, "2")
    assert list_conflicts(before, read_tools(worker, command.format(tmp_path), confined=False))


def test_library_is_reported(worker, tmp_path):
    path = shutil.copy("/lib/x86_64-linux-gnu/libc.so.6", tmp_path)
    before = read_tools(worker, command := f"LD_LIBRARY_PATH={tmp_path} cat", confined=False)
    with open(path, "ab") as file:
        file.write(b"x")
    assert list_conflicts(before, read_tools(worker, command, confined=False))


@pytest.mark.parametrize(
    "script",
    [
        "cat data; rm data",
        "cp /bin/true x; ./x",
        "while read x; do :; done < <(seq 400); echo '#!/bin/sh' > x; chmod +x x; ./x",
        "cp /bin/true x; mv x y; ./y",
        "mkdir d; cp /bin/true d; mv d e; e/true",
        "cp /bin/true x; mv x y; ./y; rm y",
        "[ ! -e marker ]",
        "[ -e mkdir ] || mkdir mkdir",
        "[ -e ln ] || ln -s /bin/ln",
    ],
)
def test_data_and_own_programs_are_no_tools(worker, tmp_path, script):
    write_file(tmp_path / "data")
    assert read_tools(worker, f"(cd {tmp_path}; {script})", confined=False).versions.keys() == {INSTALLATION}


@pytest.mark.parametrize("prefix", ["", "{}; "], ids=["single_use", "second_use"])
def test_upgrade_that_is_used_and_rolled_back_replaces_the_result(harness, worker, tmp_path, prefix):
    install_program(tmp_path / "1", "#!/bin/sh")
    (link := tmp_path / "tool").symlink_to("1")
    wait = "echo > {0}; while [[ -s {0} ]]; do sleep 0.01; done"
    command = f"{prefix.format(link)}{wait.format('first')}; {link} > out; {wait.format('second')}"
    task = harness.start_task(worker.executor.run_request(create_command(command, confined=False)))
    for marker, version in ("first", "2"), ("second", "1"):
        harness.wait_until(lambda marker=marker: worker.find_marker(marker))
        if version == "2":
            install_program(tmp_path / version, "#!/bin/bash")
        replace_link(link, version)
        worker.find_marker(marker).write_text("")
    harness.wait_until(task.done)
    assert str(task.exception()) == f"the program file {link} changed while the task ran"


# Mounts FUSE at stage/mount, but serves no request. A lookup in it blocks until the descriptor is closed.
UNSERVED_FUSE_MOUNT = """mkdir -p stage/mount view/mount; perl -e '
    open F, "+<", "/dev/fuse" or die $!;
    @a = ("test", "stage/mount", "fuse", "fd=" . fileno(F) . ",rootmode=40000,user_id=0,group_id=0", "view/mount");
    syscall(165, @a[0..2], 0, $a[3]) and die $!; %s;
    fork or do { close F; stat "view/mount/file"; exit };
    alarm 10; select undef, undef, undef, 0.3; stat "/"; close F; wait; print "finished"' || true
umount -cl view/mount stage/mount || true"""


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.parametrize(
    "statement",
    ["syscall(165, @a[1, 4], 0, 4096, 0) and die $!", 'rmdir $a[4]; rename "stage", "view" or die $!'],
    ids=["bind", "rename"],
)
def test_lookup_through_a_second_path_of_a_fuse_mount_does_not_block_its_server(filtering_worker, statement):
    assert filtering_worker.read_stdout(UNSERVED_FUSE_MOUNT % statement, confined=False) == "finished"


def test_deletion_of_a_program_after_a_fuse_mount_replaces_the_result(harness, filtering_worker, tmp_path):
    install_program(path := tmp_path / "tool", "#!/bin/sh")
    request = create_command(f"(: < /dev/fuse) || true; {path} > out; {WAIT_FOR_TEST}", confined=False)
    assert run_during_change(harness, filtering_worker, request, path.unlink).exception()


@pytest.mark.parametrize("command", ["{0}/link", "sh {0}/link", "{0}/script"])
def test_change_of_a_program_after_a_fuse_mount_replaces_the_result(harness, filtering_worker, tmp_path, command):
    install_program(path := tmp_path / "tool", "#!/bin/sh")
    install_program(tmp_path / "script", f"#!{path}")
    (tmp_path / "link").symlink_to("tool")
    script = f"(: < /dev/fuse) || true; {command.format(tmp_path)} > out; {WAIT_FOR_TEST}"
    request = create_command(script, confined=False)
    error = run_during_change(harness, filtering_worker, request, lambda: path.write_text("#!/bin/bash")).exception()
    assert "the program file" in str(error)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a later mount is looked up only after the command")
def test_change_of_a_program_in_a_later_mount_replaces_the_result(harness, filtering_worker, tmp_path):
    install_program(path := tmp_path / "software/tool", "#!/bin/sh")
    (view := tmp_path / "view").mkdir()
    script = f"(: < /dev/fuse) || true; mount --bind {path.parent} {view}; {view}/tool > out; umount -l {view}"
    request = create_command(f"{script}; {WAIT_FOR_TEST}", confined=False)
    assert run_during_change(harness, filtering_worker, request, lambda: path.write_text("#!/bin/bash")).exception()


def test_own_programs_after_a_fuse_mount_are_no_tools(filtering_worker, tmp_path):
    script = "cp /bin/true x; ./x; cp /bin/false x; ! ./x; mv x y; ! ./y; rm y; [ -e mkdir ] || mkdir mkdir"
    command = f"(: < /dev/fuse) || true; (cd {tmp_path}; {script})"
    assert read_tools(filtering_worker, command, confined=False).versions.keys() == {INSTALLATION}


@pytest.mark.parametrize("writer", ["cp {} work/x", "cp {} work/y; mv work/y work/x"])
def test_own_program_behind_a_removed_link_after_a_fuse_mount_is_no_tool(filtering_worker, tmp_path, writer):
    script = f"{writer.format('/bin/true')}; work/x; {writer.format('/bin/echo')}; work/x"
    command = f"(: < /dev/fuse) || true; (cd {tmp_path}; mkdir build; ln -s build work; {script}; rm -r work build)"
    assert read_tools(filtering_worker, command, confined=False).versions.keys() == {INSTALLATION}


@pytest.mark.xfail(raises=AssertionError, reason="a signal ends the wait for a seccomp notification")
def test_handled_signal_does_not_fail_a_lookup_of_a_detached_process(filtering_worker):
    code = "$SIG{ALRM} = sub {}; syscall 38, 0, $timer = pack(q(q4), 0, 500, 0, 500), 0; "
    code += "$count += !stat q(/) for 1..3000; alarm 0; print $count"
    assert filtering_worker.read_stdout(f"(: < /dev/fuse) || true; perl -e '{code}'", confined=False) == "0"


def test_change_of_a_used_program_replaces_the_result(harness, worker, tmp_path):
    install_program(path := tmp_path / "tool", "#!/bin/sh")
    worker.run_command("touch out", confined=False)
    request = create_command(f"{path} > out; {WAIT_FOR_TEST}", confined=False)
    error = run_during_change(harness, worker, request, lambda: path.write_text("#!/bin/bash")).exception()
    assert error and error.kind == ErrorKind.TERMINATED


@pytest.mark.parametrize(
    "command",
    [
        TRACE_ME,
        "perl -e '$pid = fork or exec qw(sleep 60); $result = syscall(101, 0x4206, $pid, 0, 0); "
        "kill 9, $pid; exit $result'",
        # As LeakSanitizer does, a child that is cloned with CLONE_UNTRACED attaches to its parent.
        "perl -e 'syscall(157, 0x59616d61, -1); syscall(56, 0x800011, 0, 0, 0, 0) "
        "or exit syscall(101, 0x4206, getppid, 0, 0); wait; exit($? > 0)'",
        "unshare -Urpf perl -e '$pid = fork or kill STOP, $$; waitpid $pid, 2; exit syscall(101, 0x4206, $pid, 0, 0)'",
    ],
    ids=["traceme", "seize", "untraced_child", "stopped_child_in_pid_namespace"],
)
def test_command_that_uses_ptrace_starts_once(either_worker, tmp_path, command):
    either_worker.run_command(f"echo x >> {tmp_path}/log; {command} > out", confined=False, timeout_s=50)
    assert (tmp_path / "log").read_text() == "x\n"


@pytest.mark.parametrize("allows_filter", [False, *[True] * (os.geteuid() == 0)])
def test_set_group_id_program_runs_with_its_privileges(request, restrict_launcher, allows_filter):
    restrict_launcher(allows_filter)
    command = "mkfifo pipe; exec 3<> pipe; head -c 65536 /dev/zero >&3; /usr/bin/chage --help >&3 &"
    command += " status=/proc/$!/status; until grep -q chage $status; do :; done"
    command += "; grep -E 'TracerPid|^Gid|NoNewPrivs' $status; kill $!"
    fields = request.getfixturevalue("worker").read_stdout(command, confined=False).split()
    assert (fields[1] != "0") == allows_filter and fields[-2:] == ["NoNewPrivs:", "0"]
    assert int(fields[4]) == os.stat("/usr/bin/chage").st_gid
