"""Tracing a command does not change what its calls return."""

import shlex

import pytest


def test_command_that_cannot_be_started_says_why(worker):
    assert "cannot start the command" in str(worker.get_error("true", environment={"LONG": "x" * 200_000}))


def test_ignored_signal_does_not_interrupt_a_call(worker):
    code = """
import ctypes, select, subprocess
poller, child = select.epoll(), subprocess.Popen(["sleep", "0.2"])
print(ctypes.CDLL(None).epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 1000))"""
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}") == "0\n"


@pytest.mark.parametrize(
    "call", ["os.write(1, data)", "os.writev(1, [data[:9], data[9:500_000], b'', data[500_000:]])"]
)
@pytest.mark.parametrize("has_handler", [False, True])
def test_only_a_handled_signal_shortens_a_write(worker, call, has_handler):
    code = f"""
import os, signal, sys
signal.signal(signal.SIGWINCH, (lambda *_: None) if {has_handler} else signal.SIG_DFL)
data = open("data", "rb").read()
open("pid", "w").write(str(os.getpid()))
open("size", "w").write(str({call}))"""
    reader = "head -c 1; for n in 1 2 3 4 5; do kill -WINCH $(< pid) || true; sleep 0.05; head -c 150000; done; cat"
    command = f"seq 200000 > data; python3 -c {shlex.quote(code)} | {{ {reader}; }} > copy"
    command += "; cmp -n $(< size) data copy; stat -c %s data copy; cat size"
    data_size, copy_size, result = map(int, worker.read_stdout(command).split())
    assert copy_size == result and (result < data_size if has_handler else result == data_size)


def test_write_to_a_closed_pipe_ends_although_sigpipe_is_ignored(worker):
    command = "python3 -c 'import os, sys; print(os.write(1, bytes(10**6)) < 10**6, file=sys.stderr)' 2> log"
    assert worker.read_stdout(f"{command} | head -c 1 > /dev/null; cat log", timeout_s=30) == "True\n"


def test_exits_of_children_do_not_shorten_a_write_beside_other_threads(worker):
    code = """
import os, subprocess, threading
def poll_marker():
    while not os.path.exists("marker"):
        pass
script = "read line; sleep $0; touch $0.done"
children = [subprocess.Popen(["sh", "-c", script, str(index / 50)], stdin=subprocess.PIPE) for index in range(60)]
for _ in range(4):
    threading.Thread(target=poll_marker, daemon=True).start()
for child in children:
    child.stdin.close()
os.write(1, bytes(10**6))"""
    reader = "until [ -e 1.18.done ]; do sleep 0.1; done; wc -c"
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)} | ({reader})") == "1000000\n"


def test_slow_samples_of_memory_leave_time_for_traced_calls(worker):
    command = "for n in {1..900}; do exec {fd}< /dev/null; done; for n in {1..120}; do sleep 600 & done"
    command += "; for n in {1..3000}; do [ ! -e $n ]; done; kill $(jobs -p); wait; echo done"
    assert worker.read_stdout(command, timeout_s=60) == "done\n"


def test_ignored_signal_does_not_shorten_a_receive(worker):
    code = """
import socket, subprocess
reader, writer = socket.socketpair()
subprocess.Popen(["sh", "-c", "printf a; (sleep 3; printf b) & sleep 1.5"], stdout=writer)
print(reader.recv(2, socket.MSG_WAITALL))"""
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}") == "b'ab'\n"


def test_stopped_process_stays_stopped_until_it_is_continued(worker):
    command = "(sh -c 'until [ -e go ]; do :; done; echo b' & kill -STOP $!; touch go"
    command += "; sleep 0.3; echo a; kill -CONT $!; wait)"
    assert worker.read_stdout(command) == "a\nb\n"
