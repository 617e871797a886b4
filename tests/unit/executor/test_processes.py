"""Failures, limits and the lifetime of a command's process tree."""

import asyncio
import multiprocessing
import os
import signal
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest

from forerun.messages.worker import ErrorKind
from forerun.sandbox.idleness import IdlenessDetector
from forerun.sandbox.process_tree import Usage
from forerun.worker.command import runner
from tests.harness.programs import require_programs
from tests.unit.executor.harness import Harness, count_processes, create_command, create_sleep_command
from tests.unit.executor.test_full_disk import patch_launcher


def create_process_tree(sleep_command):
    """Return a script that starts sleep_command as a child, in another process group and as a daemon."""
    return f"{sleep_command} & timeout 600 {sleep_command} & (setsid {sleep_command} &>/dev/null &)"


def test_failure_names_command_exit_status_and_end_of_stderr(worker):
    command = "seq 200000 >&2; echo truncated input > /dev/stderr; exit 3"
    error = worker.get_error(command)
    assert error.kind == ErrorKind.TASK_FAILED
    assert f"command: {command}\nexit status: 3\n" in str(error)
    assert str(error).endswith("200000\ntruncated input")
    assert len(str(error)) < 5000


@pytest.mark.parametrize("command", ["false | cat > out", "false; touch out", 'echo "$UNSET" > out'])
def test_script_runs_with_errexit_nounset_and_pipefail(worker, command):
    assert "exit status: 1" in str(worker.get_error(command))


def test_script_may_exceed_the_argument_limit(worker):
    padding = f"# {'x' * 3_000_000}\n"
    assert worker.read_stdout(f"{padding}echo done") == "done\n"
    assert len(str(worker.get_error(f"{padding}false"))) < 5000


def test_cancellation_kills_the_process_tree_and_keeps_no_file(harness, worker):
    sleep_command = create_sleep_command()
    request = create_command(f"seq 5000 > out; {create_process_tree(sleep_command)}; wait")
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(lambda: count_processes(sleep_command) == 3)
    task.cancel()
    harness.wait_until(task.cancelled)
    assert count_processes(sleep_command) == 0
    assert worker.list_files() == []


def test_cancellation_at_any_moment_holds_no_output(harness, worker):
    sleep_command = create_sleep_command()
    request = create_command(f"{sleep_command} & seq 5000 > out; kill $!")
    for delay_ms in range(0, 60, 2):
        task = harness.start_task(worker.executor.run_request(request))
        harness.runner.run(asyncio.sleep(delay_ms / 1000))
        task.cancel()
        harness.wait_until(task.done)
        if not task.cancelled():
            assert task.result().output.files
            break
        assert worker.executor.holds.list_job_keys() == []
        harness.wait_until(lambda: worker.list_files() == [])
    assert count_processes(sleep_command) == 0


def test_timeout_kills_the_process_tree(worker):
    sleep_command = create_sleep_command()
    error = worker.get_error(f"touch out; {create_process_tree(sleep_command)}; wait", timeout_s=0.3)
    assert error.kind == ErrorKind.TASK_FAILED
    assert "exceeded timeout_s=0.3; still running: 'bash'" in str(error)
    assert count_processes(sleep_command) == 0


@pytest.mark.parametrize(
    "command",
    [
        "seq 200000 | tee >(sort -rn | tac > out) > /dev/null",
        "exec > >(sleep 0.2; cat > out); seq 200000",
        "(sleep 0.2; seq 200000) > out &",
        "(setsid sh -c 'sleep 0.2; seq 200000 > out' &> /dev/null &)",
    ],
)
def test_outputs_are_collected_after_the_last_process(worker, command):
    assert worker.read_outputs(command)["out"].split() == [b"%d" % n for n in range(1, 200_001)]


def test_idle_background_processes_fail_the_task_and_are_named(worker, monkeypatch):
    monkeypatch.setattr(runner, "IDLE_TIMEOUT_S", 1)
    sleep_command = create_sleep_command()
    error = worker.get_error(f"{create_process_tree(sleep_command)}; touch out")
    assert error.kind == ErrorKind.TASK_FAILED
    assert "idle for 1 s" in str(error)
    assert str(error).splitlines()[0].count("'sleep'") == 1  # The two that nothing waits for were ended.
    assert count_processes(sleep_command) == 0


