"""Follows the filesystems that are mounted in the host's roots. A sandbox does not receive a later one."""

import os
import select

from forerun.sandbox.remapped_paths import read_mounts
from forerun.worker.command.sandbox import list_host_roots
from forerun.worker.mounts.layout import is_inside


class MountTable:
    def __init__(self) -> None:
        self._fd = os.open("/proc/self/mountinfo", os.O_RDONLY)
        self._poller = select.poll()
        self._poller.register(self._fd, select.POLLPRI)
        self._mounts: set[tuple[str, str, str]] | None = None

    def list_mounts(self) -> set[tuple[str, str, str]]:
        """Return items of read_mounts. The table is read only after the kernel has signalled a change."""
        if self._poller.poll(0) or self._mounts is None:
            self._mounts = {each for each in read_mounts(os.getpid()) if is_inside(each[2], *list_host_roots())}
        return self._mounts

    def close(self) -> None:
        os.close(self._fd)
