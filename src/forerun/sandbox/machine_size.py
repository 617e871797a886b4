"""Shows a command a machine with its task's cpus and memory_mb, in files and in system calls."""

import errno
import os
import struct
import time
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.protocol import Launch
from forerun.sandbox.transfers import Call
from forerun.sandbox.trees import write_file

_PROCESSOR_DIRECTORY = "sys/devices/system/cpu"
_NODE_DIRECTORY = "sys/devices/system/node"
_CPU_PERIOD_US = 100_000
_CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_LIMIT_FIELDS = ("MemTotal", "MemFree", "MemAvailable", "CommitLimit")  # Of /proc/meminfo.
_CONSTANT_FIELDS = ("Hugepagesize", "VmallocTotal")
# By the caller's word size, a struct sysinfo: uptime, totalram, freeram, procs, mem_unit.
_SYSTEM_INFORMATION = {8: struct.Struct("q24x2Q32xH22xI4x"), 4: struct.Struct("i12x2I16xH10xI8x")}
_MEMORY_UNITS = {8: 1, 4: 1 << 20}


class MachineFiles:
    """Create this in the launcher. Its supervisors share the files of each number of processors below directory."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        os.mkdir(directory)
        self._processor_fields = _read_fields("/proc/cpuinfo")
        self._memory_fields = _read_fields("/proc/meminfo")
        self._boot_time = int(time.time() - time.clock_gettime(time.CLOCK_BOOTTIME))
        self._caches: dict[str, dict[str, str]] = {}  # Of the first processor, each with its files.
        with suppress(FileNotFoundError):
            for cache in os.scandir(f"/{_PROCESSOR_DIRECTORY}/cpu0/cache"):
                if cache.name.startswith("index"):
                    self._caches[cache.name] = _read_directory(cache.path)

    def create_files(self, launch: Launch, directory: str) -> None:
        """In a supervisor, fill directory with the trees `sys` and `proc` for launch.cpus and launch.memory_mb."""
        if not os.path.isdir(shared := f"{self._directory}/{launch.cpus}"):
            _write_files(temporary := f"{shared}-{os.urandom(8).hex()}", self._build_processor_files(launch.cpus))
            with suppress(OSError):  # Another supervisor was faster.
                os.rename(temporary, shared)
        _write_files(directory, self._build_memory_files(launch))
        os.mknod(f"{directory}/stat", 0o444)
        for name in _PROCESSOR_DIRECTORY, "proc":
            os.mkdir(f"{directory}/{name}")
        linux.bind_tree(f"{shared}/cpu", f"{directory}/{_PROCESSOR_DIRECTORY}")
        linux.mount_filesystem("proc", f"{directory}/proc")
        linux.bind_tree(f"{shared}/cpuinfo", f"{directory}/proc/cpuinfo")
        for name in ("stat", "meminfo") if launch.memory_mb else ("stat",):
            linux.bind_tree(f"{directory}/{name}", f"{directory}/proc/{name}")

    def open_statistics(self, launch: Launch, directory: str) -> None:
        """Call this in an execution's thread, whose end closes the file. directory is as in create_files."""
        self._cpus, self._statistics_fd = launch.cpus, os.open(f"{directory}/stat", os.O_WRONLY)

    def update_statistics(self) -> None:
        """Call this periodically. Monitors divide by the growth of the times in /proc/stat, which are all idle."""
        ticks = int(time.clock_gettime(time.CLOCK_BOOTTIME) * _CLOCK_TICKS_PER_S)
        times = {"cpu ": ticks * self._cpus} | {f"cpu{index}": ticks for index in range(self._cpus)}
        text = "".join(f"{name} 0 0 0 {idle_ticks} 0 0 0 0 0 0\n" for name, idle_ticks in times.items())
        text += f"intr 0\nctxt 0\nbtime {self._boot_time}\nprocesses 1\nprocs_running 1\nprocs_blocked 0\nsoftirq 0\n"
        os.pwrite(self._statistics_fd, text.encode(), 0)

    def _build_processor_files(self, cpus: int) -> dict[str, str]:
        """The machine has one package, and each of its cores has one thread."""
        files = dict.fromkeys(("cpu/online", "cpu/possible", "cpu/present"), _format_list(package := range(cpus)))
        files |= {"cpu/offline": "", "cpu/isolated": "", "cpu/kernel_max": str(cpus - 1)}
        descriptions = []
        for index in package:
            fields = {"physical id": 0, "siblings": cpus, "cpu cores": cpus}
            fields |= dict.fromkeys(("processor", "core id", "apicid", "initial apicid"), index)
            descriptions.append(
                "".join(f"{key}: {fields.get(key.strip(), value)}\n" for key, value in self._processor_fields.items())
            )
            core, prefix = range(index, index + 1), f"cpu/cpu{index}/topology"
            files |= {f"{prefix}/core_id": str(index), f"{prefix}/physical_package_id": "0"}
            groups = {"thread_siblings": core, "core_cpus": core, "core_siblings": package, "package_cpus": package}
            for name, group in groups.items():
                files |= {f"{prefix}/{name}": _format_mask(group), f"{prefix}/{name}_list": _format_list(group)}
            for name, cache in self._caches.items():
                group = core if cache.get("level") in ("1", "2") else package
                shares = {"id": str(group[0]), "shared_cpu_map": _format_mask(group)}
                shares["shared_cpu_list"] = _format_list(group)
                files |= {f"cpu/cpu{index}/cache/{name}/{key}": value for key, value in (cache | shares).items()}
        return files | {"cpuinfo": "\n".join(descriptions)}

    def _build_memory_files(self, launch: Launch) -> dict[str, str]:
        """All memory is shown as free, so that what a command derives from it is equal in both executions."""
        total_kb = launch.memory_mb << 10 or int(self._memory_fields["MemTotal"].split()[0])
        lines = []
        for name, value in self._memory_fields.items():
            number, separator, unit = value.partition(" ")
            shown_number = total_kb if name in _LIMIT_FIELDS else number if name in _CONSTANT_FIELDS else 0
            lines.append(f"{name + ':':15} {shown_number:>8}{separator}{unit}")
        processors = range(launch.cpus)
        node_sizes_kb = {"MemTotal": total_kb, "MemFree": total_kb, "MemUsed": 0}
        node_files = {
            **dict.fromkeys(("online", "possible"), "0"),
            "node0/cpulist": _format_list(processors),
            "node0/cpumap": _format_mask(processors),
            "node0/distance": "10",
            "node0/meminfo": "\n".join(f"Node 0 {name}: {size:>8} kB" for name, size in node_sizes_kb.items()),
        }
        group_files = {
            "cpu.max": f"{launch.cpus * _CPU_PERIOD_US} {_CPU_PERIOD_US}",
            "cpuset.cpus.effective": _format_list(processors),
            "memory.max": str(launch.memory_mb << 20 or "max"),
            "memory.current": "0",
        }
        return {
            "meminfo": "\n".join(lines),
            **{f"{_NODE_DIRECTORY}/{name}": text for name, text in node_files.items()},
            **{f"sys/fs/cgroup/{name}": text for name, text in group_files.items()},
        }


