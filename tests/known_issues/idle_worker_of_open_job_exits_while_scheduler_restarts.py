"""The idle worker that stays for an open job exits when the scheduler is down for longer than --idle-timeout.

Cause: WorkerServer.wait_until_idle (worker/server.py) counts every interval without an ExecutionsWaiting reply as idle,
also those in which no scheduler is connected, and the drain that follows cannot be withdrawn.
--control leaves out the scheduler's restart.
"""

import time

from repro import CONTROL, Deployment, report_verdict, require, wait_until, write_job

cluster = Deployment().bootstrap()
tasks = [{"id": "task", "group": "sample", "command": "echo > out", "outputs": ["out"]}]
job_id = cluster.submit_job(write_job("job", tasks), "--open")
worker_names = ["worker-0", "worker-1"]
for name in worker_names:
    cluster.start_node(name, "--slots", 1, "--idle-timeout", 10)
cluster.run_cli("wait", job_id, "--group", "sample")


def count_workers():
    return sum(cluster.processes[name].poll() is None for name in worker_names)


require(wait_until(lambda: count_workers() == 1, 90), f"{count_workers()} workers stayed")
if not CONTROL:
    cluster.kill_node("scheduler-0")
time.sleep(15)
if not CONTROL:
    cluster.start_node("scheduler-0")
wait_until(lambda: count_workers() == 0, 40)
report_verdict(count_workers() == 1, f"expected 1 worker to stay for the open job, observed {count_workers()}")
