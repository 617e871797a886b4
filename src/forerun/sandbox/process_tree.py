"""Lists and measures the processes of a sandbox. The caller is its supervisor, and PID 1."""

import os
import signal
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from forerun.sandbox import linux

BLOCK_BYTES = 512  # The unit of st_blocks.

_CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PEAK_TOLERANCE_FACTOR = 1.02
_PEAK_TOLERANCE_KB = 8192
_MAX_DESCRIBED_PROCESS_COUNT = 10
# nanosleep, clock_nanosleep, and restart_syscall, which continues them after an ignored signal.
_SLEEPING_CALLS = (b"35", b"230", b"219")
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT)
_FLAGS_INDEX, _PF_EXITING = 6, 0x4  # In the result of _read_stat_fields.
_SHARED_MEMORY = "/dev/shm"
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
    """The files of /dev/shm and all System V segments belong to the command too."""

    def __init__(self) -> None:
        self.peak_memory_kb = 0
        self._confirmed_rss_kb = 0
        self._sampled_names: set[bytes] = set()  # Of the programs that sample_names has seen.

    def sample_memory(self, limit_kb: float, may_have_memfds: bool) -> None:
        """Update peak_memory_kb, the descendants' anonymous and shared memory. It is exact above limit_kb."""
        pids = list_processes()
        # These objects count with their allocated size, and so their mappings do not count.
        memfds = _list_memfds(pids) if may_have_memfds else {}
        objects_kb = (sum(memfds.values()) >> 10) + _measure_used_kb(_SHARED_MEMORY) + _measure_segments_kb()

        def is_counted(device: int, inode: int, path: bytes) -> bool:
            return (device, inode) in memfds or path.startswith((f"{_SHARED_MEMORY}/".encode(), b"/SYSV"))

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
        self._sampled_names.update(_list_program_names(list_processes()))

    def measure_usage(self) -> Usage:
        pids = list_processes()
        cpu_ticks = sum(int(field) for pid in pids for field in _read_stat_fields(pid, "stat")[11:15])
        return Usage(
            cpu_ticks / _CLOCK_TICKS_PER_S,
            sum(_sum_fields(pid, "io", (b"rchar:",)) for pid in pids),
            sum(_sum_fields(pid, "io", (b"wchar:",)) for pid in pids),
            frozenset(thread_id for pid in pids for thread_id in _list_running_threads(pid)),
            frozenset(each for pid in pids if not _is_orphaned_sleep(pid) for each in _list_timed_sleeps(pid)),
        )

    def end_orphaned_sleeps(self, are_others_idle: bool) -> set[int]:
        """End each `sleep` that no process waits for, unless others are at work, and return their ids.

        Its only remaining effect is to exit, so this skips nothing but time.
        """
        sleeps = set(filter(_is_orphaned_sleep, pids := list_processes()))
        if not (are_others_idle or sleeps == pids):
            return set()
        for pid in sleeps:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return sleeps

    def describe_descendants(self) -> str:
        """Return the program names of the descendants, for an error message. Arguments may hold secrets."""
        names = _list_program_names(list_processes())
        names += sorted(self._sampled_names - set(names))  # A loop may be between two programs.
        descriptions = [repr(name.decode(errors="replace")) for name in names[:_MAX_DESCRIBED_PROCESS_COUNT]]
        if len(names) > len(descriptions):
            descriptions.append(f"{len(names) - len(descriptions):,} more")
        return ", ".join(descriptions)


def list_processes() -> set[int]:
    """Return the ids of the command's processes, zombies included."""
    return {int(name) for name in os.listdir("/proc") if name.isdigit()} - {os.getpid()}


def read_field(text: str, name: str) -> list[str]:
    """Return the words of a line of a file of /proc such as status, or an empty list if it has no such line."""
    return text.partition(f"\n{name}:")[2].partition("\n")[0].split()


def read_process_id(thread_id: int) -> int:
    return int(read_field(linux.read_process_file(thread_id, "status"), "Tgid")[0])


def has_signal(status: str, mask_name: str, signal_number: int) -> bool:
    return bool(int(read_field(status, mask_name)[0], 16) >> signal_number - 1 & 1)


def is_signal_ignored(thread_id: int, signal_number: int) -> bool:
    status = linux.read_process_file(thread_id, "status")
    is_ignored, is_caught = (has_signal(status, name, signal_number) for name in ("SigIgn", "SigCgt"))
    return is_ignored or (signal_number in _IGNORED_BY_DEFAULT and not is_caught)


def is_exiting(thread_id: int) -> bool:
    """Return whether the thread has passed its exit stop, or is gone."""
    fields = _read_stat_fields(thread_id, f"task/{thread_id}/stat")
    return not fields or bool(int(fields[_FLAGS_INDEX]) & _PF_EXITING)


def _list_memfds(pids: set[int]) -> dict[tuple[int, int], int]:
    """Return the allocated bytes of the open memfds, by device and inode."""
    files = {}
    for pid in pids:
        with suppress(OSError):
            for fd in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    if os.readlink(path := f"/proc/{pid}/fd/{fd}").startswith(_MEMFD_PREFIX):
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
    text = b"\n" + _read_file(pid, file_name)
    return [int(rest.split(maxsplit=1)[0]) for prefix in prefixes if (rest := text.partition(b"\n" + prefix)[2])]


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