def answer_call(pid: int, call: Call, launch: Launch) -> int:
    """Make a sysinfo or a sched_getaffinity for the thread pid, and return its result. Raises OSError."""
    if call.number == seccomp.SYSINFO:
        unit, uptime_s = _MEMORY_UNITS[call.word_bytes], int(time.clock_gettime(time.CLOCK_BOOTTIME))
        size = (launch.memory_mb << 20) // unit
        linux.write_memory(
            pid, call.arguments[0], _SYSTEM_INFORMATION[call.word_bytes].pack(uptime_s, size, size, 1, unit)
        )
        return 0
    size = -(-launch.cpus // (8 * call.word_bytes)) * call.word_bytes
    if call.arguments[1] & 0xFFFF_FFFF < size:
        return -errno.EINVAL
    linux.write_memory(pid, call.arguments[2], ((1 << launch.cpus) - 1).to_bytes(size, "little"))
    return size


def _format_list(processors: range) -> str:
    return f"{processors[0]}-{processors[-1]}" if len(processors) > 1 else str(processors[0])


def _format_mask(processors: range) -> str:
    mask = (1 << processors.stop) - (1 << processors.start)
    return mask.to_bytes((processors.stop + 31) // 32 * 4).hex(",", 4)


def _read_text(path: str) -> str:
    with open(path, "rb") as file:
        return file.read().decode(errors="replace").strip()


def _read_fields(path: str) -> dict[str, str]:
    """Return the fields before the first empty line."""
    lines = (line.partition(":") for line in _read_text(path).partition("\n\n")[0].splitlines())
    return {name: value.strip() for name, _, value in lines}


def _read_directory(path: str) -> dict[str, str]:
    return {
        entry.name: _read_text(entry.path) for entry in os.scandir(path) if entry.is_file() and entry.name != "uevent"
    }


def _write_files(directory: str, texts: dict[str, str]) -> None:
    for parent in {os.path.dirname(name) for name in texts}:
        os.makedirs(f"{directory}/{parent}", exist_ok=True)
    for name, text in texts.items():
        write_file(f"{directory}/{name}", f"{text}\n".encode())
