"""The worker's side of the launcher: starts it on demand, and has its supervisors run commands."""

import asyncio
import marshal
import os
import select
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Any

import forerun
from forerun.blocking import run_blocking, wait_for_completion
from forerun.concurrency import TaskSet
from forerun.worker.command.launcher.protocol import (
    COLLECT_MESSAGE,
    FORK_MESSAGE,
    INTERCEPTING_MESSAGE,
    LENGTH_BYTES,
    READY_MESSAGE,
    REFRESH_AND_FORK_MESSAGE,
    START_MESSAGE,
    Collection,
    Launch,
    ProcessResult,
    encode_message,
)

# A worker without commands keeps no second Python process and no copy of /etc in memory.
LAUNCHER_IDLE_TIMEOUT_S = 30.0
# A launcher forks about 400 supervisors a second, so a worker with many slots has several.
MAX_SUPERVISORS_PER_LAUNCHER = 96

_EXIT_TIMEOUT_S = 10
_FULL_QUEUE_DELAY_S = 0.01
_RECEIVE_BYTES = 1 << 16
_LAUNCHER_CODE = """
import sys
sys.path.append(sys.argv[1])
from forerun.worker.command.launcher.server import serve_worker
serve_worker(sys.argv[2:])
"""


class LauncherError(Exception):
    """The launcher did not start."""


def build_launcher_command() -> list[str]:
    """Return the command line of a launcher for unconfined commands."""
    package_parent = Path(forerun.__file__).parent.parent
    return [sys.executable, "-I", "-S", "-X", "utf8", "-c", _LAUNCHER_CODE, str(package_parent)]


def _build_launcher_environment() -> dict[str, str]:
    environment = {"LD_BIND_NOW": "1"}  # Otherwise each supervisor would resolve symbols again.
    return environment | {name: value for name, value in os.environ.items() if name == "LD_LIBRARY_PATH"}


class SupervisorConnection:
    """A supervisor that waits for its command. can_intercept tells whether it will intercept system calls."""

    def __init__(self, connection: socket.socket, can_intercept: bool) -> None:
        self.can_intercept = can_intercept
        self._connection = connection
        self._loop = asyncio.get_running_loop()
        self._received = bytearray()
        self._has_answer = asyncio.Event()  # Stays set at the end of file.
        self._has_answer.set()
        self._is_open = True
        connection.setblocking(False)
        self._loop.add_reader(connection.fileno(), self._receive_data)

    async def prepare_command(self, launch: Launch) -> ProcessResult | None:
        """Have the supervisor stage the files and complete the sandbox. Returns a result only if it could not."""
        fields = await self._exchange_messages(encode_message(launch))
        return ProcessResult("lost") if fields is None else ProcessResult(*fields) if fields else None

    async def run_command(self) -> ProcessResult:
        fields = await self._exchange_messages(START_MESSAGE)
        return ProcessResult(*fields) if fields else ProcessResult("lost")

    async def collect_outputs(self) -> Collection:
        fields = await self._exchange_messages(COLLECT_MESSAGE)
        if fields and isinstance(fields[0], list):
            return Collection(*fields)
        return Collection([], io_error=f"the supervisor ended during the collection of the outputs: {fields}")

    async def close(self) -> None:
        """If the supervisor owes an answer, return once it has stopped writing files and the process tree is gone."""
        try:
            if not self._has_answer.is_set():
                self._connection.shutdown(socket.SHUT_WR)
                # The supervisor may be stopped, or wait for a process that hangs in a filesystem.
                self._loop.call_later(_EXIT_TIMEOUT_S, self._has_answer.set)
                await wait_for_completion(asyncio.create_task(self._has_answer.wait()), lambda: None)
        finally:
            self._loop.remove_reader(self._connection.fileno())
            self._connection.close()

    async def _exchange_messages(self, message: bytes) -> tuple[Any, ...] | None:
        """Return the fields of the answer to message, or None if the supervisor has died."""
        if self._is_open and not self._is_complete():  # A supervisor without a sandbox answers without reading.
            self._has_answer.clear()
            with suppress(ConnectionError):
                await self._loop.sock_sendall(self._connection, message)
            await self._has_answer.wait()
        if not self._is_complete():
            return None
        answer, self._received = self._received, bytearray()
        return tuple(marshal.loads(answer[LENGTH_BYTES:]))

    def _is_complete(self) -> bool:
        return len(self._received) >= LENGTH_BYTES + int.from_bytes(self._received[:LENGTH_BYTES])

    def _receive_data(self) -> None:
        try:
            data = self._connection.recv(_RECEIVE_BYTES)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        self._received += data
        if not data:
            self._is_open = False
            self._loop.remove_reader(self._connection.fileno())
        if not data or self._is_complete():
            self._has_answer.set()


