"""A signal that a traced program ignores shortens none of its transfers."""

import shlex

import pytest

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


# Defines messages, a vector of four struct mmsghdr that divide buffer.
MESSAGES = """
import ctypes
libc, buffer, size = ctypes.CDLL(None), ctypes.create_string_buffer(len(data)), len(data) // 4
vectors, messages = (ctypes.c_size_t * 8)(), (ctypes.c_size_t * 32)()
for index in range(4):
    vectors[2 * index : 2 * index + 2] = ctypes.addressof(buffer) + index * size, size
    messages[8 * index + 2 : 8 * index + 4] = ctypes.addressof(vectors) + 16 * index, 1
"""
# Defines run_i386_call. It executes a program that makes one call, and writes its result and its buffer to a file.
I386_PROGRAM = """
import struct
BASE, size = 0x1000_0000, len(data)
WORDS, BUFFER = BASE + 1024, BASE + 4096
def encode_call(*values):
    return b"".join(struct.pack("<BI", *each) for each in zip(b"\\xb8\\xbb\\xb9\\xba\\xbe", values)) + b"\\xcd\\x80"
def run_i386_call(arguments, words, buffer, peer):
    global parent
    os.set_inheritable(output_fd := os.memfd_create("output"), True)
    code = encode_call(*arguments) + struct.pack("<BI", 0xA3, BUFFER - 4)
    code += encode_call(4, output_fd, BUFFER - 4, size + 4) + encode_call(1, 0)
    header = struct.pack("<16s2H5I6H", b"\\x7fELF\\1\\1\\1", 2, 3, 1, BASE + 84, 52, 0, 0, 52, 32, 1, 0, 0, 0)
    header += struct.pack("<8I", 1, 0, BASE, BASE, 4096 + size, 4096 + size, 7, 4096)
    with open(os.open("program", os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write((header + code).ljust(1024) + struct.pack(f"{len(words)}I", *words).ljust(3072) + buffer)
    if (parent := os.fork()) == 0:
        os.dup2(local.fileno(), 0)
        os.execl("program", "program")
    local.close()
    peer()
    os.wait()
    return struct.unpack(f"i{size}s", os.pread(output_fd, size + 4, 0))
"""


@pytest.fixture
def run_python(worker):
    return lambda code: worker.read_stdout(f"python3 -c {shlex.quote(PRELUDE + code)}", timeout_s=120)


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


@pytest.mark.parametrize("size", ["len(data)", "2 * len(data)"])
def test_splice_to_a_socket_is_complete(run_python, size):
    code = f"""
reader, writer = os.pipe()
fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 20)
os.write(writer, data := data[: 1 << 20])
start_child(read_slowly)
assert os.splice(reader, local.fileno(), {size}) == len(data)
local.close()
os.wait()"""
    assert run_python(code) == "True\n"


def test_sendmmsg_is_complete(run_python):
    code = """
buffer.raw = data
start_child(read_slowly)
assert libc.sendmmsg(local.fileno(), messages, 4, 0) == 4 and messages[7::8] == [size] * 4
local.close()
os.wait()"""
    assert run_python(MESSAGES + code) == "True\n"


@pytest.mark.parametrize(("kind", "size"), [("SOCK_STREAM", 4_000_000), ("SOCK_DGRAM", 200_000)])
def test_recvmmsg_is_complete(run_python, kind, size):
    code = f"""
data, (local, remote) = data[:{size}], socket.socketpair(type=socket.{kind}){MESSAGES}
start_child(write_slowly)
print(libc.recvmmsg(local.fileno(), messages, 4, socket.MSG_WAITALL, None), set(messages[7::8]), buffer.raw == data)
os.wait()"""
    assert run_python(code) == f"4 {{{size // 4}}} True\n"


def test_recvmmsg_is_complete_if_data_arrives_while_a_signal_is_pending(run_python):
    """The kernel then ends one message early and goes on with the next."""
    code = f"""
data = data[:20_000]{MESSAGES}
def send_bytes():
    while True:
        for offset in range(0, len(data), 20):
            remote.send(data[offset : offset + 20])
children = start_child(send_bytes), start_child(lambda: [(send_signal(), time.sleep(0.001)) for _ in iter(int, 1)])
results, deadline = set(), time.monotonic() + 2
while not results or time.monotonic() < deadline:
    count = libc.recvmmsg(local.fileno(), messages, 4, socket.MSG_WAITALL, None)
    results.add((count, *messages[7::8], buffer.raw == data))
for child in children:
    os.kill(child, signal.SIGKILL)
print(*results)"""
    assert run_python(code) == f"{(4, *[5000] * 4, True)}\n"


