"""A signal that a traced program ignores shortens none of its transfers."""

import shlex

import pytest

from forerun.worker.command.launcher.seccomp import CAN_TRACE

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")

PRELUDE = """
import fcntl, os, random, signal, socket, threading, time
data, parent = random.randbytes(4_000_000), os.getpid()
local, remote = socket.socketpair()
def start_child(function):
    if (pid := os.fork()) == 0:
        local.close()
        function()
        os._exit(0)
    return pid
def send_signal():
    os.kill(parent, signal.SIGWINCH)
def read_slowly():
    received = b""
    while chunk := remote.recv(50_000):
        received += chunk
        send_signal()
        time.sleep(0.002)
    print(received == data, flush=True)
def write_slowly():
    for offset in range(0, len(data), 50_000):
        remote.sendall(data[offset : offset + 50_000])
        time.sleep(0.002)
        send_signal()
        time.sleep(0.002)
"""


@pytest.fixture(params=[True, False], ids=["confined", "unconfined"])
def run_python(worker, request):
    options = {"timeout_s": 120, "confined": request.param}
    return lambda code: worker.read_stdout(f"python3 -c {shlex.quote(PRELUDE + code)}", **options)


@pytest.mark.parametrize(
    "call",
    [
        "local.send(data)",
        "local.sendmsg([data[:9], data[9:999_999], b'', data[999_999:]])",
        "os.sendfile(local.fileno(), fd, 0, 2 * len(data))",
        "os.pwritev(local.fileno(), [data], -1, os.RWF_DSYNC)",
    ],
)
def test_send_is_complete(run_python, call):
    code = f"""
os.write(fd := os.memfd_create("data"), data)
start_child(read_slowly)
assert {call} == len(data)
local.close()
os.wait()"""
    assert run_python(code) == "True\n"


@pytest.mark.parametrize(
    "call",
    ["local.recv_into(view, 0, flags)", "local.recvmsg_into([view[:70_000], view[70_000:]], 0, flags)[0]"],
)
@pytest.mark.parametrize(("flag", "size"), [("0", 4_000_000), ("socket.MSG_PEEK", 60_000)])
def test_receive_is_complete(run_python, call, flag, size):
    code = f"""
server = socket.create_server(("127.0.0.1", 0))
local, remote = socket.create_connection(server.getsockname()), server.accept()[0]
data, view, flags = data[:{size}], memoryview(bytearray({size})), socket.MSG_WAITALL | {flag}
start_child(write_slowly)
print({call}, view == data)
os.wait()"""
    assert run_python(code) == f"{size} True\n"


@pytest.mark.parametrize(
    "call",
    ["os.read(os.open('/dev/zero', 0), size)", "os.read(os.open('/dev/urandom', 0), size)", "os.getrandom(size)"],
)
def test_read_of_generated_bytes_is_complete(run_python, call):
    code = f"""
child, size = start_child(lambda: [(send_signal(), time.sleep(0.005)) for _ in range(30)]), 30_000_000
while not os.waitpid(child, os.WNOHANG)[0]:
    assert len({call}) == size"""
    assert run_python(code) == ""


@pytest.mark.parametrize(
    ("kind", "call"),
    [
        ("SOCK_STREAM", "local.recv(9)"),
        ("SOCK_STREAM", "os.read(local.fileno(), 9)"),
        ("SOCK_DGRAM", "local.recv(9, socket.MSG_WAITALL)"),
    ],
)
def test_receive_that_is_short_without_signals_does_not_wait_for_more(run_python, kind, call):
    code = f"""
local, remote = socket.socketpair(type=socket.{kind})
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(local, fcntl.F_SETOWN, parent)
fcntl.fcntl(local, fcntl.F_SETFL, os.O_ASYNC)
start_child(lambda: [(remote.send(b"x"), remote.recv(1)) for _ in range(500)])
print(*{{({call}, local.send(b"y"))[0] for _ in range(500)}})"""
    assert run_python(code) == "b'x'\n"


@pytest.mark.parametrize(
    "sender", ["os.kill(parent", "os.killpg(os.getpgrp()", "signal.pidfd_send_signal(os.pidfd_open(parent)"]
)
def test_write_is_complete_if_another_thread_takes_the_signal(run_python, sender):
    code = f"""
def send_signal():
    {sender}, signal.SIGWINCH)
def poll_marker():
    while not os.path.exists("marker"):
        pass
start_child(read_slowly)
for _ in range(4):
    threading.Thread(target=poll_marker, daemon=True).start()
for offset in range(0, len(data), 200_000):
    os.write(local.fileno(), data[offset : offset + 200_000])
local.close()
os.wait()"""
    assert run_python(code) == "True\n"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a splice is also short if its pipe is empty")
def test_splice_to_a_socket_is_complete(run_python):
    code = """
reader, writer = os.pipe()
fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 20)
os.write(writer, data := data[: 1 << 20])
start_child(read_slowly)
os.splice(reader, local.fileno(), len(data))
local.close()
os.wait()"""
    assert run_python(code) == "True\n"


@pytest.mark.parametrize(
    ("option", "call"), [("SO_SNDTIMEO", "send(data)"), ("SO_RCVTIMEO", "recv(9, socket.MSG_WAITALL)")]
)
def test_timeout_of_a_socket_expires_while_children_of_another_thread_exit(run_python, option, call):
    code = f"""
import struct, subprocess
remote.send(b"x")
local.setsockopt(socket.SOL_SOCKET, socket.{option}, struct.pack("ll", 2, 0))
(thread := threading.Thread(target=lambda: local.{call}, daemon=True)).start()
deadline = time.monotonic() + 20
while thread.is_alive() and time.monotonic() < deadline:
    subprocess.run(["sleep", "0.1"])
print(thread.is_alive())"""
    assert run_python(code) == "False\n"


def test_partial_receive_ends_at_the_timeout_of_its_socket(run_python):
    code = """
import struct
remote.send(b"x")
local.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 3, 0))
start_time = time.monotonic()
assert local.recv(2, socket.MSG_WAITALL) == b"x"
print(time.monotonic() - start_time)"""
    assert 2.9 < float(run_python(code)) < 5.9
