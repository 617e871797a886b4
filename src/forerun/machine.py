"""The resources that this process may use."""

import ctypes
import os
import resource
from contextlib import suppress
from pathlib import Path

ARCHITECTURE = {"x86_64": "amd64", "aarch64": "arm64"}.get(os.uname().machine, os.uname().machine)  # As in OCI images.

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_TASK_MEMORY_SHARE = 0.8
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def get_core_count() -> int:
    quotas = [max(1, quota // period) for quota, period in _read_cgroup_limits("cpu.max")]
    return min([len(os.sched_getaffinity(0)), *quotas])


def get_task_memory_mb() -> int:
    """Return the memory that tasks may use in all, which leaves a share for the nodes and the page cache."""
    physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    limit_bytes = min([physical_bytes, *(limit for (limit,) in _read_cgroup_limits("memory.max"))])
    return int(limit_bytes * _TASK_MEMORY_SHARE) >> 20


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def limit_malloc_arenas() -> None:
    """Make threads share one arena. Otherwise each pool thread keeps its own freed buffers; see journal/soak.md."""
    _set_malloc_option(_M_ARENA_MAX, 1)


def fix_mmap_threshold() -> None:
    """Return large freed arrays to the system. By default glibc raises the threshold as it goes, and keeps them."""
    _set_malloc_option(_M_MMAP_THRESHOLD, 256 << 10)


def reuse_transfer_buffers() -> None:
    """Reuse the memory of 1 MiB pieces instead of faulting in new pages for each; see journal/broadcast.md."""
    _set_malloc_option(_M_MMAP_THRESHOLD, 2 << 20)
    _set_malloc_option(_M_TRIM_THRESHOLD, 8 << 20)


def _set_malloc_option(option: int, value: int) -> None:
    with suppress(AttributeError):  # Only glibc has mallopt.
        ctypes.CDLL(None).mallopt(option, value)


def _read_cgroup_limits(file_name: str) -> list[list[int]]:
    """Return the numbers in file_name for this process's cgroup (version 2) and each ancestor that sets a limit."""
    cgroup = Path(Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip())
    paths = (_CGROUP_ROOT / directory / file_name for directory in (cgroup, *cgroup.parents))
    limits = (path.read_text().split() for path in paths if path.exists())
    return [list(map(int, fields)) for fields in limits if fields[0] != "max"]
