"""Clients that die, and peers that send invalid frames. run_cluster checks each history against P1 to P5."""

import itertools
import socket
import struct
import subprocess
import sys
from contextlib import suppress

from forerun.config import load_cluster_config
from forerun.messages.peer import PeerHello
from forerun.messages.worker import Draining, Hello
from forerun.net.address import parse_address
from forerun.net.framing import MAX_FRAME_BYTES, encode_frame
from forerun.net.handshake import GREETING
from forerun.net.tls import Role, create_context
from tests.faults.load import DAY_MS, create_task, generate_tasks
from tests.faults.recorder import retry_operation
from tests.harness.support import TIMEOUT_S, wait_until

# Runs the command line, which receives SIGKILL right after the n-th frame that it sends or file that it renames.
CRASHING_CLIENT = """
import itertools, os, signal, sys
from forerun.cli.main import main
from forerun.net.connection import Connection

crash_step, steps = int(sys.argv.pop(1)), itertools.count(1)

def count_calls(function):
    def call_function(*arguments, **keywords):
        result = function(*arguments, **keywords)
        if next(steps) == crash_step:
            os.kill(os.getpid(), signal.SIGKILL)
        return result
    return call_function

Connection.send_frame, os.replace, os.rename = map(count_calls, (Connection.send_frame, os.replace, os.rename))
main()
"""


def run_crashing_client(cluster, operation, crash_step, *arguments):
    command = [
        sys.executable,
        "-c",
        CRASHING_CLIENT,
        str(crash_step),
        *arguments,
        "--cluster",
        cluster.config_directory,
    ]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert process.returncode in (0, -9), process.stderr
    operation.outcome = "ok" if process.returncode == 0 else "unknown"


def test_client_dies_at_each_step_of_submit_and_cancel(run_cluster):
    with run_cluster() as cluster:
        client = cluster.connect_client("client")
        crash_counts = {"submit": 0, "cancel": 0}
        for crash_step in itertools.count(1):
            job_id = f"job-{crash_step}"
            tasks = [*generate_tasks(job_id), create_task("unaudited", audit_delay_ms=DAY_MS)]
            job_file = client.write_job_file(job_id, tasks)
            with client.record_operation("submit", job_id, tasks=tasks) as submit:
                run_crashing_client(cluster, submit, crash_step, "submit", job_file, "--job-id", job_id)
            client.read_sink(job_id)
            assert retry_operation(client.submit_job, job_id, tasks).outcome == "ok"
            client.wait_for_commits(job_id, 1)
            assert retry_operation(client.submit_job, job_id, tasks).outcome == "ok"
            with client.record_operation("cancel", job_id) as cancel:
                run_crashing_client(cluster, cancel, crash_step, "cancel", job_id)
            client.read_state(job_id)
            assert retry_operation(client.cancel_job, job_id).state == "cancelled"
            client.read_sink(job_id)
            if submit.outcome == cancel.outcome == "ok":
                break
            for operation in (submit, cancel):
                crash_counts[operation.kind] += operation.outcome == "unknown"
        assert min(crash_counts.values()) > 0


def test_client_dies_repeatedly_during_an_export(run_cluster):
    with run_cluster() as cluster:
        cluster.start_load(client_count=1)
        for options in ([], ["--follow"]):
            job_id = f"job{''.join(options)}"
            client = cluster.connect_client(job_id)
            tasks = [create_task(f"task-{index}", sleep_ms=200, output_bytes=1 << 20) for index in range(30)]
            retry_operation(client.submit_job, job_id, tasks)
            client.wait_for_commits(job_id, 1 if options else len(tasks))
            ledger, output_directory = client.get_export_paths(job_id)
            arguments = ["results", job_id, "--ledger", ledger, "--output-dir", output_directory, *options]
            file_counts = []
            for crash_step in (round(1.5**exponent) for exponent in itertools.count(5)):
                with client.record_operation("export", job_id) as export:
                    run_crashing_client(cluster, export, crash_step, *arguments)
                file_counts.append(len(export.files))
                if export.outcome == "ok":
                    break
            assert file_counts[-1] == len(tasks)
            assert any(0 < count < len(tasks) for count in file_counts)
            client.finish_job(job_id)


def send_until_closed(config, data):
    """Send data to the first scheduler after a valid handshake. Raises TimeoutError if the connection stays open."""
    with (
        socket.create_connection(parse_address(config.schedulers[0].address), TIMEOUT_S) as plain_socket,
        create_context(config.credentials, server_side=False).wrap_socket(plain_socket) as tls_socket,
    ):
        tls_socket.sendall(GREETING)
        assert tls_socket.recv(len(GREETING)) == GREETING
        with suppress(ConnectionError):
            tls_socket.sendall(data)
            wait_until(lambda: not tls_socket.recv(1 << 16))


def test_invalid_frames_close_only_their_connection(run_cluster):
    invalid_frames = [
        struct.pack(">I", MAX_FRAME_BYTES + 1),
        struct.pack(">I", 0),
        struct.pack(">I", 4) + b"\xc1" * 4,  # A reserved MessagePack type.
        struct.pack(">I", 5) + b"\xdd\xff\xff\xff\xff",  # An array of 2**32 - 1 absent items.
        struct.pack(">I", 100_000) + b"\x91" * 100_000,  # Nested arrays.
        encode_frame([["no such message"]]),
        encode_frame("text"),
    ]
    hello = encode_frame([Hello("worker-extra", "host", 1, 1, "127.0.0.1:0")])
    frames_by_role = {
        Role.CLIENT: invalid_frames,
        Role.SCHEDULER: [
            *invalid_frames,
            *(encode_frame([PeerHello(name)]) for name in ("unknown", "store-0", "scheduler-0")),
        ],
        Role.WORKER: [
            *invalid_frames,
            *(hello + frame for frame in invalid_frames),
            encode_frame([Draining()]),
            encode_frame([Hello("worker-extra", "host", 0, 1, "127.0.0.1:0")]),
        ],
    }
    with run_cluster() as cluster:
        load = cluster.start_load()

        def count_disconnections():
            return sum(cluster.count_messages(name, "no connection to scheduler") for name in cluster.nodes)

        initial_count = count_disconnections()
        for role, frames in frames_by_role.items():
            for frame in frames:
                send_until_closed(load_cluster_config(cluster.config_directory, role), frame)
        load.wait_until_mid_job()
        assert count_disconnections() == initial_count