class Launcher:
    """Keeps launcher processes running while they are in use. build_command may block."""

    def __init__(self, build_command: Callable[[], list[str]]) -> None:
        self._build_command = build_command
        self._processes: list[_LauncherProcess] = []
        # A replaced process stays here, and keeps running, until its last command has ended.
        self._connection_counts: Counter[_LauncherProcess] = Counter()
        self._lock = asyncio.Lock()
        self._idle_timer: asyncio.TimerHandle | None = None
        self._stop_tasks = TaskSet()

    async def start_supervisor(self, standard_fds: Sequence[int], holds: AsyncExitStack) -> SupervisorConnection:
        """The command's process tree is gone once holds has closed. standard_fds, if any, become its fds 0 to 2."""
        connection, supervisor_end = socket.socketpair()
        holds.callback(connection.close)
        with supervisor_end:
            process = await self._pass_descriptors([supervisor_end.fileno(), *standard_fds])
        self._connection_counts[process] += 1
        holds.callback(self._remove_connection, process)
        supervisor = SupervisorConnection(connection, process.can_intercept)
        holds.push_async_callback(supervisor.close)
        return supervisor

    def request_refresh(self) -> None:
        """Make the next command see the host's current /etc."""
        for process in self._processes:
            process.request_refresh()

    def stop_if_idle(self) -> None:
        if not self._lock.locked():
            self._retire_processes([each for each in self._processes if not self._connection_counts[each]])

    async def close(self) -> None:
        self._retire_processes(self._processes.copy())
        await self._stop_tasks.wait_for_tasks()

    def _remove_connection(self, process: "_LauncherProcess") -> None:
        self._connection_counts[process] -= 1
        if not self._connection_counts[process]:
            self._stop_if_replaced(process)
            self._restart_idle_timer()

    def _restart_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        self._idle_timer = asyncio.get_running_loop().call_later(LAUNCHER_IDLE_TIMEOUT_S, self.stop_if_idle)

    async def _pass_descriptors(self, fds: list[int]) -> "_LauncherProcess":
        """A failed start is not cached, so a repaired host needs no restart of the worker."""
        counts = self._connection_counts
        async with self._lock:
            while process := min(self._processes, key=counts.__getitem__, default=None):
                if counts[process] >= MAX_SUPERVISORS_PER_LAUNCHER:
                    break
                if not process.has_outdated_mounts():
                    with suppress(ConnectionError):  # The launcher was killed.
                        await process.pass_descriptors(fds)
                        return process
                self._retire_processes([process])
            command = await asyncio.to_thread(self._build_command)
            try:  # The thread adds the process, because a cancelled caller gets no result.
                await run_blocking(lambda: self._processes.append(_LauncherProcess(command)))
            finally:
                self._restart_idle_timer()
            await self._processes[-1].pass_descriptors(fds)
            return self._processes[-1]

    def _retire_processes(self, processes: list["_LauncherProcess"]) -> None:
        for process in processes:
            self._processes.remove(process)
            self._stop_if_replaced(process)

    def _stop_if_replaced(self, process: "_LauncherProcess") -> None:
        if process not in self._processes and not self._connection_counts[process]:
            del self._connection_counts[process]
            self._stop_tasks.start_task(run_blocking(process.stop))


class _LauncherProcess:
    def __init__(self, command: list[str]) -> None:
        """Block until the launcher is ready, or raise LauncherError."""
        self._mount_table = open("/proc/self/mounts", "rb", buffering=0)  # noqa: SIM115
        self._next_message = FORK_MESSAGE
        self._socket, launcher_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with launcher_end:
            self._process = subprocess.Popen(
                command,
                env=_build_launcher_environment(),
                cwd="/",
                stdin=launcher_end.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                start_new_session=True,  # The supervisors must survive a SIGKILL to the worker's process group.
            )
        assert self._process.stderr is not None
        with self._process.stderr as stderr:
            greeting = self._socket.recv(_RECEIVE_BYTES)
            self.can_intercept = greeting == INTERCEPTING_MESSAGE
            if greeting not in (READY_MESSAGE, INTERCEPTING_MESSAGE):
                self.stop()
                message = stderr.read().decode(errors="replace").strip()
                raise LauncherError(message or f"the launcher exited with status {self._process.returncode}")
        self._socket.setblocking(False)

    def has_outdated_mounts(self) -> bool:
        """Return whether the worker's mount table has changed. The launcher's copy follows only shared mounts."""
        poller = select.poll()
        poller.register(self._mount_table, select.POLLPRI)
        return bool(poller.poll(0))

    def request_refresh(self) -> None:
        self._next_message = REFRESH_AND_FORK_MESSAGE

    async def pass_descriptors(self, fds: list[int]) -> None:
        while True:
            try:
                socket.send_fds(self._socket, [self._next_message], fds)
                self._next_message = FORK_MESSAGE
                return
            except BlockingIOError:
                await asyncio.sleep(_FULL_QUEUE_DELAY_S)

    def stop(self) -> None:
        self._mount_table.close()
        self._socket.close()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(_EXIT_TIMEOUT_S)
        self._process.kill()
        self._process.wait()
