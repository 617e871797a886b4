"""Commands on a filesystem that fills up. Each test runs again in a mount namespace, in which it has a small tmpfs."""

import asyncio
import functools
import os
import shlex
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from forerun.messages.worker import ErrorKind
from forerun.worker.command import share_lock
from forerun.worker.request import ExecutionError
from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import WAIT_FOR_TEST, create_command
from tests.unit.executor.test_ignored_signals import I386_PROGRAM

NAMESPACE_VARIABLE = "FORERUN_TEST_NAMESPACE"
FILL_BLOCKS = "cat /dev/zero > filler 2> /dev/null || :"
ALLOCATE = "head -c {}M /dev/zero > filler; touch out"
HIDE_DISK_SIZE = "disk_space.measure_free_space = lambda _: (1 << 50, 1 << 40)"
DISABLE_SAMPLING = "disk_space.DiskMonitor.sample_space = lambda self: setattr(self, 'next_sample_at', 1e99)"
DISABLE_HOLDING = "deleted_files._keeps_deleted_file = lambda _: False"  # As on NFS.
FILL_INODES = "for ((index = 0; index < 3000; index++)); do { echo -n > filler$index; } 2> /dev/null || break; done"


def use_small_disk(test):
    """The test gets a worker whose disk has 64 MiB and 2,000 inodes."""

    @functools.wraps(test)
    def run_test(**fixtures):
        if NAMESPACE_VARIABLE in os.environ:
            return test(**fixtures)
        command = ["unshare", "-Urm", sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", "--tb=short"]
        command.append(os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)"))
        command.append(f"--basetemp={fixtures['harness'].directory}/inner")
        environment = os.environ | {NAMESPACE_VARIABLE: "1"}
        process = subprocess.run(
            command, cwd=Path(__file__).parents[3], env=environment, capture_output=True, text=True
        )
        if process.returncode:  # No AssertionError, which an xfail mark of this outer run would accept.
            pytest.fail(process.stdout)
        assert "1 xfailed" not in process.stdout, process.stdout
        return None

    return pytest.mark.usefixtures("require_mount_namespaces")(run_test)


def mount_disk(harness):
    (path := harness.directory / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,nr_inodes=2000", "tmpfs", path], check=True)
    return path


def start_worker(harness):
    return harness.start_worker(mount_disk(harness))


@use_small_disk
@pytest.mark.parametrize("fill", [FILL_BLOCKS, FILL_INODES], ids=["blocks", "inodes"])
def test_command_that_hides_a_full_disk_yields_no_result(harness, fill):
    worker = start_worker(harness)
    error = worker.get_error(f"{fill}; sleep 1; rm filler*; touch out")
    assert error.kind == ErrorKind.OUT_OF_SPACE
    assert worker.read_stdout("head -c 50M /dev/zero | tee filler | wc -c") == f"{50 << 20}\n"


@use_small_disk
@pytest.mark.parametrize("release", ["rm filler", ": > filler", "mv out filler; : > out", "truncate -s 0 filler"])
@pytest.mark.parametrize("has_image", [False, True])
def test_full_disk_is_noticed_however_briefly_it_lasts(harness, monkeypatch, release, has_image):
    """Sampling is turned off, as if the supervisor got no CPU time."""
    patch_launcher(monkeypatch, DISABLE_SAMPLING)
    code_layer = create_base_layer("rm", "mv", "truncate")
    image = harness.store_file("image", create_image([code_layer])) if has_image else None
    assert (
        start_worker(harness).get_error(f": > out; {FILL_BLOCKS}; {release}", image=image).kind
        == ErrorKind.OUT_OF_SPACE
    )


@use_small_disk
def test_execution_beside_one_that_fills_the_disk_yields_no_result_and_gets_no_blame(harness):
    worker = start_worker(harness)
    other = harness.start_task(worker.executor.run_request(create_command("touch out started; sleep 30")))
    harness.wait_until(lambda: "started" in worker.list_files())
    assert worker.get_error(f"{FILL_BLOCKS}; rm filler; touch out").kind == ErrorKind.OUT_OF_SPACE
    harness.wait_until(other.done)
    assert other.exception().kind == ErrorKind.WORKER_FAULT


@use_small_disk
def test_disk_that_a_command_of_another_worker_has_filled_briefly_yields_no_result(harness, monkeypatch):
    patch_launcher(monkeypatch, DISABLE_SAMPLING)
    disk = mount_disk(harness)
    first, second = (harness.start_worker(disk / name) for name in ("first", "second"))
    task = harness.start_task(first.executor.run_request(create_command(f"{WAIT_FOR_TEST}; touch out")))
    harness.wait_until(first.find_marker)
    assert second.get_error(f"{FILL_BLOCKS}; rm filler; touch out").kind == ErrorKind.OUT_OF_SPACE
    if marker := first.find_marker():
        with suppress(FileNotFoundError):  # The supervisor may just have stopped the command.
            marker.write_bytes(b"")
    harness.wait_until(task.done)
    assert task.exception().kind == ErrorKind.WORKER_FAULT


@use_small_disk
def test_full_disk_lasts_for_the_samples_of_workers_that_cannot_see_the_marker(harness, monkeypatch):
    """A supervisor's own clock shows how long it keeps the space, however late the test looks."""
    patch_launcher(monkeypatch, DISABLE_SAMPLING)
    request = create_command(f"{FILL_BLOCKS}; rm filler; touch out")
    with pytest.raises(ExecutionError) as caught:
        start_worker(harness).run(request)
    assert caught.value.__cause__.command.duration_s >= 0.5


@use_small_disk
def test_inodes_that_another_program_has_taken_are_a_fault_of_the_worker(harness):
    worker = start_worker(harness)
    worker.run_command("touch out")
    for index in range(os.statvfs(worker.data_dir).f_favail - 50):
        (worker.data_dir / str(index)).touch()
    assert worker.get_error("touch {1..100} out").kind == ErrorKind.WORKER_FAULT


@use_small_disk
def test_commands_that_fit_only_a_few_at_a_time_all_succeed(harness):
    worker = start_worker(harness)

    async def run_until_success(task):
        kinds = []
        while len(kinds) < 12:
            try:
                command = "for _ in {1..25}; do head -c 1M /dev/zero; sleep 0.02; done > filler; sleep 0.5; touch out"
                await worker.executor.run_request(create_command(command, task=task))
                return kinds
            except ExecutionError as error:
                kinds.append(error.kind)
        raise AssertionError(kinds)

    async def run_tasks():
        return await asyncio.gather(*map(run_until_success, range(6)))

    assert all(kinds.count(ErrorKind.OUT_OF_SPACE) < 4 for kinds in harness.runner.run(run_tasks()))


@use_small_disk
@pytest.mark.parametrize("worker_count", [1, 2])
def test_commands_that_fit_a_shared_disk_only_singly_use_no_attempt(harness, worker_count):
    path = mount_disk(harness)
    workers = [harness.start_worker(path / f"worker-{index}") for index in range(worker_count)]
    fill = "head -c 35M /dev/zero > filler"
    with harness.pause_command(workers[0], "true", f"{fill}; touch out") as task:
        request = create_command(f"{fill}; touch filled; sleep 600", task=1)
        other_task = harness.start_task(workers[-1].executor.run_request(request))
        harness.wait_until(lambda: "filled" in workers[-1].list_files() or (other_task.done() and other_task.result()))
    other_task.cancel()
    harness.runner.run(asyncio.wait([other_task]))
    assert task.exception().kind == ErrorKind.WORKER_FAULT


@use_small_disk
@pytest.mark.parametrize("sizes_mb", [(20, 20), (52, 1)], ids=["even", "one-blamed"])
def test_repetitions_on_workers_that_share_a_disk_run_one_at_a_time(harness, sizes_mb):
    path = mount_disk(harness)
    workers = [harness.start_worker(path / f"worker-{index}") for index in range(2)]
    tasks = [
        harness.start_task(worker.executor.run_request(create_command(f"{ALLOCATE.format(size_mb)}; sleep 600")))
        for worker, size_mb in zip(workers, sizes_mb, strict=True)
    ]
    harness.wait_until(lambda: all(worker.find_files("out") for worker in workers))
    subprocess.run(FILL_BLOCKS, shell=True, cwd=path, check=True)
    harness.runner.run(asyncio.wait(tasks))
    assert all("No space left" in str(task.exception()) for task in tasks)
    (path / "filler").unlink()
    command = f"{ALLOCATE.format(52)}; sleep 1; rm filler"
    tasks = [harness.start_task(worker.executor.run_request(create_command(command))) for worker in workers]
    harness.runner.run(asyncio.wait(tasks))
    assert [task.exception() for task in tasks] == [None, None]


def test_share_of_a_disk_blocks_others_only_while_its_holder_runs(tmp_path, monkeypatch):
    monkeypatch.setattr(share_lock, "HEARTBEAT_TIMEOUT_S", 3)
    monkeypatch.setattr(share_lock, "get_cache_root", lambda: tmp_path)
    locks = [share_lock.ShareLock(tmp_path) for _ in range(4)]
    with asyncio.Runner() as holder:
        for lock in locks[:2]:
            holder.run(asyncio.wait_for(lock.acquire_share(0.5), 30))
        with pytest.raises(TimeoutError):
            holder.run(asyncio.wait_for(locks[2].acquire_share(0.1), 4))
        asyncio.run(asyncio.wait_for(locks[3].acquire_share(1), 30))  # The holder's event loop is stopped.
        for lock in locks:
            lock.release_share()


def patch_launcher(monkeypatch, code):
    imports = "from forerun.sandbox import confinement, deleted_files, disk_space, linux, process_tree, tracing"
    launcher_code = sys.modules["forerun.sandbox.launcher"]._LAUNCHER_CODE
    launcher_code = launcher_code.replace("serve_worker(sys", f"{imports}\n{code}\nserve_worker(sys")
    monkeypatch.setattr("forerun.sandbox.launcher._LAUNCHER_CODE", launcher_code)


@pytest.mark.parametrize("release", ["true", "rm /dev/shm/file"])
def test_command_that_hides_full_shared_memory_yields_no_truncated_output(harness, monkeypatch, release):
    """The sandbox's tmpfs gets 8 MiB instead of the kernel's default, which is half of the host's memory."""
    code = """
def mount_filesystem(kind, path, options=None, mount=linux.mount_filesystem):
    mount(kind, path, "size=8m" if path == confinement._MEMORY else options)
linux.mount_filesystem = mount_filesystem
"""
    patch_launcher(monkeypatch, code + DISABLE_SAMPLING)
    worker = harness.start_worker()
    command = f"head -c {{}} /dev/zero > /dev/shm/file || :; wc -c < /dev/shm/file; {release}"
    assert worker.read_stdout(command.format(6 << 20)) == f"{6 << 20}\n"
    with (
        harness.pause_command(worker, "touch out", task=1) as other_task,
        pytest.raises(ExecutionError, match="No space left in /dev/shm"),
    ):
        worker.read_stdout(command.format(16 << 20))
    assert other_task.exception() is None


@use_small_disk
@pytest.mark.parametrize(
    ("fill", "holding"),
    [(FILL_BLOCKS, ""), (FILL_INODES, ""), (FILL_INODES, DISABLE_HOLDING)],
    ids=["blocks", "inodes", "unheld"],
)
def test_command_that_hides_an_exceeded_quota_yields_no_result(harness, monkeypatch, fill, holding):
    """A real quota needs root. As under one, statvfs reports far more space than the command can use."""
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {DISABLE_SAMPLING}; {holding}")
    monkeypatch.setattr("forerun.worker.command.disk_shares.measure_free_space", lambda _: (1 << 50, 1 << 40))
    worker = start_worker(harness)
    error = worker.get_error(f": > out; {fill}; rm filler*")
    assert (error.kind, "Disk quota exceeded" in str(error)) == (ErrorKind.OUT_OF_SPACE, True)
    assert worker.read_stdout("head -c 50M /dev/zero | tee filler | wc -c") == f"{50 << 20}\n"


@use_small_disk
def test_refused_write_that_leaves_some_of_the_quota_yields_no_result(harness, monkeypatch):
    patch_launcher(monkeypatch, HIDE_DISK_SIZE)
    error = start_worker(harness).get_error(f"{ALLOCATE.format(62)}; rm filler")  # As a refusal of 3 MiB leaves it.
    assert "Disk quota exceeded" in str(error)


@use_small_disk
@pytest.mark.parametrize(
    ("arguments", "kind"), [("100M filler", ErrorKind.OUT_OF_SPACE), ("100T /dev/shm/filler", ErrorKind.TASK_FAILED)]
)
def test_command_that_hides_a_refused_preallocation_yields_no_result(harness, arguments, kind):
    worker = start_worker(harness)
    with harness.pause_command(worker, "fallocate -l 1M filler; touch out", task=1) as other_task:
        error = worker.get_error(f"fallocate -l {arguments} 2> /dev/null || :; touch out")
    assert (error.kind, "No space left" in str(error)) == (kind, True)
    assert other_task.exception() is None


def check_no_result(harness, command, **options):
    task = harness.start_task(start_worker(harness).executor.run_request(create_command(command, **options)))
    harness.runner.run(asyncio.wait([task]))
    assert task.exception() is not None
    assert task.exception().kind == ErrorKind.OUT_OF_SPACE


@use_small_disk
@pytest.mark.parametrize("holding", ["", DISABLE_HOLDING], ids=["held", "unheld"])
def test_refused_large_write_among_many_deletions_yields_no_result(harness, monkeypatch, holding):
    """The disk is as a refusal of 3 MiB leaves it."""
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {holding}")
    code = "open F, q(>>filler); unlink 1..1000; syswrite F, q(x) x (3 << 20); close F; unlink q(filler)"
    check_no_result(harness, f"touch {{1..1000}}; {ALLOCATE.format(59)}; perl -e '{code}'")


@use_small_disk
def test_refused_large_write_to_a_deleted_file_yields_no_result(harness, monkeypatch):
    patch_launcher(monkeypatch, HIDE_DISK_SIZE)
    check_no_result(harness, "exec 3> filler; rm filler; head -c 62M /dev/zero >&3; exec 3>&-; touch out")


@use_small_disk
@pytest.mark.parametrize(
    ("has_image", "code"), [(False, ""), (True, ""), (False, DISABLE_HOLDING)], ids=["host", "image", "unheld"]
)
def test_quota_is_checked_however_a_deleted_file_is_closed(harness, monkeypatch, has_image, code):
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {DISABLE_SAMPLING}; {code}")
    worker = start_worker(harness)
    image = harness.store_file("image", create_image([create_base_layer("perl")])) if has_image else None
    for ending in "close F", "syscall 33, 0, fileno F", "syscall 436, 3, 9, 0", "exec qw(bash -c :)", "kill 9, $$":
        code = f"open F, q(>filler); unlink q(filler); syswrite F, q(x) x (1 << 20) for 1..SIZE; {ending}"
        command = f"perl -e '{code}' || :; : > out"
        worker.run_command(command.replace("SIZE", "10"), image=image)
        assert "Disk quota exceeded" in str(worker.get_error(command.replace("SIZE", "70"), image=image)), ending


@use_small_disk
def test_refused_write_to_a_deleted_file_with_a_high_descriptor_yields_no_result(harness, monkeypatch):
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {DISABLE_SAMPLING}")
    code = "open F, q(>filler); unlink q(filler); syscall 33, fileno F, 1024; close F; $data = q(x) x (1 << 20);"
    check_no_result(harness, f"perl -e '{code} syscall 1, 1024, $data, 1 << 20 for 1..70; syscall 3, 1024'; : > out")


@use_small_disk
def test_every_kind_of_write_to_a_high_descriptor_is_checked(harness, monkeypatch):
    """Each single call is short, and returns no error."""
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {DISABLE_SAMPLING}")
    worker = start_worker(harness)
    calls = "write(fd, data)", "pwrite(fd, data, 5)", "writev(fd, [b'x', data])", "sendfile(fd, source, 0, len(data))"
    for call in calls:
        code = f"""import fcntl, os
fd = fcntl.fcntl(low_fd := os.open(".", os.O_TMPFILE | os.O_RDWR), fcntl.F_DUPFD, 2000)
os.close(low_fd)
os.write(source := os.memfd_create("source"), data := bytes(SIZE << 20))
os.{call}
os.close(fd)"""
        command = f"python3 -c {shlex.quote(code)}; : > out"
        worker.run_command(command.replace("SIZE", "10"))
        assert "Disk quota exceeded" in str(worker.get_error(command.replace("SIZE", "70"))), call


@use_small_disk
@pytest.mark.parametrize("killer", ["process", "thread"])
def test_quota_is_checked_if_a_process_is_killed_in_a_stop(harness, monkeypatch, killer):
    """The tracer then mistakes the exit stop of the main thread for the earlier stop, and ends it unexamined."""
    code = """
def resume_tracee(self, pid, status, resume=tracing.Tracer.resume_tracee):
    if status >> 16 == tracing._EVENT_EXIT and process_tree.read_process_id(pid) == pid:
        return self._resume_thread(pid, tracing._CONTINUE, 0)
    resume(self, pid, status)
tracing.Tracer.resume_tracee = resume_tracee"""
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {DISABLE_SAMPLING}; {DISABLE_HOLDING}{code}")
    ending = {"process": "os.kill(os.getpid(), 9)", "thread": "threading.Thread(target=os._exit, args=[0]).start()"}
    code = "import os, threading, time; os.write(os.open('.', os.O_TMPFILE | os.O_RDWR), bytes(70 << 20))"
    check_no_result(harness, f'python3 -c "{code}; {ending[killer]}; time.sleep(600)" || :; : > out')


@use_small_disk
def test_closing_of_every_possible_descriptor_causes_few_stops(harness):
    code = "syscall 3, $_ for 3..99999; exec qw(grep ^voluntary_ctxt_switches /proc/self/status)"
    assert int(start_worker(harness).read_stdout(f"perl -e '{code}'").split()[1]) < 10_000


@use_small_disk
@pytest.mark.parametrize(
    "command",
    [
        "mkdir parts; seq 1000 | split -l 1 -a 3 - parts/; rm -r parts",
        'python3 -c \'import tempfile\nfor _ in range(1000):\n with tempfile.TemporaryFile("w") as f: f.write("x")\'',
        "perl -e 'for (1..1000) { open F, q(>new); print F $_; close F; rename q(new), q(old) }'",
    ],
    ids=["unlink", "close", "rename"],
)
@pytest.mark.parametrize("holding", ["", DISABLE_HOLDING], ids=["held", "unheld"])
def test_deletions_share_their_probes(harness, monkeypatch, command, holding):
    """The 20th probe fails."""
    code = f"""{holding}
probes = iter(range(20))
disk_space.DiskMonitor._is_write_refused = lambda _: next(probes, None) is None
"""
    patch_launcher(monkeypatch, code + DISABLE_SAMPLING)
    assert start_worker(harness).read_stdout(f"{command}; echo done") == "done\n"


@use_small_disk
@pytest.mark.parametrize("code", ["", HIDE_DISK_SIZE], ids=["disk", "quota"])
def test_space_of_a_deleted_file_can_be_used_at_once(harness, monkeypatch, code):
    patch_launcher(monkeypatch, f"{DISABLE_SAMPLING}; {code}")
    write = "head -c 40M /dev/zero"
    command = f"{write} > a; rm a; {write} >> a; rm a; "
    command += f"for name in b c; do exec 3> $name; rm $name; {write} >&3; exec 3>&-; done; {write} > d"
    assert start_worker(harness).read_stdout(f"{command}; wc -c < d") == f"{40 << 20}\n"


@use_small_disk
@pytest.mark.parametrize("code", ["", HIDE_DISK_SIZE], ids=["disk", "quota"])
def test_every_way_to_free_space_is_preceded_by_a_check(harness, monkeypatch, code):
    patch_launcher(monkeypatch, f"{DISABLE_SAMPLING}; {code}")
    worker, i386_program = start_worker(harness), "import os; data, local = bytes(8), open('/dev/null')" + I386_PROGRAM
    i386_program += "run_i386_call([10, BUFFER], [], b'filler' + bytes(2), int)"  # It calls unlink.
    commands = [
        f"{FILL_BLOCKS}; exec 3< filler; rm filler; exec 3<&-",
        *(f"{FILL_BLOCKS}; {release}" for release in ("fallocate -p -l 60M filler", "ln -s . link; rm link/filler")),
        f"exec 3> filler; {FILL_BLOCKS}; : > /dev/fd/3",
        f"{{ {FILL_BLOCKS}; : > /dev/stdout; }} > filler",
        "exec 3> filler; rm filler; cat /dev/zero >&3 || :; exec 3>&-",
        "exec 3> filler; chmod 0 filler; rm filler; seq 9 > a; : > a; cat /dev/zero >&3 || :; exec 3>&-",
        f"touch filler; python3 -c {shlex.quote(i386_program)}; test ! -e filler; {FILL_BLOCKS}; ./program || :",
    ]
    for command in commands:
        assert worker.get_error(f"touch out; {command}").kind == ErrorKind.OUT_OF_SPACE, command


@use_small_disk
def test_closing_of_a_small_deleted_file_hides_no_shortage_of_quota(harness, monkeypatch):
    """Under 4 MiB remain before the closing, and over 4 MiB after it."""
    patch_launcher(monkeypatch, f"{HIDE_DISK_SIZE}; {DISABLE_SAMPLING}")
    code = "open F, q(>filler); open S, q(>small); unlink q(small); syswrite S, q(x) x (480 << 10);"
    check_no_result(harness, f"perl -e '{code} syswrite F, q(x) x (61000 << 10); close S'; touch out")


@use_small_disk
def test_child_that_is_killed_in_a_group_stop_fails_no_command(harness, monkeypatch):
    """The SIGKILL arrives between wait4 and PTRACE_LISTEN, and the child reaches its exit stop."""
    code = """
def call_ptrace(request, pid, *arguments, call=linux.call_ptrace, os=tracing.os):
    if request == tracing._LISTEN:
        os.kill(pid, 9)
        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    return call(request, pid, *arguments)
linux.call_ptrace = call_ptrace
tracing.ExternalSignals.check_kill = lambda *_, **__: None  # That SIGKILL stands for one of the command.
"""
    patch_launcher(monkeypatch, code + DISABLE_HOLDING)
    command = "perl -e 'fork or kill STOP => $$; wait; print $?'"
    assert start_worker(harness).read_stdout(command) == "9"


def test_preallocation_has_its_result(harness):
    command = "fallocate -o 5 -l 1000 a; wc -c < a; perl -e 'syscall 285, 0, 0, 0, 1; print $!' < a"
    assert harness.start_worker().read_stdout(command) == "1005\nBad file descriptor"


@use_small_disk
def test_command_that_fits_only_without_copies_of_its_inputs_succeeds(harness):
    worker, files = start_worker(harness), [harness.store_file("a", bytes(15 << 20))]
    worker.run_command(ALLOCATE.format(40), files=files)
    assert worker.get_error(ALLOCATE.format(60), files=files, task=1).kind == ErrorKind.OUT_OF_SPACE


def test_shared_files_need_no_inotify_watches(harness, monkeypatch, share_large_files):
    code = """
def call_libc(name, *arguments, call=linux._call_libc):
    if name == "inotify_add_watch":
        raise OSError(28, "No space left on device")
    return call(name, *arguments)
linux._call_libc = call_libc"""
    patch_launcher(monkeypatch, code)
    monkeypatch.setenv("FORERUN_STAGING", "overlay")
    code = "import mmap; view = mmap.mmap(0, 0, prot=1); open('a', 'r+b', 0).write(b'x'); print(view[:1])"
    worker, files = harness.start_worker(), [harness.store_file("a", bytes(5_000_000))]
    for ending in "true", "rm a":
        assert worker.read_stdout(f'python3 -c "{code}" < a; {ending}', files=files) == "b'x'\n"


@use_small_disk
def test_write_to_a_shared_file_needs_no_space_for_the_other_inputs(harness, share_large_files):
    files = [harness.store_file(name, name.encode() * (size << 20)) for name, size in {"a": 32, "b": 4, "c": 4}.items()]
    command = "echo >> b; sleep 0.5; echo >> c; cat a b c | wc -c"
    assert start_worker(harness).read_stdout(command, files=files) == f"{(40 << 20) + 2}\n"


@use_small_disk
def test_execution_waits_for_the_space_that_copies_of_other_executions_use(harness):
    worker, files = start_worker(harness), [harness.store_file(f"f{index}", os.urandom(1 << 20)) for index in range(14)]
    requests = [create_command("sleep 1.5; touch out", files=files, task=task) for task in range(5)]
    tasks = [harness.start_task(worker.executor.run_request(request)) for request in requests]
    harness.runner.run(asyncio.wait(tasks))
    assert [task.exception() for task in tasks] == [None] * 5


@use_small_disk
def test_input_whose_copy_takes_most_of_the_free_space_can_be_changed(harness):
    files = [harness.store_file("a", bytes(25 << 20))]
    assert start_worker(harness).read_stdout("echo >> a; wc -c < a", files=files) == f"{(25 << 20) + 1}\n"
