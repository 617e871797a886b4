"""A job in which each of 6,000 samples mounts its own directory blocks its scheduler, and so every other job.

Cause: each set of mounts is a size class, which every step of the Dispatcher and every check of ToolShortages visits.
The verdict uses the scheduler's CPU time, so that a busy machine cannot cause it. The control gives every sample the
same mount, their parent directory.
"""

import time
from pathlib import Path

from repro import CONTROL, SCRATCH, Deployment, report_verdict, require, write_job

from forerun import Client

SAMPLE_COUNT, OBSERVATION_S, MAX_CPU_S = 6000, 300, 30
cluster = Deployment().bootstrap()
for index in range(2):
    cluster.start_node(f"worker-{index}", "--slots", 2)
require(cluster.wait_until_ready(2), "the workers did not connect")
client = Client(cluster.connection)


def build_task(index):
    (directory := SCRATCH / f"samples/s{index}").mkdir(parents=True)
    (directory / "reads").write_text(str(index))
    mount = directory.parent if CONTROL else directory
    return {
        "id": f"s{index}/copy",
        "group": f"s{index}",
        "mounts": [str(mount)],
        "command": f"cat {directory}/reads > out",
        "outputs": ["out"],
    }


def read_scheduler_cpu_s():
    return sum(map(int, Path(f"/proc/{cluster.get_pid('scheduler-0')}/stat").read_text().split()[13:15])) / 100


job_id = client.submit(write_job("night", list(map(build_task, range(SAMPLE_COUNT)))))
probe_path = write_job(
    "probe", [{"id": f"t{index}", "inputs": [f"t{index - 1}"][:index], "synthetic": {}} for index in range(3)]
)
started_at, max_cpu_s = time.monotonic(), 0
while (
    max_cpu_s < MAX_CPU_S
    and time.monotonic() < started_at + OBSERVATION_S
    and (report := client.get_report(job_id)).state == "running"
):
    submitted_at, initial_cpu_s = time.monotonic(), read_scheduler_cpu_s()
    state = cluster.wait_for_report(client.submit(probe_path, priority=10), 80)["state"]
    max_cpu_s = max(max_cpu_s, cpu_s := read_scheduler_cpu_s() - initial_cpu_s)
    print(
        f"{submitted_at - started_at:.0f} s: committed_count={report.committed_count}; "
        f"the probe is {state} after {time.monotonic() - submitted_at:.0f} s, with {cpu_s:.0f} s of CPU time"
    )
    time.sleep(5)
require(max_cpu_s >= MAX_CPU_S or report.committed_count, "the workers have not hashed the mounts")
report_verdict(
    max_cpu_s < MAX_CPU_S,
    f"expected a job of priority 10 with three instant tasks to end at once; "
    f"it waited for up to {max_cpu_s:.0f} s of the scheduler's CPU time",
)
