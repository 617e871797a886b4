"""Reuses network namespaces, which cost the kernel more to create and destroy than the other namespaces together.

A command has no capability in its namespace, so it cannot configure it. What it can leave behind, such as a connection
in TIME_WAIT or a socket in flight, shows in /proc/net. See journal/sandbox-cpu.md.
"""

import os

from forerun.worker.command.launcher import linux

_MAX_NAMESPACE_COUNT = 256  # Each takes a descriptor.
_STATE_FILE_NAMES = ("dev", "snmp", "snmp6", "ip6_flowlabel")


class NetworkNamespacePool:
    """A namespace has only a loopback interface, and serves one supervisor at a time."""

    def __init__(self) -> None:
        self._supervisor_pids: dict[int, int] = {}  # By namespace descriptor, the least recently assigned first.
        self._state_paths = [path for name in _STATE_FILE_NAMES if os.path.exists(path := f"/proc/self/net/{name}")]
        self._initial_state: list[bytes] = []

    def fork_in_namespace(self) -> int:
        """Like os.fork, but the child has an unused network namespace. It must become PID 1 of a PID namespace."""
        namespace_fd = self._enter_unused_namespace()
        try:
            pid = os.fork()
        except OSError:
            os.close(namespace_fd)
            raise
        if pid == 0:
            for fd in (namespace_fd, *self._supervisor_pids):
                os.close(fd)
        elif len(self._supervisor_pids) < _MAX_NAMESPACE_COUNT:
            self._supervisor_pids[namespace_fd] = pid
        else:
            os.close(namespace_fd)
        return pid

    def _enter_unused_namespace(self) -> int:
        for fd, pid in list(self._supervisor_pids.items()):
            if not _is_process_alive(pid):  # PID 1 outlasts every other process of its namespace.
                linux.enter_namespace(fd)
                is_unused = self._read_state() == self._initial_state
                del self._supervisor_pids[fd]
                if is_unused:
                    return fd
                os.close(fd)
        linux.unshare_namespaces(linux.CLONE_NEWNET)
        linux.enable_loopback()
        self._initial_state = self._initial_state or self._read_state()
        return os.open("/proc/self/ns/net", os.O_RDONLY)

    def _read_state(self) -> list[bytes]:
        socket_count = _read_file("/proc/self/net/sockstat").partition(b"\n")[0]  # Later lines have the host's totals.
        return [socket_count, *map(_read_file, self._state_paths)]


def _read_file(path: str) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.readall()


def _is_process_alive(pid: int) -> bool:
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return False
    return True