def test_busy_background_process_outlasts_the_idle_timeout(worker, monkeypatch):
    monkeypatch.setattr(runner, "IDLE_TIMEOUT_S", 0.5)
    assert worker.read_stdout("(while ((SECONDS < 2)); do :; done; echo done) &") == "done\n"


@pytest.mark.parametrize(
    ("usage_per_s", "expected_idle_at_s"),
    [
        pytest.param((0, 0, 0, []), 10, id="sleep"),
        pytest.param((0.02, 50_000, 0, []), 10, id="polling loop"),
        pytest.param((0.01, 5000, 30, []), 60, id="logging loop"),
        pytest.param((0.9, 0, 0, []), None, id="computation"),
        pytest.param((0.01, 0, 5_000_000, []), None, id="copy"),
        pytest.param((0, 0, 0, ["7"]), None, id="overloaded host"),
    ],
)
def test_idleness_follows_cpu_time_and_io(usage_per_s, expected_idle_at_s):
    *rates, running_threads = usage_per_s
    detector = IdlenessDetector(10, now=0)
    idle_times_s = []
    for now in range(1, 1000):
        detector.add_sample(Usage(*(rate * now for rate in rates), frozenset(running_threads)), now)
        idle_times_s += [now] * detector.is_idle
    assert min(idle_times_s, default=None) == expected_idle_at_s


def test_limits_apply_to_processes_that_outlive_the_script(worker):
    assert "timeout_s=0.3" in str(worker.get_error("touch out; sleep 600 &", timeout_s=0.3))
    command = "touch out; dd if=/dev/zero bs=80M count=1 | sleep 600 &"
    assert worker.get_error(command, memory_mb=50).kind == ErrorKind.OUT_OF_MEMORY


def test_failed_script_ends_its_background_processes(worker):
    sleep_command = create_sleep_command()
    error = worker.get_error(f"{create_process_tree(sleep_command)}; exit 3")
    assert str(error).startswith("the command failed\n")
    assert count_processes(sleep_command) == 0


@pytest.mark.parametrize(
    ("command", "kind", "expected"),
    [
        ("seq 200000; echo ERROR: no index; false", ErrorKind.TASK_FAILED, "200000\nERROR: no index\nstderr is empty"),
        ("yes | head -n 1", ErrorKind.TASK_FAILED, "failed with SIGPIPE: a program wrote to a pipe"),
        ("sh -c 'kill -SEGV $$'; true", ErrorKind.TASK_FAILED, "failed with SIGSEGV (Segmentation fault)"),
        ("sh -c 'kill $$'; true", ErrorKind.TERMINATED, "got a SIGTERM that the worker did not send"),
        ("kill -HUP $$", ErrorKind.TERMINATED, "got a SIGHUP"),
        ("kill -INT $$", ErrorKind.TERMINATED, "got a SIGINT"),
    ],
)
def test_failure_names_the_signal_and_the_end_of_stdout(worker, command, kind, expected):
    error = worker.get_error(command)
    assert error.kind == kind
    assert expected in str(error)
    assert len(str(error)) < 5000


def list_launcher_processes():
    """Return the launchers of this process's executors, and their descendants."""
    processes = []
    for child in psutil.Process().children():
        with suppress(psutil.NoSuchProcess):
            if "serve_worker" in " ".join(child.cmdline()):
                processes += [child, *child.children(recursive=True)]
    return processes


def test_killed_launcher_ends_its_commands_and_is_replaced(harness, worker):
    sleep_command = create_sleep_command()
    task = harness.start_task(worker.executor.run_request(create_command(f"touch out; {sleep_command}")))
    harness.wait_until(lambda: count_processes(sleep_command) == 1)
    for child in list_launcher_processes():
        with suppress(psutil.NoSuchProcess):
            child.kill()
    harness.wait_until(lambda: task.done() and count_processes(sleep_command) == 0 and not list_launcher_processes())
    assert task.exception().kind == ErrorKind.TERMINATED
    assert worker.read_stdout("echo ran") == "ran\n"


def test_idle_launcher_stops_and_restarts_on_demand(harness, worker, monkeypatch):
    monkeypatch.setattr("forerun.sandbox.launcher.LAUNCHER_IDLE_TIMEOUT_S", 0.05)
    for _ in range(2):
        assert worker.read_stdout("sleep 0.1; echo ran") == "ran\n"
        harness.wait_until(lambda: not list_launcher_processes())


def run_in_own_process_group(directory, command):
    os.setsid()
    with asyncio.Runner() as runner:
        Harness(runner, directory).start_worker().run_command(command)


