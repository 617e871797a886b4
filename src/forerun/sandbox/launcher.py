"""The caller's side of the launcher: starts it on demand, and has its supervisors run commands."""

import asyncio
import itertools
import marshal
import os
import select
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Any

import forerun
from forerun.blocking import run_blocking, wait_for_completion
from forerun.concurrency import TaskSet
from forerun.errors import ForerunError
from forerun.programs import find_program
from forerun.sandbox.directory import remove_tree
from forerun.sandbox.protocol import (
    CONTINUE,
    END,
    LENGTH_BYTES,
    READY_MESSAGE,
    SANDBOX_HOST_NAME,
    SANDBOX_USER_ID,
    Launch,
    ProcessResult,
    encode_message,
)

# A worker without commands keeps no second Python process in memory.
LAUNCHER_IDLE_TIMEOUT_S = 30.0
MAX_IDLE_SUPERVISOR_COUNT = 32  # Or as many as are in use.
# All sandboxes queue for one lock of the kernel, and a worker can cancel executions faster than that admits them.
MAX_ABORTING_COUNT = 16

_EXIT_TIMEOUT_S = 10
_FULL_QUEUE_DELAY_S = 0.01
_RECEIVE_BYTES = 1 << 16
_LAUNCHER_CODE = """
import sys
sys.path.append(sys.argv[1])
from forerun.sandbox.server import serve_worker
serve_worker(sys.argv[2:])
"""
_BUBBLEWRAP_OPTIONS = (
    *("--unshare-all", "--unshare-user", "--new-session", "--as-pid-1", "--cap-add", "ALL", "--dev-bind", "/", "/"),
    *("--uid", str(SANDBOX_USER_ID), "--gid", str(SANDBOX_USER_ID), "--hostname", SANDBOX_HOST_NAME),
)

_numbers = itertools.count()


def build_launcher_command(has_network: bool) -> list[str]:
    """Blocks."""
    package_parent = Path(forerun.__file__).parent.parent
    return [
        *(str(find_program("bwrap", "bubblewrap")), *_BUBBLEWRAP_OPTIONS, *["--share-net"] * has_network),
        *(sys.executable, "-I", "-S", "-X", "utf8", "-c", _LAUNCHER_CODE, str(package_parent)),
        *["network"] * has_network,
    ]


class SupervisorConnection:
    def __init__(self, connection: socket.socket, directory: Path) -> None:
        self.directory = directory  # As in Launch.
        self.is_open = True
        self.is_busy = False  # It has got a message whose answer nobody has taken.
        self._connection = connection
        self._loop = asyncio.get_running_loop()
        self._received = bytearray()
        self._answers: deque[tuple[Any, ...]] = deque()
        self._has_received = asyncio.Event()
        self._on_result: Callable[[ProcessResult], None] | None = None
        connection.setblocking(False)
        self._loop.add_reader(connection.fileno(), self._receive_data)

    async def prepare_command(self, launch: Launch) -> ProcessResult | None:
        """Have the supervisor stage the files and complete the sandbox. Returns a result only if it could not."""
        self.is_busy = True
        with suppress(ConnectionError):  # A supervisor without a sandbox answers without reading.
            await self._loop.sock_sendall(self._connection, encode_message(launch))
        fields = await self._take_answer()
        return ProcessResult("lost") if fields is None else ProcessResult(*fields) if fields else None

    def start_step(self, on_result: Callable[[ProcessResult], None] | None = None) -> None:
        """Start the script, or after it the collection. on_result is called at once, and before any task resumes."""
        self._on_result = on_result
        self._send_short_message(CONTINUE)

    async def wait_for_result(self) -> ProcessResult:
        return ProcessResult(*await self._take_answer() or ["lost"])

    async def collect_outputs(self, result: ProcessResult) -> ProcessResult:
        self.start_step()
        if (collected := await self.wait_for_result()).outcome != "lost":
            return collected
        detail = f"the supervisor ended during the collection of the outputs: {collected.detail or 'it was killed'}"
        return result._replace(outcome="io-error", detail=detail)

    async def end_execution(self) -> bool:
        """Wait until the processes and the mounts are gone. Returns whether the supervisor takes another Launch."""
        self._on_result = None
        if not self.is_busy:
            self._send_short_message(END)
            if await self._take_answer() == END:
                return True
        self._connection.shutdown(socket.SHUT_WR)
        while self.is_open:
            await self._wait_for_data()
        return False

    def close(self) -> None:
        self._loop.remove_reader(self._connection.fileno())
        self._connection.close()

    def _send_short_message(self, message: tuple[object, ...]) -> None:
        """message is short, and the supervisor has read all earlier ones, so this cannot block."""
        self.is_busy = True
        with suppress(ConnectionError):
            self._connection.send(encode_message(message))

    async def _take_answer(self) -> tuple[Any, ...] | None:
        """Return its fields, or None if the supervisor has exited."""
        while not self._answers:
            if not self.is_open:
                return None
            await self._wait_for_data()
        self.is_busy = False
        return self._answers.popleft()

    async def _wait_for_data(self) -> None:
        self._has_received.clear()
        await self._has_received.wait()

    def _receive_data(self) -> None:
        try:
            self._received += (data := self._connection.recv(_RECEIVE_BYTES))
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if not data:
            self.is_open = False
            self._loop.remove_reader(self._connection.fileno())
        self._has_received.set()
        while len(self._received) >= (end := LENGTH_BYTES + int.from_bytes(self._received[:LENGTH_BYTES])):
            self._answers.append(fields := marshal.loads(self._received[LENGTH_BYTES:end]))
            del self._received[:end]
            on_result, self._on_result = self._on_result, None
            if on_result and fields:
                on_result(ProcessResult(*fields))


