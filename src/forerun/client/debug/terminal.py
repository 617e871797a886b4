"""Connects a shell in a sandbox to the caller's streams."""

import os
import select
import termios
import threading
import tty
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

from forerun.worker.request import Slot

_READ_BYTES = 1 << 16
_RESIZE_POLL_INTERVAL_S = 0.1  # Only the main thread could handle SIGWINCH.


class Terminal(Slot):
    """Passes streams to a shell unchanged. As the shell's Slot, it learns when the inputs are ready."""

    def __init__(self, shell_fds: Sequence[int]) -> None:
        self.shell_fds = list(shell_fds)

    def close(self) -> None:
        """Call this once the shell has ended."""


class _PseudoTerminal(Terminal):
    """Job control needs a terminal that belongs to the sandbox's session, so a thread relays to the caller's."""

    def __init__(self, standard_fds: Sequence[int]) -> None:
        self._terminal_fd = standard_fds[0]
        self._output_fd = next((fd for fd in standard_fds[1:] if os.isatty(fd)), self._terminal_fd)
        self._attributes = termios.tcgetattr(self._terminal_fd)
        self._master_fd, slave_fd = os.openpty()
        termios.tcsetattr(slave_fd, termios.TCSANOW, self._attributes)
        os.set_blocking(self._master_fd, False)
        super().__init__([slave_fd if os.isatty(fd) else fd for fd in standard_fds])
        self._has_ended = False
        self._thread = threading.Thread(target=self._relay_data, name="terminal", daemon=True)

    async def acquire(self) -> None:
        self._copy_window_size()
        tty.setraw(self._terminal_fd, termios.TCSANOW)  # Until now, Ctrl-C has interrupted the download.
        self._thread.start()

    def close(self) -> None:
        self._has_ended = True
        if self._thread.is_alive():
            self._thread.join()
        with suppress(termios.error):  # The terminal has hung up.
            termios.tcsetattr(self._terminal_fd, termios.TCSADRAIN, self._attributes)
        os.close(self.shell_fds[0])
        os.close(self._master_fd)

    def _copy_window_size(self) -> None:
        termios.tcsetwinsize(self._master_fd, termios.tcgetwinsize(self._terminal_fd))

    def _relay_data(self) -> None:
        pending_input = b""
        with suppress(OSError, termios.error), open(self._output_fd, "wb", closefd=False) as output:
            while True:
                has_ended = self._has_ended
                readers = [self._master_fd] if pending_input or has_ended else [self._master_fd, self._terminal_fd]
                writers = [self._master_fd] if pending_input else []
                readable, writable, _ = select.select(readers, writers, [], _RESIZE_POLL_INTERVAL_S)
                if self._master_fd in readable:
                    output.write(os.read(self._master_fd, _READ_BYTES))
                    output.flush()
                elif has_ended:
                    return
                if writable:
                    pending_input = pending_input[os.write(self._master_fd, pending_input) :]
                elif self._terminal_fd in readable and not (pending_input := os.read(self._terminal_fd, _READ_BYTES)):
                    return
                self._copy_window_size()


@contextmanager
def connect_terminal(standard_fds: Sequence[int]) -> Iterator[Terminal]:
    terminal = _PseudoTerminal(standard_fds) if os.isatty(standard_fds[0]) else Terminal(standard_fds)
    try:
        yield terminal
    finally:
        terminal.close()
