"""Two simultaneous `move-store` commands from two copies of authority.json stop a majority of stores.

Cause: _sign_change (cluster/changes.py) checks the stores' states before either record exists. It is a race, so the
script makes up to 10 attempts, and aligns the commands by holding each copy's authority.lock until both have started.
--control runs the second command 1 s after the first, in 2 attempts.
"""

import fcntl
import os
import shutil
import subprocess
import time

from repro import CONTROL, FORERUN, SCRATCH, Deployment, report_verdict

cluster = Deployment().bootstrap()
latest = cluster.connection.parent


def start_successors(statuses):
    global latest
    for index, status in enumerate(statuses):
        if status == 0:
            cluster.kill_node(name := f"store-{index}")
            cluster.start_node(name, "--config", latest := copies[index])


for attempt in range(2 if CONTROL else 10):
    copies = [shutil.copytree(latest, SCRATCH / f"copy-{attempt}-{index}") for index in range(2)]
    locks = [os.open(copy / "authority.lock", os.O_WRONLY | os.O_CREAT) for copy in copies]
    for lock in locks:
        fcntl.flock(lock, fcntl.LOCK_EX)
    commands = [
        [
            *FORERUN,
            "cluster",
            "move-store",
            f"store-{index}",
            f"127.0.0.1:{7600 + 10 * attempt + 3 * index}",
            "--cluster",
            copy,
        ]
        for index, copy in enumerate(copies)
    ]
    processes = [subprocess.Popen(command) for command in commands]
    time.sleep(3)
    for lock in locks:
        os.close(lock)
        time.sleep(CONTROL)
    print("exit statuses:", statuses := [process.wait() for process in processes])
    start_successors(statuses)
    if cluster.wait_until_ready(timeout_s=20):
        continue
    print("repetitions:", statuses := [subprocess.run(command).returncode for command in commands])
    start_successors(statuses)
    print("processes:", {name: process.poll() for name, process in cluster.processes.items()})
    is_ready = cluster.wait_until_ready(store_count=2, timeout_s=20)
    states = [store["state"] for store in cluster.get_status()["stores"]]
    report_verdict(is_ready, f"expected a serving majority after the repetitions, observed {states}")
report_verdict(True, "a majority served after every attempt")