class Launcher:
    """Keeps a launcher process running while it is in use. If has_network, its commands have the host's network."""

    def __init__(self, scratch_root: Path, has_network: bool) -> None:
        self._scratch_root = scratch_root
        self._has_network = has_network
        self._process: _LauncherProcess | None = None  # A replaced one keeps running until its last command has ended.
        self._lock = asyncio.Lock()
        self._idle_timer: asyncio.TimerHandle | None = None
        self._aborts: set[asyncio.Task[None]] = set()
        self._end_tasks, self._stop_tasks = TaskSet(), TaskSet()

    async def take_supervisor(self, standard_fds: Sequence[int], holds: AsyncExitStack) -> SupervisorConnection:
        """Closing holds ends the execution and deletes its files. It waits for that only after an exception.

        standard_fds, if any, become the command's stdin, stdout and stderr.
        """

        async def end_execution(error_type: object, *_: object) -> None:
            timeout_s = _EXIT_TIMEOUT_S if error_type else None  # A process may be stopped, or hang in a filesystem.
            task = self._end_tasks.start_task(process.return_supervisor(supervisor, timeout_s))
            task.add_done_callback(lambda _: self._remove_user(process))
            if error_type:
                self._aborts.add(task)
                task.add_done_callback(self._aborts.remove)
                await wait_for_completion(task, lambda: None)

        async with self._lock:
            while len(self._aborts) >= MAX_ABORTING_COUNT:
                await asyncio.wait(self._aborts, return_when=asyncio.FIRST_COMPLETED)
            process = await self._get_current_process()
            supervisor = await process.take_supervisor(standard_fds)
        process.user_count += 1
        holds.push_async_exit(end_execution)
        return supervisor

    def retire_process(self) -> None:
        """Stop the launcher process once its commands have ended."""
        process, self._process = self._process, None
        if process:
            process.close_idle_supervisors()
            self._stop_if_unused(process)

    async def close(self) -> None:
        self.retire_process()
        await self._end_tasks.cancel_tasks()
        await self._stop_tasks.wait_for_tasks()

    async def _get_current_process(self) -> "_LauncherProcess":
        """A failed start is not cached, so a repaired host needs no restart of the worker."""

        def start_process() -> "_LauncherProcess":
            self._process = _LauncherProcess(
                command, self._scratch_root
            )  # Set here, because a cancelled caller gets no result.
            return self._process

        if self._process and not self._process.is_outdated():
            return self._process
        self.retire_process()
        self._restart_idle_timer()
        command = await asyncio.to_thread(build_launcher_command, self._has_network)
        return await run_blocking(start_process)

    def _remove_user(self, process: "_LauncherProcess") -> None:
        process.user_count -= 1
        self._stop_if_unused(process)

    def _stop_if_unused(self, process: "_LauncherProcess") -> None:
        if process.user_count:
            return
        if process is self._process:
            self._restart_idle_timer()
        else:
            process.close_idle_supervisors()
            self._stop_tasks.start_task(run_blocking(process.stop))

    def _restart_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        self._idle_timer = asyncio.get_running_loop().call_later(LAUNCHER_IDLE_TIMEOUT_S, self._retire_if_idle)

    def _retire_if_idle(self) -> None:
        if self._lock.locked():
            self._restart_idle_timer()
        elif self._process and not self._process.user_count:
            self.retire_process()


