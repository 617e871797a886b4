"""Lists and measures the descendants of a process."""

import os
import signal
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

BLOCK_BYTES = 512  # The unit of st_blocks.

_CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PEAK_TOLERANCE_FACTOR = 1.02
_PEAK_TOLERANCE_KB = 8192
_MAX_DESCRIBED_PROCESS_COUNT = 10
# nanosleep, clock_nanosleep, and restart_syscall, which continues them after an ignored signal.
_SLEEPING_CALLS = (b"35", b"230", b"219") if os.uname().machine == "x86_64" else (b"101", b"115", b"128")
_MEMFD_PREFIX = "/memfd:"
_SEGMENT_RSS_COLUMN = 14  # In /proc/sysvipc/shm.


class Usage(NamedTuple):
    """Totals over some processes and the children that they have waited for."""

    cpu_s: float
    read_bytes: int
    written_bytes: int
    running_threads: frozenset[str]  # The ids of those that run, or wait for a core or a disk.
    timed_sleeps: frozenset[tuple[str, int]] = frozenset()  # The id and the context switches of each thread in one.


class ProcessTree:
    """The descendants of this process, which must adopt its orphans as a subreaper or through a PID namespace."""

    def __init__(self, private_tmpfs: str | None = None) -> None:
        """With private_tmpfs, its files and all System V segments belong to the descendants."""
        self._private_tmpfs = private_tmpfs
        self.peak_memory_kb = 0
        self._confirmed_rss_kb = 0
        self._previous_pids: set[int] = set()
        self._unrelated_pids: set[int] = set()
        self._descendants: set[int] = set()
        self._sampled_names: set[bytes] = set()  # Of the programs that sample_names has seen.

    def list_descendants(self) -> set[int]:
        """Return the current descendants. Only new processes are inspected."""
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()}
        children: dict[int, list[int]] = {}
        for pid in pids - self._unrelated_pids - self._descendants:
            children.setdefault(_sum_fields(pid, "status", (b"PPid:",)), []).append(pid)
        pending = [os.getpid(), *self._descendants]
        while pending:
            new_descendants = children.pop(pending.pop(), [])
            self._descendants.update(new_descendants)
            pending += new_descendants
        self._descendants &= pids
        # A descendant whose parent exits during a scan seems unrelated, so each process is inspected twice.
        self._unrelated_pids = (pids & self._previous_pids) - self._descendants
        self._previous_pids = pids
        return set(self._descendants)

    def sample_memory(self, limit_kb: float) -> None:
        """Update peak_memory_kb, the descendants' anonymous and shared memory. It is exact above limit_kb."""
        pids = self.list_descendants()
        # These objects count with their allocated size, and so their mappings do not count.
        memfds = list_deleted_files(pids, _MEMFD_PREFIX)
        objects_kb = sum(memfds.values()) >> 10
        if tmpfs := self._private_tmpfs:
            objects_kb += _measure_used_kb(tmpfs) + _measure_segments_kb()

        def is_counted(device: int, inode: int, path: bytes) -> bool:
            return (device, inode) in memfds or bool(tmpfs and path.startswith((f"{tmpfs}/".encode(), b"/SYSV")))

        rss_kb = objects_kb + sum(_sum_fields(pid, "status", (b"RssAnon:", b"RssShmem:")) for pid in pids)
        # RSS counts a page once for every forked process that maps it. PSS does not, but costs a page table walk.
        if rss_kb > min(limit_kb, self._confirmed_rss_kb * _PEAK_TOLERANCE_FACTOR + _PEAK_TOLERANCE_KB):
            self._confirmed_rss_kb = rss_kb
            # A child that exits during one pass counts both with its share and in its parent's. It is gone in the next.
            passes = [
                [_measure_proportional_kb(pid, is_counted if objects_kb else None) for pid in pids] for _ in range(2)
            ]
            self.peak_memory_kb = max(self.peak_memory_kb, objects_kb + sum(map(min, *passes)))

    def sample_names(self) -> None:
        """Remember the running programs for describe_descendants."""
        self._sampled_names.update(_list_program_names(self.list_descendants()))

    def measure_usage(self) -> Usage:
        pids = self.list_descendants()
        cpu_ticks = sum(int(field) for pid in pids for field in _read_stat_fields(pid, "stat")[11:15])
        return Usage(
            cpu_ticks / _CLOCK_TICKS_PER_S,
            sum(_sum_fields(pid, "io", (b"rchar:",)) for pid in pids),
            sum(_sum_fields(pid, "io", (b"wchar:",)) for pid in pids),
            frozenset(thread_id for pid in pids for thread_id in _list_running_threads(pid)),
            frozenset(each for pid in pids if not _is_orphaned_sleep(pid) for each in _list_timed_sleeps(pid)),
        )

    def end_orphaned_sleeps(self, are_others_idle: bool) -> bool:
        """End each `sleep` that no process waits for, unless others are at work, and return whether there was one.

        Its only remaining effect is to exit, so this skips nothing but time.
        """
        sleeps = set(filter(_is_orphaned_sleep, pids := self.list_descendants()))
        if not (are_others_idle or sleeps == pids):
            return False
        for pid in sleeps:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return bool(sleeps)

    def describe_descendants(self) -> str:
        """Return the program names of the descendants, for an error message. Arguments may hold secrets."""
        names = _list_program_names(self.list_descendants())
        names += sorted(self._sampled_names - set(names))  # A loop may be between two programs.
        descriptions = [repr(name.decode(errors="replace")) for name in names[:_MAX_DESCRIBED_PROCESS_COUNT]]
        if len(names) > len(descriptions):
            descriptions.append(f"{len(names) - len(descriptions):,} more")
        return ", ".join(descriptions)


