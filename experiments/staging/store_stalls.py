"""Run a job on a local cluster, and report the kernel stacks in which the stores' threads waited longest. Needs root.

python experiments/staging/store_stalls.py vda panel.jsonl --workers 6 --slots 16

See journal/intermediates.md.
"""

import glob
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 0.25
SAMPLES_PER_ROW = 20
MAX_STACK_COUNT = 12
_UNINFORMATIVE = re.compile("entry_|do_syscall|x64|__x64|ret_from|kthread|worker_thread|process_|submit_bio$|blk_mq")


def list_blocked_threads() -> Iterator[tuple[str, bool, str]]:
    """Yield the directory of each thread in uninterruptible sleep, whether a store owns it, and its stack."""
    for directory in glob.glob("/proc/[0-9]*/task/*"):
        with suppress(OSError), open(f"{directory}/stat", "rb") as file:
            if file.read().rpartition(b") ")[2].startswith(b"D"):
                functions = re.findall(r"\] (\w+)", Path(directory, "stack").read_text())
                functions = [name for name in functions if not _UNINFORMATIVE.match(name)]
                is_store = b"store" in Path(directory, "cmdline").read_bytes()
                yield directory, is_store, "<".join(dict.fromkeys(functions[:5] + functions[-2:]))


def read_disk_counters(device: str) -> list[int]:
    """Return the writes, their MB and milliseconds, the discards, their MB and milliseconds, flushes and theirs."""
    fields = list(map(int, Path(f"/sys/block/{device}/stat").read_text().split()))
    return [fields[4], fields[6] >> 11, fields[7], fields[11], fields[13] >> 11, fields[14], *fields[15:17]]


def watch_process(process: subprocess.Popen, device: str) -> None:
    totals, durations, longest_waits = Counter[str](), Counter[tuple[str, str]](), {}
    started_at, counters = time.monotonic(), read_disk_counters(device)
    print("s dirty_mb writes mb ms/write discards mb ms/discard flushes ms/flush longest_store_wait_s")
    while process.poll() is None:
        longest_s = 0.0
        for _ in range(SAMPLES_PER_ROW):
            time.sleep(INTERVAL_S)
            threads = list(list_blocked_threads())
            totals.update(f"{'store' if is_store else 'other'} {stack}" for _, is_store, stack in threads)
            keys = [(directory, stack) for directory, is_store, stack in threads if is_store]
            durations = Counter({key: durations[key] + 1 for key in keys})
            for (_, stack), count in durations.items():
                wait = count * INTERVAL_S, round(time.monotonic() - started_at)
                longest_waits[stack], longest_s = max(longest_waits.get(stack, wait), wait), max(longest_s, wait[0])
        dirty_mb = int(re.findall(r"Dirty: +(\d+)", Path("/proc/meminfo").read_text())[0]) >> 10
        previous, counters = counters, read_disk_counters(device)
        row = [new - old for new, old in zip(counters, previous, strict=True)]
        for duration_index, count_index in ((2, 0), (5, 3), (7, 6)):
            row[duration_index] //= max(row[count_index], 1)
        print(round(time.monotonic() - started_at), dirty_mb, *row, longest_s, flush=True)
    for stack, wait in sorted(longest_waits.items(), key=lambda item: item[1], reverse=True)[:6]:
        print(f"{wait[0]} s until {wait[1]} s: {stack}")
    for stack, count in totals.most_common(MAX_STACK_COUNT):
        print(count, stack, flush=True)


def main() -> None:
    device, job_file, *options = sys.argv[1:]
    forerun = [sys.executable, "-m", "forerun"]
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([*forerun, "cluster", "up", cluster := f"{directory}/cluster", *options], check=True)
        try:
            subprocess.run([*forerun, "submit", job_file, "--job-id", "job", "--cluster", cluster], check=True)
            with subprocess.Popen(
                [*forerun, "wait", "job", "--cluster", cluster], stdout=subprocess.DEVNULL
            ) as process:
                watch_process(process, device)
            subprocess.run([*forerun, "status", "job", "--cluster", cluster], check=False)
        finally:
            subprocess.run([*forerun, "cluster", "down", cluster], check=False)
        for path in Path(cluster).glob("**/store*.log"):
            print(*re.findall(".*(?:disk has not|lost contact).*", path.read_text())[:3], sep="\n")


if __name__ == "__main__":
    main()