def test_sigkill_of_the_worker_kills_the_process_tree(harness, tmp_path):
    sleep_command = create_sleep_command()
    arguments = (tmp_path / "killed", f"{create_process_tree(sleep_command)}; wait")
    process = multiprocessing.get_context("spawn").Process(target=run_in_own_process_group, args=arguments)
    process.start()
    try:
        harness.wait_until(lambda: count_processes(sleep_command) == 3)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.join()
    harness.wait_until(lambda: count_processes(sleep_command) == 0)


def test_memory_limit_applies_to_the_sum_over_processes(worker):
    allocate = "dd if=/dev/zero bs=30M count=1 status=none | sleep 600"
    error = worker.get_error(f"({allocate} &); {allocate}", memory_mb=50)
    assert error.kind == ErrorKind.OUT_OF_MEMORY
    assert "memory_mb=50" in str(error)


def test_page_cache_and_pages_shared_by_fork_are_not_counted_repeatedly(worker):
    command = """
        head -c 80M /dev/zero > file
        printf -v text '%5000000s' ''
        for index in {1..20}; do (sleep 0.5; true) & done
        wait
        echo done
    """
    assert worker.read_stdout(command, memory_mb=60) == "done\n"


def test_sigkill_that_the_worker_did_not_send_counts_as_out_of_memory(worker):
    error = worker.get_error("kill -KILL $$")
    assert error.kind == ErrorKind.OUT_OF_MEMORY
    assert "exit status: 137" in str(error)


@pytest.mark.parametrize(("free_gib", "expected_kind"), [(9, ErrorKind.WORKER_FAULT), (11, ErrorKind.OUT_OF_SPACE)])
def test_full_disk_is_a_worker_fault_unless_the_command_filled_it(worker, monkeypatch, free_gib, expected_kind):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=100 << 30, free=free_gib << 30))
    assert worker.get_error("seq 10 > /dev/full").kind == expected_kind


def test_executions_leak_no_file_descriptor(harness, worker):
    worker.run_command("touch out")
    initial_fd_count = psutil.Process().num_fds()
    for _ in range(3):
        assert worker.read_stdout("ls /proc/self/fd/").split() == ["0", "1", "2", "3"]
        worker.get_error("false")
        worker.get_error("sleep 600", timeout_s=0.05)
    harness.wait_until(lambda: psutil.Process().num_fds() <= initial_fd_count)


@pytest.mark.parametrize(
    "code",
    [
        # The child shares its parent's memory until it has opened the FIFO.
        "os.posix_spawn('/bin/true', ['true'], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, 'fifo', os.O_RDONLY, 0)])",
        "[subprocess.run('true') for _ in range(500)]; open('fifo')",
    ],
    ids=["one-long", "many-short"],
)
def test_memory_shared_with_a_vfork_child_counts_once(worker, code):
    require_programs("python3")
    command = (
        f"""mkfifo fifo; (sleep 1; : > fifo) & python3 -c "import os, subprocess; data = b'x' * (310 << 20); {code}" """
    )
    record = worker.run(create_command(command, outputs=[], memory_mb=500)).command
    assert 310 < record.peak_memory_mb < 400


def test_shared_memory_directory_is_a_tmpfs_that_counts_as_memory(worker):
    assert worker.read_stdout("stat -fc %T /dev/shm") == "tmpfs\n"
    error = worker.get_error("head -c 100M /dev/zero > /dev/shm/file; sleep 600", memory_mb=50)
    assert error.kind == ErrorKind.OUT_OF_MEMORY


@pytest.mark.parametrize("script", ["mkdir d; touch d/f; chmod 500 d", "mkdir -p $(printf 'd/%.0s' {1..1500})"])
def test_directory_that_its_supervisor_cannot_delete_is_deleted(harness, worker, script):
    worker.run_command(f"{script}; touch out")
    root = worker.data_dir / "executor/executions"
    harness.wait_until(lambda: not any("d" in names for _, names, _ in os.walk(root)))


@pytest.mark.parametrize("ending", ["wait", "touch out"], ids=["timeout", "idle"])
def test_report_of_remaining_processes_has_no_value_of_the_environment(worker, monkeypatch, ending):
    monkeypatch.setattr(runner, "IDLE_TIMEOUT_S", 0.5)
    command = f'mkfifo fifo; exec -a "$PASSWORD" cat fifo "$PASSWORD" & {ending}'
    message = str(worker.get_error(command, environment={"PASSWORD": "Zx81"}, timeout_s=3))
    assert "'cat'" in message and "Zx81" not in message