def list_deleted_files(pids: set[int], prefix: str) -> dict[tuple[int, int], int]:
    """Return the allocated bytes, by device and inode, of the open deleted files whose path starts with prefix."""
    files = {}
    for pid in pids:
        with suppress(OSError):
            for fd in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    target = os.readlink(path := f"/proc/{pid}/fd/{fd}")
                    if target.startswith(prefix) and target.endswith(" (deleted)"):
                        status = os.stat(path)
                        files[status.st_dev, status.st_ino] = status.st_blocks * BLOCK_BYTES
    return files


def _list_program_names(pids: set[int]) -> list[bytes]:
    return [name for pid in sorted(pids) if (name := _read_file(pid, "comm").strip())]


def _read_file(pid: int, file_name: str) -> bytes:
    """Return /proc/<pid>/<file_name>, which is empty if the process has exited."""
    try:
        with open(f"/proc/{pid}/{file_name}", "rb", buffering=0) as file:
            return file.readall()
    except OSError:
        return b""


def _sum_fields(pid: int, file_name: str, prefixes: tuple[bytes, ...]) -> int:
    return sum(_read_fields(pid, file_name, prefixes))


def _read_fields(pid: int, file_name: str, prefixes: tuple[bytes, ...]) -> list[int]:
    return [int(line.split()[1]) for line in _read_file(pid, file_name).split(b"\n") if line.startswith(prefixes)]


def _measure_proportional_kb(pid: int, is_counted: Callable[[int, int, bytes], bool] | None) -> int:
    """Return the anonymous and shared memory of pid, without the mappings for which is_counted(device, inode, path).

    A vfork child has none: it uses its parent's address space, and so reports the same sizes. The child of a fork does
    not, because it inherits no resident page of a file.
    """
    is_vfork_child = _read_file(pid, "statm") == _read_file(_sum_fields(pid, "status", (b"PPid:",)), "statm")
    sizes_kb = [] if is_vfork_child else _read_fields(pid, "smaps_rollup", (b"Pss_Anon:", b"Pss_Shmem:"))
    anonymous_kb, shared_kb = sizes_kb or (0, 0)
    is_mapping_counted = False
    for line in _read_file(pid, "smaps").splitlines() if is_counted and shared_kb else ():
        name, *fields = line.split(maxsplit=5)
        if is_counted and not name.endswith(b":"):  # The first line of a mapping.
            device = os.makedev(*(int(number, 16) for number in fields[2].split(b":")))
            is_mapping_counted = is_counted(device, int(fields[3]), fields[-1])
        elif is_mapping_counted and name == b"Pss:":
            shared_kb -= int(fields[0])
    return anonymous_kb + max(shared_kb, 0)


def _measure_segments_kb() -> int:
    """Return the resident size of the System V segments of this thread's IPC namespace."""
    with suppress(FileNotFoundError), open("/proc/sysvipc/shm", "rb", buffering=0) as file:
        return sum(int(line.split()[_SEGMENT_RSS_COLUMN]) for line in file.readall().splitlines()[1:]) >> 10
    return 0


def _measure_used_kb(path: str) -> int:
    status = os.statvfs(path)
    return (status.f_blocks - status.f_bfree) * status.f_frsize >> 10


def _read_stat_fields(pid: int, file_name: str) -> list[bytes]:
    """Return the fields after the program's name, of which the first is the state."""
    return _read_file(pid, file_name).rpartition(b")")[2].split()


def _list_threads(pid: int) -> list[str]:
    try:
        return os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []


def _list_running_threads(pid: int) -> list[str]:
    return [name for name in _list_threads(pid) if _read_stat_fields(pid, f"task/{name}/stat")[:1] in ([b"R"], [b"D"])]


def _list_timed_sleeps(pid: int) -> list[tuple[str, int]]:
    return [
        (name, _sum_fields(pid, f"task/{name}/status", (b"voluntary_ctxt_switches:",)))
        for name in _list_threads(pid)
        if _read_file(pid, f"task/{name}/syscall").partition(b" ")[0] in _SLEEPING_CALLS
    ]


def _is_orphaned_sleep(pid: int) -> bool:
    if _read_file(pid, "comm") != b"sleep\n" or _sum_fields(pid, "status", (b"PPid:",)) != os.getpid():
        return False
    return bool(_list_timed_sleeps(pid))
