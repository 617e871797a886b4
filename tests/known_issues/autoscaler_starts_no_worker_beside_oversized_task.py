"""After every allocation is lost, the autoscaler starts no worker for tasks that fit, because another task fits none.

Both workers fall silent together, as when their rack fails. If they are killed one after the other, the job continues.
Cause: needs_any_workers (scheduler/core.py) skips a partition that has a ready task of any size, and plan_changes
(autoscale/policy.py) drops that size because it fits no worker.
--control leaves out the oversized task.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress

from repro import CONTROL, SCRATCH, Deployment, report_verdict, require, wait_until, write_job
from support_known import build_autoscaler_command, list_allocations, start_slurm

start_slurm(cpus=2)
cluster = Deployment().bootstrap()
subprocess.Popen(build_autoscaler_command(cluster, "--max-workers", 2), cwd=SCRATCH)
tasks = [{"id": "fits", "synthetic": {"sleep_ms": 35_000}}]
tasks += [{"id": "oversized", "cpus": 8, "synthetic": {}}] * (not CONTROL)
job_id = cluster.submit_job(write_job("job", tasks))
require(cluster.wait_until_ready(2), "the workers did not connect")
require(
    wait_until(lambda: "running" in cluster.run_cli("explain", job_id, "fits").stdout, 30), "the task did not start"
)
cluster.run_cli("wait", job_id, "--timeout", 6, check=False)  # The autoscaler learns the workers' size.
require(cluster.get_report(job_id)["committed_count"] == 0, "the task has already committed")

lost_ids = {allocation[0] for allocation in list_allocations()}
names = "|".join(worker["name"] for worker in cluster.get_status()["workers"])
pids = subprocess.check_output(["pgrep", "-f", "--", f"--name ({names}) "]).split()  # In this PID namespace.
for signal_number, duration_s in (signal.SIGSTOP, 6), (signal.SIGKILL, 0):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(int(pid), signal_number)
    time.sleep(duration_s)
require(wait_until(lambda: not lost_ids & {each[0] for each in list_allocations()}, 30), "an allocation has survived")
require(cluster.get_report(job_id)["committed_count"] == 0, "the task has already committed")
new_ids = wait_until(lambda: {allocation[0] for allocation in list_allocations()} - lost_ids, 70, 1)
committed_count = wait_until(lambda: cluster.get_report(job_id)["committed_count"], 90 if new_ids else 0, 1)
print(cluster.run_cli("status", job_id).stdout, list_allocations())
require(bool(committed_count) == bool(new_ids), f"{len(new_ids)} new allocations, but {committed_count} commits")
report_verdict(
    committed_count == 1,
    f"expected new allocations within 70 s and 1 commit, "
    f"observed {len(new_ids)} allocations and {committed_count} commits",
)