class _LauncherProcess:
    def __init__(self, command: list[str], scratch_root: Path) -> None:
        """Block until the launcher is ready, or raise ForerunError."""
        self.user_count = 0
        self._scratch_root = scratch_root
        self._unused_directories: list[Path] = []  # Of the supervisors that were idle at their end.
        self._idle_supervisors: list[SupervisorConnection] = []
        self._mount_table = open("/proc/self/mounts", "rb", buffering=0)  # noqa: SIM115
        self._socket, launcher_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._poller = select.poll()
        self._poller.register(self._mount_table, select.POLLPRI)
        self._poller.register(self._socket, select.POLLIN)
        with launcher_end:
            self._process = subprocess.Popen(
                command,
                env={name: value for name, value in os.environ.items() if name == "LD_LIBRARY_PATH"},
                cwd="/",
                stdin=launcher_end.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                start_new_session=True,  # The supervisors must survive a SIGKILL to the worker's process group.
            )
        assert self._process.stderr is not None
        with self._process.stderr as stderr:
            if self._socket.recv(_RECEIVE_BYTES) != READY_MESSAGE:
                self.stop()
                message = stderr.read().decode(errors="replace").strip()
                raise ForerunError(message or f"the launcher exited with status {self._process.returncode}")
        self._socket.setblocking(False)

    def is_outdated(self) -> bool:
        """Return whether the launcher has ended, or the host's mounts have changed. It follows only shared mounts."""
        return bool(self._poller.poll(0))

    async def take_supervisor(self, standard_fds: Sequence[int]) -> SupervisorConnection:
        while self._idle_supervisors and not standard_fds:
            if (supervisor := self._idle_supervisors.pop()).is_open:
                return supervisor
            self._close_idle_supervisor(supervisor)
        while True:
            connection, supervisor_end = socket.socketpair()
            with supervisor_end, suppress(BlockingIOError):
                with suppress(ConnectionError):  # The launcher was just killed, so the supervisor counts as lost.
                    socket.send_fds(self._socket, [b"f"], [supervisor_end.fileno(), *standard_fds])
                return SupervisorConnection(connection, self._scratch_root / f"supervisor-{next(_numbers)}")
            connection.close()
            await asyncio.sleep(_FULL_QUEUE_DELAY_S)

    async def return_supervisor(self, supervisor: SupervisorConnection, timeout_s: float | None) -> None:
        """Only one process at a time deletes files of the supervisor's directory. See journal/real-directory.md."""
        is_reusable = False
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    is_reusable = await supervisor.end_execution()
        finally:
            max_idle_count = max(MAX_IDLE_SUPERVISOR_COUNT, self.user_count)
            if is_reusable := is_reusable and len(self._idle_supervisors) < max_idle_count:
                self._idle_supervisors.append(supervisor)
            else:
                supervisor.close()
        if not is_reusable:
            await run_blocking(remove_tree, supervisor.directory)

    def close_idle_supervisors(self) -> None:
        while self._idle_supervisors:
            self._close_idle_supervisor(self._idle_supervisors.pop())

    def _close_idle_supervisor(self, supervisor: SupervisorConnection) -> None:
        supervisor.close()
        self._unused_directories.append(supervisor.directory)

    def stop(self) -> None:
        self._mount_table.close()
        self._socket.close()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(_EXIT_TIMEOUT_S)
        self._process.kill()
        self._process.wait()
        for directory in self._unused_directories:
            remove_tree(directory)
