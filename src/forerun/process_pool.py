"""Calls a function in parallel processes.

multiprocessing does not fit a library call: fork is unsafe while the caller has threads, and the other start methods
import the caller's __main__ again. These processes run this module instead.
"""

import fcntl
import gc
import os
import pickle
import signal
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from typing import TypeVar

from forerun.errors import ForerunError

T = TypeVar("T")
R = TypeVar("R")

_PIPE_BYTES = 1 << 20
_PENDING_ITEMS_PER_PROCESS = 2


def map_in_processes(function: Callable[[T], R], items: Iterable[T], process_count: int) -> Generator[R, None, None]:
    """Like map, but reads a bounded number of items ahead. function, items, results and errors are pickled."""
    if process_count < 2:
        yield from map(function, items)
        return
    with closing(ProcessPool(process_count)) as pool:
        pending: deque[Future[R]] = deque()
        for item in items:
            pending.append(pool.submit_call(function, item))
            if len(pending) > process_count * _PENDING_ITEMS_PER_PROCESS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


class ProcessPool:
    """A thread pool in which each thread drives one process."""

    def __init__(self, process_count: int) -> None:
        self._executor = ThreadPoolExecutor(process_count, "forerun-process")
        self._processes: dict[int, subprocess.Popen[bytes]] = {}  # By thread id.

    def close(self) -> None:
        for waits in False, True:  # The first pass ends the calls in progress. A thread may start its process later.
            self._executor.shutdown(waits, cancel_futures=True)
            for process in list(self._processes.values()):
                process.kill()
        for process in self._processes.values():
            with suppress(BrokenPipeError), process:  # Closes the pipes and waits.
                pass

    def submit_call(self, function: Callable[[T], R], item: T) -> Future[R]:
        return self._executor.submit(self._call_function, function, item)

    def _call_function(self, function: Callable[[T], R], item: T) -> R:
        thread_id = threading.get_ident()
        if thread_id not in self._processes:
            self._processes[thread_id] = _start_process()
        process = self._processes[thread_id]
        assert process.stdin and process.stdout
        try:
            pickle.dump((function, item), process.stdin)
            process.stdin.flush()
            result: R | Exception = pickle.load(process.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError) as error:
            process.kill()
            raise ForerunError(f"child process {process.pid} ended with status {process.wait()}") from error
        if isinstance(result, Exception):
            raise result
        return result


def _start_process() -> subprocess.Popen[bytes]:
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", __name__],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": os.pathsep.join(map(str, sys.path)), "PYTHONUNBUFFERED": ""},
        process_group=0,  # Ctrl-C reaches only the parent, which then closes the pool.
    )
    assert process.stdout
    if sys.platform == "linux":
        # A pipe that holds a whole message saves a wait for the GIL per 64 KiB. The user's quota may refuse it.
        with suppress(PermissionError):
            fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
    return process


def _serve_calls() -> None:
    """Answer each call on stdin, until the parent closes it or exits."""
    gc.disable()  # Most objects of a call belong to its result, so it is cheaper to collect after the call.
    while True:
        try:
            function, item = pickle.load(sys.stdin.buffer)
        except (EOFError, pickle.UnpicklingError):
            return
        try:
            reply = pickle.dumps(function(item))
        except Exception as error:
            reply = pickle.dumps(error)
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Not during the call, which may write to a closed socket.
        sys.stdout.buffer.write(reply)
        sys.stdout.buffer.flush()
        signal.signal(signal.SIGPIPE, signal.SIG_IGN)
        gc.collect(0)


if __name__ == "__main__":
    _serve_calls()
