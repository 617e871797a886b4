"""A task with `network` has the host's network, in the same sandbox."""

import socket
import subprocess
import sys

import pytest

from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import create_command

# It runs in a network namespace that has only a loopback interface, with its own name server and resolver files.
RESOLVER_SCRIPT = r"""
import asyncio, pathlib, socket, subprocess, sys, threading
from forerun.sandbox.linux import enable_loopback
from tests.unit.executor.harness import Harness
from tests.unit.executor.test_network import read_stdout

def answer_queries(server):
    while True:
        query, address = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        record = bytes.fromhex("c00c 0001 0001 00000000 0004 7f000007") * question.endswith(b"\0\1\0\1")
        server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, bool(record), 0, 0, 0, 0]) + question + record, address)

enable_loopback()
(server := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.2", 53))
threading.Thread(target=answer_queries, args=[server], daemon=True).start()
directory = pathlib.Path(sys.argv[1])
for name, text in {"resolv.conf": "nameserver 127.0.0.2\n", "hosts": "127.0.0.8 listed.test"}.items():
    (directory / name).write_text(text)
    subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
with asyncio.Runner() as runner:
    harness = Harness(runner, directory)
    worker = harness.start_worker()
    command = "for name in served.test listed.test forerun; do getent hosts $name || echo none; done | cut -d ' ' -f 1"
    print(*(read_stdout(worker, command, has_network) for has_network in (True, False)))
    harness.close()
"""


def read_stdout(worker, command, has_network, **options):
    request = create_command(f"exec > out; {command}", **options)
    request.spec.network = has_network
    return worker.read_file(worker.run(request).output.files[0]).decode()


@pytest.mark.parametrize("has_image", [False, True])
def test_only_a_task_with_network_reaches_it(harness, worker, has_image):
    image = harness.store_file("image", create_image([create_base_layer()])) if has_image else None
    with socket.create_server(("127.0.0.1", 0)) as server:
        command = f"if (: > /dev/tcp/localhost/{server.getsockname()[1]}); then echo connected; fi"
        outputs = [read_stdout(worker, command, has_network, image=image) for has_network in (False, True) * 2]
    assert outputs == ["", "connected\n"] * 2


def test_task_with_network_sees_the_same_files_and_has_no_privileges(worker):
    command = "uname -n; id; ls -A / /tmp /etc; grep -E '^(Cap|NoNewPrivs)' /proc/self/status; echo /proc/[0-9]*"
    assert read_stdout(worker, command, has_network=True) == read_stdout(worker, command, has_network=False)


@pytest.mark.usefixtures("require_mount_namespaces")
def test_task_with_network_resolves_names_like_its_host(tmp_path, pytestconfig):
    command = ["unshare", "-Urmn", sys.executable, "-c", RESOLVER_SCRIPT, tmp_path]
    addresses = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True).split()
    assert addresses == ["127.0.0.7", "127.0.0.8", "127.0.0.1", "none", "none", "127.0.0.1"]
