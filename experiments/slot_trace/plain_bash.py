"""Run each command of a job once in plain bash, and print the CPU and slot time that no scheduler can avoid.

python experiments/slot_trace/plain_bash.py "$(python benchmarks/run.py panel --samples 32 --generate-only)" 32
"""

import json
import resource
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from graphlib import TopologicalSorter
from pathlib import Path

from forerun.workloads.check_ledger import load_job

job_file, slot_count = Path(sys.argv[1]), int(sys.argv[2])
lines = {line["id"]: line for line in map(json.loads, job_file.read_text().splitlines()[1:])}


def run_command(task_id):
    (directory := root / task_id).mkdir(parents=True)
    (directory / "inputs").symlink_to(root)
    (directory / "list").write_text("".join(f"inputs/{each}\n" for each in lines[task_id]["inputs"]))
    for name, source in lines[task_id].get("files", {}).items():
        (directory / name).symlink_to(job_file.parent / source["path"])
    environment, started_at = {"PATH": "/usr/bin", "FORERUN_INPUT_LIST": "list"}, time.monotonic()
    subprocess.run(["bash", "-c", lines[task_id]["command"]], cwd=directory, env=environment, check=True)
    return time.monotonic() - started_at


with tempfile.TemporaryDirectory() as temporary, ThreadPoolExecutor(slot_count) as pool:
    root, slot_s = Path(temporary), 0
    (sorter := TopologicalSorter({task_id: line["inputs"] for task_id, line in lines.items()})).prepare()
    while ready := sorter.get_ready():
        slot_s += sum(pool.map(run_command, ready))
        sorter.done(*ready)
drawn_s = sum(task.duration_ms for task in load_job(job_file).values()) / 1000
cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
print(f"ms per command: CPU {1000 * cpu_s / len(lines):.1f}, beyond drawn {1000 * (slot_s - drawn_s) / len(lines):.1f}")
