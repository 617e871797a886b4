"""Sample this machine's counters once a second until SIGTERM, then write them and its workers' traces to one file."""

import argparse
import lzma
import os
import signal
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import msgspec
import psutil

INTERVAL_S = 1.0
COUNT_FIELDS = ["attempt", "role", "partition", "missing_kib", "drawn_ms", "duration_ms", "cpu_ms"]
TIME_FIELDS = ["queued", "begun", "fetched", "prepared", "started", "ended", "finished"]  # 0 if it was not reached.


def read_counters(directory):
    """Every value but the last two only grows."""
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters(perdisk=True)
    interfaces = [each for name, each in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    counters = {
        "time_ms": 1000 * time.time(),
        "user_ms": 1000 * (cpu.user + cpu.nice),
        "system_ms": 1000 * (cpu.system + cpu.irq + cpu.softirq),
        "steal_ms": 1000 * cpu.steal,
        "iowait_ms": 1000 * cpu.iowait,
        # A tunnel or a partition would count twice in a sum.
        "sent_kib": max((each.bytes_sent for each in interfaces), default=0) >> 10,
        "received_kib": max((each.bytes_recv for each in interfaces), default=0) >> 10,
        "written_kib": max(each.write_bytes for each in disk.values()) >> 10,
        "read_kib": max(each.read_bytes for each in disk.values()) >> 10,
        "disk_busy_ms": max(each.busy_time for each in disk.values()),
    }
    for resource in "cpu", "io":
        with suppress(OSError):
            total_us = Path(f"/proc/pressure/{resource}").read_text().split()[4].removeprefix("total=")
            counters[f"{resource}_stall_ms"] = int(total_us) / 1000
    memory = psutil.virtual_memory()
    return counters | {
        "disk_used_mib": psutil.disk_usage(str(directory)).used >> 20,
        "memory_used_mib": (memory.total - memory.available) >> 20,
    }


def get_process_label(process):
    arguments = process.cmdline()
    if "--name" in arguments and "forerun" in arguments and "worker" not in arguments:
        return arguments[arguments.index("--name") + 1]
    if "-m" in arguments[:4]:
        module, *rest = arguments[arguments.index("-m") + 1 :]
        return rest[0] if module in ("forerun", "forerun.cluster.node") else module.removeprefix("forerun.")
    return process.name().split("/")[0]


class ProcessMeter:
    """Adds up, by label, the CPU time of the processes that last for more than an interval."""

    def __init__(self):
        self._processes = {}  # By pid: process and CPU milliseconds.
        self._pids = set()
        self.cpu_ms = Counter()

    def take_sample(self):
        previous_pids, self._pids = self._pids, set(psutil.pids())
        processes, self._processes = self._processes, {}
        for pid in previous_pids & self._pids:
            with suppress(psutil.Error):
                process, previous_ms = processes.get(pid) or (psutil.Process(pid), None)
                cpu_ms = 1000 * sum(process.cpu_times()[:2])
                if previous_ms is not None and cpu_ms > previous_ms:
                    self.cpu_ms[f"cpu:{get_process_label(process)}"] += cpu_ms - previous_ms
                self._processes[pid] = process, cpu_ms


def encode_differences(values):
    return [second - first for first, second in pairwise([0, *values])]


def encode_trace(path):
    """Return columns. Each time is relative to the previous one that was reached, or -1, which compresses well."""
    columns, queued_ms = defaultdict(list), 0
    for line in path.read_text().splitlines():
        task, *fields = line.split()
        counts, times = list(map(int, fields[: len(COUNT_FIELDS)])), list(map(int, fields[len(COUNT_FIELDS) :]))
        row = dict(zip(("directory", "step"), task.split("/"), strict=True)) | dict(
            zip(COUNT_FIELDS, counts, strict=True)
        )
        row["duration_ms"] = row["duration_ms"] - row["drawn_ms"] if row["duration_ms"] else -(10**6)
        row["queued"], queued_ms = times[0] - queued_ms, times[0]
        previous_ms = queued_ms
        for name, time_ms in zip(TIME_FIELDS[1:], times[1:], strict=True):
            row[name] = max(time_ms - previous_ms, 0) if time_ms else -1
            previous_ms = max(time_ms, previous_ms)
        for name, value in row.items():
            columns[name].append(value)
    return columns


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", help="a row of the table, such as worker, store, scheduler or bucket")
    parser.add_argument("directory", type=Path, help="NIGHT_TRACE_DIR, on the disk to be measured")
    parser.add_argument("output", type=Path, help="NAME.machine")
    arguments = parser.parse_args()
    stop_requested, meter, samples = threading.Event(), ProcessMeter(), []
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    while not stop_requested.wait(INTERVAL_S):
        meter.take_sample()
        samples.append(read_counters(arguments.directory) | meter.cpu_ms)
    record = {
        "role": arguments.role,
        "core_count": os.cpu_count(),
        "counters": {name: encode_differences([round(each.get(name, 0)) for each in samples]) for name in samples[-1]},
        "traces": list(filter(None, map(encode_trace, sorted(arguments.directory.glob("*.trace"))))),
    }
    arguments.output.write_bytes(lzma.compress(msgspec.msgpack.encode(record)))


if __name__ == "__main__":
    main()
