"""A job with a limit of 2 licences runs 4 commands at once while two workers are cut off.

Cause: the scheduler stops counting a silent worker's executions, and that worker does not stop them.
--restart cuts the workers off while the scheduler is down. --control cuts off the two idle workers instead.
"""

import subprocess
import sys
import time

from repro import CONTROL, report_verdict, require, wait_until, write_job
from support_fleet import count_processes
from support_known import MachineDeployment

COMMAND = "sleep 171"
cluster = MachineDeployment().bootstrap()
hosts = {f"worker-{index}": f"10.9.0.{30 + index}" for index in range(4)}
for host in hosts.values():
    cluster.add_machine(host)
cluster.hosts |= hosts
cluster.start_workers(4)
task = {"command": f"{COMMAND}; touch out", "outputs": ["out"], "resources": {"licence": 1}}
cluster.submit_job(
    write_job("job", [{"job": {"limits": {"licence": 2}}}, *(task | {"id": f"s{index}"} for index in range(4))])
)
require(wait_until(lambda: count_processes(COMMAND) == 2, 120), "the commands did not start")


def is_busy(name):
    lines = subprocess.check_output(["ps", "-eo", "pid=,ppid="], text=True).splitlines()
    parents = dict(map(int, line.split()) for line in lines)
    for pid in map(int, subprocess.check_output(["pgrep", "-fx", COMMAND]).split()):
        while pid := parents.get(pid):
            if pid == cluster.get_pid(name):
                return True
    return False


selected = [host for name, host in hosts.items() if is_busy(name) != CONTROL]
require(len(selected) == 2, f"selected {selected}")
if "--restart" in sys.argv:
    cluster.kill_node("scheduler-0")
cluster.partition_network(selected)
if "--restart" in sys.argv:
    cluster.start_node("scheduler-0")
counts = []
for _ in range(60):
    counts.append(count_processes(COMMAND))
    time.sleep(0.5)
report_verdict(
    max(counts) <= 2,
    f"expected at most 2 commands at once, observed {max(counts)}, "
    f"and more than 2 in {sum(count > 2 for count in counts)} of 60 samples",
)
