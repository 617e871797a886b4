"""Starts, finds and stops the process groups of local nodes."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import psutil

from forerun.cluster.state import NodeEntry

STOP_TIMEOUT_S = 5.0
_KILL_TIMEOUT_S = 30.0
_POLL_INTERVAL_S = 0.02
_LAUNCH_ID_VARIABLE = "FORERUN_LAUNCH_ID"


def spawn_module(
    module: str, arguments: list[str], stderr_file: Path, launch_id: str = "", has_aws_variables: bool = False
) -> subprocess.Popen[bytes]:
    """Run a Python module in a new session, with a pipe as its stdin."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if has_aws_variables or not name.startswith("AWS_") or name == "AWS_CA_BUNDLE"
    }
    with open(os.open(stderr_file, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as stderr:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", module, *arguments],
            stdin=subprocess.PIPE,
            stdout=stderr,
            stderr=stderr,
            bufsize=0,
            env={**environment, "OPENBLAS_NUM_THREADS": "1", _LAUNCH_ID_VARIABLE: launch_id},
            start_new_session=True,
        )


def is_node_running(node: NodeEntry) -> bool:
    """Return whether the node's main process exists, paused or not."""
    return node.pid is not None and _has_launch_id(node.pid, node.launch_id)


def stop_nodes(nodes: Collection[NodeEntry], timeout_s: float = STOP_TIMEOUT_S) -> None:
    """Interrupt nodes, kill what remains of their process groups after timeout_s, and wait until they are gone."""
    launch_ids = {node.pid: node.launch_id for node in nodes if node.pid is not None}
    pgids = {pgid for pid, pgid in _list_members(launch_ids) if _has_launch_id(pid, launch_ids[pgid])}
    try:
        if timeout_s > 0:
            for pgid in pgids:
                with suppress(ProcessLookupError):
                    os.kill(pgid, signal.SIGINT)
                    os.killpg(pgid, signal.SIGCONT)
            _wait_for_process_groups(pgids, timeout_s)
    finally:
        for pgid in pgids:
            with suppress(ProcessLookupError):
                os.killpg(pgid, signal.SIGKILL)
        _wait_for_process_groups(pgids, _KILL_TIMEOUT_S)


def _wait_for_process_groups(pgids: set[int], timeout_s: float) -> None:
    """Remove each process group from pgids as soon as it is empty, because its id can be reused from then on."""
    deadline = time.monotonic() + timeout_s
    while pgids and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)
        pgids.intersection_update([pgid for _, pgid in _list_members(pgids)])


def _list_members(pgids: Collection[int]) -> list[tuple[int, int]]:
    """Return (pid, process group) for the live processes in pgids."""
    members = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if (pgid := os.getpgid(pid)) in pgids:
                process = psutil.Process(pid)
                # The other threads of a zombie hold its sockets and locks until they have exited too.
                if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    members.append((pid, pgid))
    return members


def _has_launch_id(pid: int, launch_id: str) -> bool:
    try:
        return psutil.Process(pid).environ().get(_LAUNCH_ID_VARIABLE) == launch_id
    except (OSError, psutil.Error):
        return False
