"""Run a command, and report where the host's threads were in uninterruptible sleep meanwhile. Needs root.

python experiments/staging/blocked_stacks.py vda python benchmarks/run.py lab --samples 160 --workers 24 --slots 1

See journal/real-directory.md.
"""

import glob
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 0.25
SAMPLES_PER_ROW = 16
MAX_STACK_COUNT = 14
_UNINFORMATIVE = re.compile("entry_|do_syscall|__x64|ret_from|kthread|worker_thread|process_|rwsem|submit_bio|blk_")


def list_blocked_stacks() -> Iterator[str]:
    for directory in glob.glob("/proc/[0-9]*/task/*"):
        with suppress(OSError), open(f"{directory}/stat", "rb") as file:
            if file.read().rpartition(b") ")[2].startswith(b"D"):
                functions = re.findall(r"\] (\w+)", Path(directory, "stack").read_text())
                functions = [name for name in functions if not _UNINFORMATIVE.match(name)]
                yield "<".join(dict.fromkeys(functions[:4] + functions[-2:]))


def read_disk_counters(device: str) -> list[int]:
    """Return the MB read, the writes, the MB written and the discards."""
    fields = list(map(int, Path(f"/sys/block/{device}/stat").read_text().split()))
    return [fields[2] >> 11, fields[4], fields[6] >> 11, fields[11]]


def main() -> None:
    device, *command = sys.argv[1:]
    totals, rows, started_at = Counter[str](), [], time.monotonic()
    initial_counters = read_disk_counters(device)
    with subprocess.Popen(command) as process:
        while process.poll() is None:
            counts = Counter[str]()
            for _ in range(SAMPLES_PER_ROW):
                time.sleep(INTERVAL_S)
                counts.update(list_blocked_stacks())
            totals += counts
            dirty_mb = int(re.findall(r"Dirty: +(\d+)", Path("/proc/meminfo").read_text())[0]) >> 10
            counters = [new - old for new, old in zip(read_disk_counters(device), initial_counters, strict=True)]
            rows.append(([round(time.monotonic() - started_at), dirty_mb, *counters], counts))
    stacks = [stack for stack, _ in totals.most_common(MAX_STACK_COUNT)]
    for index, stack in enumerate(stacks):
        print(f"#{index} {totals[stack]} {stack}")
    print("time_s dirty_mb read_mb write_count written_mb discard_count, and samples of each stack")
    for values, counts in rows:
        print(*values, *(f"#{index}:{counts[stack]}" for index, stack in enumerate(stacks) if counts[stack] > 3))


if __name__ == "__main__":
    main()