SHARED_MEMORY_PROLOGUE = "import ctypes, mmap, os, time; block = b'a' * 2**20; libc = ctypes.CDLL(None)"
FILL_FILE = "[os.write(fd, block) for _ in range(70)]"
FILL_MAPPING = "[mapping.write(block) for _ in range(70)]"
SHARED_MEMORY_PROGRAMS = {
    "memfd": f"fd = os.memfd_create('a'); {FILL_FILE}",
    "mapped-memfd": f"fd = os.memfd_create('a'); {FILL_FILE}; mapping = mmap.mmap(fd, 0); {FILL_MAPPING}",
    "mapped-file": f"fd = os.open('/dev/shm/a', 66); {FILL_FILE}; mapping = mmap.mmap(fd, 0); {FILL_MAPPING}",
    "detached-segment": "libc.shmat.restype = ctypes.c_void_p; "
    "address = ctypes.c_void_p(libc.shmat(libc.shmget(0, 70 << 20, 0o600), None, 0)); "
    "ctypes.memset(address, 1, 70 << 20); libc.shmdt(address)",
}


@pytest.mark.parametrize("name", SHARED_MEMORY_PROGRAMS)
def test_each_kind_of_shared_memory_counts_once(worker, name):
    require_programs("python3")
    code = f"{SHARED_MEMORY_PROLOGUE}; {SHARED_MEMORY_PROGRAMS[name]}; other = mmap.mmap(-1, 70 << 20)"
    command = f'python3 -c "{code}; [other.write(block) for _ in range(70)]; time.sleep($DURATION_S)"'
    error = worker.get_error(command, environment={"DURATION_S": "20"}, memory_mb=120)
    assert error.kind == ErrorKind.OUT_OF_MEMORY
    worker.run_command(command, outputs=[], environment={"DURATION_S": "1"}, memory_mb=190)


@pytest.mark.parametrize(
    "command",
    [
        "while true; do sleep 600; done & trap 'kill $!' EXIT; echo done",
        "exec > >(cat); (sleep 600; kill $$) & watchdog=$!; echo done; sleep 0.5; kill $watchdog",
        "(sleep 4; echo done) &",
    ],
    ids=["monitor", "watchdog-with-a-pipe", "delayed-write"],
)
def test_processes_that_end_by_themselves_do_not_fail_the_task(worker, monkeypatch, command):
    monkeypatch.setattr(runner, "IDLE_TIMEOUT_S", 2)
    assert worker.read_stdout(f"{command}\nsleep 0.5") == "done\n"


def test_report_of_an_idle_loop_names_a_program_that_has_just_ended(worker, monkeypatch):
    monkeypatch.setattr(runner, "IDLE_TIMEOUT_S", 2)
    assert "'sleep'" in str(worker.get_error("mkfifo fifo; (sleep 3; read < fifo) & touch out")).splitlines()[0]


@pytest.mark.parametrize("exit_status", [1, 0])
def test_missing_output_after_a_full_java_heap_is_out_of_memory(worker, exit_status):
    """A JVM exits with status 0 if the error ends a thread other than the main one."""
    message = 'Exception in thread "Thread-0" java.lang.OutOfMemoryError: Java heap space'
    error = worker.get_error(f"echo '{message}' >&2; exit {exit_status}", memory_mb=512)
    assert error.kind == ErrorKind.OUT_OF_MEMORY


def test_polling_loop_is_idle_although_it_runs_after_each_exit(harness, monkeypatch):
    """After each exit the loop waits 20 ms for a core, and it causes most of the supervisor's wake-ups."""
    code = """
import time
from forerun.sandbox import supervisor
supervisor._SAMPLE_INTERVAL_S = disk_space._MAX_SAMPLE_INTERVAL_S = 1
def forget_tracee(*arguments, forget=tracing.Tracer.forget_tracee):
    process_tree.runs_until = time.monotonic() + 0.02
    forget(*arguments)
tracing.Tracer.forget_tracee = forget_tracee
process_tree._list_running_threads = lambda pid: [str(pid)] * (time.monotonic() < process_tree.runs_until)
"""
    patch_launcher(monkeypatch, code)
    monkeypatch.setattr(runner, "IDLE_TIMEOUT_S", 4)
    error = harness.start_worker().get_error("while sleep 0.3; do :; done & touch out", timeout_s=40)
    assert "stayed idle" in str(error)
