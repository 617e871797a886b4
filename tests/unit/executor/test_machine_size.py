"""A command sees a machine of its task's size, whichever way it asks."""

import os
import shlex
import time

import psutil
import pytest
from msgspec.structs import replace

from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_ignored_signals import I386_PROGRAM

PRINT_PROCESSOR_COUNTS = """
unset "${!OMP_@}" PYTHON_CPU_COUNT
nproc; nproc --all; getconf _NPROCESSORS_ONLN; getconf _NPROCESSORS_CONF
python3 -c 'import os; print(os.cpu_count(), len(os.sched_getaffinity(0)))'
grep -c ^processor /proc/cpuinfo; grep -c '^cpu[0-9]' /proc/stat
awk '/^(cpu cores|siblings)/ { print $NF }' /proc/cpuinfo | sort -u
lscpu | awk '/^(CPU\\(s\\)|Core\\(s\\) per socket):/ { print $NF }'; lscpu -p=core | grep -vc '^#'
ls -d /sys/devices/system/cpu/cpu[0-9]* | wc -l
awk '{ print $1 / $2 }' /sys/fs/cgroup/cpu.max
awk -F - '{ print $NF + 1 }' /sys/devices/system/{cpu/{online,possible,present},node/node0/cpulist}
"""
PRINT_MEMORY_SIZES_MB = """
free -m | awk '/^Mem/ { print $2 }'; awk '/^MemTotal/ { print int($2 / 1024) }' /proc/meminfo
awk '/MemTotal/ { print int($4 / 1024) }' /sys/devices/system/node/node0/meminfo
echo $(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) >> 20))
"""
PRINT_LIMITED_SIZES_MB = """
free -m | awk '/^Mem/ { print $4, $7 }'; echo $(($(getconf _AVPHYS_PAGES) * $(getconf PAGE_SIZE) >> 20))
echo $(($(cat /sys/fs/cgroup/memory.max) >> 20))
"""


@pytest.mark.parametrize("cpus", [1, 3, 70])
def test_every_count_of_processors_is_the_tasks(worker, cpus):
    assert worker.read_stdout(PRINT_PROCESSOR_COUNTS, cpus=cpus).split() == [str(cpus)] * 18


def test_every_size_of_memory_is_the_present_limit(worker):
    for memory_mb in 300, 6000:
        sizes = worker.read_stdout(PRINT_MEMORY_SIZES_MB + PRINT_LIMITED_SIZES_MB, memory_mb=memory_mb)
        assert sizes.split() == [str(memory_mb)] * 8


def test_task_without_a_limit_sees_the_memory_of_its_host(worker):
    worker.run_command("touch out", memory_mb=300)
    expected = [str(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20)] * 4 + ["max"]
    assert worker.read_stdout(f"{PRINT_MEMORY_SIZES_MB} cat /sys/fs/cgroup/memory.max").split() == expected


def test_image_sees_the_same_size(harness, worker):
    image = harness.store_file("image", create_image([create_base_layer("head")]))
    command = "head -qn 1 /proc/meminfo /sys/devices/system/cpu/possible /sys/fs/cgroup/memory.max"
    expected = ["MemTotal:", "307200", "kB", "0-1", str(300 << 20)]
    assert worker.read_stdout(command, cpus=2, memory_mb=300, image=image).split() == expected


def test_debugging_shell_sees_the_same_size_and_can_trace(worker, tmp_path):
    trace_child = "perl -e 'fork or print(syscall(101, 0, 0, 0, 0), q( )), exit; wait'"  # PTRACE_TRACEME.
    (tmp_path / "stdin").write_text(trace_child + PRINT_PROCESSOR_COUNTS + PRINT_MEMORY_SIZES_MB)
    with open(tmp_path / "stdin") as stdin, open(tmp_path / "stdout", "w") as stdout:
        shell_fds = [stdin.fileno(), stdout.fileno(), stdout.fileno()]
        worker.run(replace(create_command("false", cpus=3, memory_mb=300), shell_fds=shell_fds))
    assert (tmp_path / "stdout").read_text().split() == ["0", *["3"] * 18, *["300"] * 4]


def test_sysinfo_has_the_uptime(worker):
    started_at = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    uptime_s = worker.read_stdout("perl -e 'syscall 99, $data = q( ) x 112; print unpack q(q), $data'", memory_mb=300)
    assert started_at <= int(uptime_s) <= time.clock_gettime(time.CLOCK_BOOTTIME)


def test_times_of_the_processors_grow(worker):
    command = "first=$(head -n 1 /proc/stat); while [[ $(head -n 1 /proc/stat) == $first ]]; do sleep 0.01; done"
    boot_time = int(worker.read_stdout(f"{command}; grep ^btime /proc/stat", timeout_s=60).split()[1])
    assert boot_time == pytest.approx(psutil.boot_time(), abs=2)


def test_32_bit_program_sees_the_same_size(worker):
    code = f"""import os; data, local = bytes(64), open('/dev/null'){I386_PROGRAM}
total, unit = struct.unpack("16xI32xI8x", run_i386_call([116, BUFFER], [], data, int)[1])
local = open('/dev/null')
print(total * unit >> 20, run_i386_call([242, 0, 64, BUFFER], [], data, int)[1][0])"""
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}", cpus=3, memory_mb=6000) == "6000 7\n"