def test_recvmmsg_that_waits_for_one_message_leaves_the_second_short(run_python):
    code = f"""
data = data[:400]{MESSAGES}
remote.send(data[:150])
print(libc.recvmmsg(local.fileno(), messages, 4, socket.MSG_WAITALL | 0x10000, None), messages[7::8])"""
    assert run_python(code) == "2 [100, 50, 0, 0]\n"


@pytest.mark.parametrize(
    ("arguments", "words", "result"),
    [
        ("4, 0, BUFFER, size", "", 4_000_000),
        ("146, 0, WORDS, 2", "BUFFER, 9, BUFFER + 9, size - 9", 4_000_000),
        ("102, 9, WORDS", "0, BUFFER, size, 0", 4_000_000),
        ("345, 0, WORDS, 1, 0", "0, 0, WORDS + 32, 1, 0, 0, 0, 0, BUFFER, size", 1),
    ],
    ids=["write", "writev", "socketcall", "sendmmsg"],
)
def test_send_of_a_32_bit_program_is_complete(run_python, arguments, words, result):
    code = f"print(run_i386_call([{arguments}], [{words}], data, read_slowly)[0])"
    assert run_python(I386_PROGRAM + code) == f"True\n{result}\n"


def test_receive_of_a_32_bit_program_is_complete(run_python):
    call = "run_i386_call([102, 10, WORDS], [0, BUFFER, size, socket.MSG_WAITALL], bytes(size), write_slowly)"
    assert run_python(f"{I386_PROGRAM}print({call} == (size, data))") == "True\n"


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


def test_send_is_complete_beside_other_threads_and_an_ignored_timer(run_python):
    code = """
import signal
def drain_socket():
    while True:
        remote.recv(1 << 16)
for _ in range(3):
    threading.Thread(target=drain_socket, daemon=True).start()
signal.signal(signal.SIGALRM, signal.SIG_IGN)
signal.setitimer(signal.ITIMER_REAL, 0.003, 0.003)
sizes, deadline = set(), time.monotonic() + 3
while time.monotonic() < deadline:
    sizes.add(local.send(data))
signal.alarm(0)
print(sizes == {len(data)})"""
    assert run_python(code) == "True\n"


@pytest.mark.parametrize(
    "start_timer",
    [
        "signal.signal(14, signal.SIG_IGN); signal.setitimer(0, 0.003, 0.003)",
        "signal.signal(14, slice); signal.setitimer(0, 0.003, 0.003); signal.signal(14, signal.SIG_IGN)",
        # timer_create with SIGWINCH, and timer_settime.
        "call(222, 1, struct.pack('8xi52x', 28), bytes(4)); call(223, 0, 0, struct.pack('8xq', 3_000_000) * 2, None)",
    ],
    ids=["ignored_first", "armed_first", "posix"],
)
def test_ignored_timer_shortens_no_send_beside_threads_that_look_up_paths(run_python, start_timer):
    code = f"""
import ctypes, struct
def drain_socket():
    while remote.recv(1 << 16):
        os.path.exists("marker")
for _ in range(3):
    threading.Thread(target=drain_socket, daemon=True).start()
call = ctypes.CDLL(None).syscall
{start_timer}
print({{local.send(data) for _ in range(30)}}, flush=True)
os._exit(0)"""
    assert run_python(code) == "{4000000}\n"


@pytest.mark.parametrize(
    "start_timer",
    [
        "signal.alarm(600)",
        "start_thread(); signal.alarm(1); wait_for_signal()",
        "start_thread(); signal.setitimer(0, 0.1); wait_for_signal()",
    ],
    ids=["single_thread", "expired_alarm", "expired_setitimer"],
)
def test_ignored_timer_that_can_shorten_no_transfer_causes_no_stops(worker, start_timer):
    code = f"""
import resource
def start_thread():
    threading.Thread(target=time.sleep, args=[600], daemon=True).start()
def wait_for_signal():
    while not signals:
        time.sleep(0.01)
signals = []
signal.signal(14, lambda number, _: signals.append(number))
{start_timer}
signal.signal(14, signal.SIG_IGN)
for _ in range(20_000):
    os.getppid()
print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw)"""
    assert int(worker.read_stdout(f"python3 -c {shlex.quote(PRELUDE + code)}")) < 10_000
