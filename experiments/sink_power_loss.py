"""Power losses during start-up and set-aside, as root: unshare --mount python -m THIS_MODULE SEED ROUND_COUNT

Each store has an ext4 image. Shutting it down without flushing its journal drops every write that was not synced.
"""

import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from tests.faults.checker import summarize_history
from tests.faults.cluster import FaultCluster
from tests.faults.load import generate_tasks
from tests.harness.network import LoopbackNetwork
from tests.harness.support import run_forerun, wait_until, write_job_file

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_MAJOR = 7
FORKED_STORE = "store-2"


def cut_power(cluster):
    cluster.signal_nodes(signal.SIGSTOP, *cluster.stores)
    for path in map(cluster.get_data_dir, cluster.stores):
        assert path.is_mount() and os.major(path.stat().st_dev) == LOOP_MAJOR
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    cluster.kill_nodes(*cluster.stores)
    for path in map(cluster.get_data_dir, cluster.stores):
        wait_until(lambda path=path: subprocess.call(["umount", "--quiet", path], stderr=subprocess.DEVNULL) == 0)


def start_stores(cluster, bootstrap=False):
    for name in cluster.stores:
        subprocess.run(["mount", "-o", "loop", cluster.directory / name, cluster.get_data_dir(name)], check=True)
    cluster.start_nodes(*cluster.stores, bootstrap=bootstrap)


def copy_image(cluster, source, target):
    subprocess.run(["cp", "--sparse=always", source, target], cwd=cluster.directory, check=True)


def fork_history(cluster):
    """Leave the job "abandoned" only in the image "fork"."""
    cut_power(cluster)
    for name in cluster.stores:
        copy_image(cluster, name, f"{name}.ancestor")
    start_stores(cluster)
    cluster.wait_until_ready()
    job_file = write_job_file(cluster.directory / "job.jsonl", generate_tasks("abandoned"))
    cluster.observer.wait(cluster.observer.submit(job_file, job_id="abandoned"))
    with cluster.keep_killed(FORKED_STORE):  # It has every blob once it is ready again.
        pass
    cluster.wait_until_ready()
    cut_power(cluster)
    copy_image(cluster, FORKED_STORE, "fork")
    for name in cluster.stores:
        copy_image(cluster, f"{name}.ancestor", name)
    start_stores(cluster)
    cluster.wait_until_ready()


def run_round(cluster, load, generator):
    data_dir = cluster.get_data_dir(FORKED_STORE)
    load.wait_until_mid_job()
    cut_power(cluster)
    copy_image(cluster, "fork", FORKED_STORE)
    start_stores(cluster)
    paths = generator.choice([["set-aside"], ["set-aside", ".set-aside.partial"]])
    while not any((data_dir / path).exists() for path in paths):
        time.sleep(0.001)
    time.sleep(0.2 * generator.random() ** 3)
    for _ in range(2):
        cut_power(cluster)
        start_stores(cluster)
        wait_until(lambda: all(store.state != "unreachable" for store in cluster.get_status().stores))
        time.sleep(generator.uniform(0, 1.5))
    cluster.wait_until_ready()
    (copy,) = (path for path in data_dir.glob("set-aside/*") if "abandoned" in run_forerun("salvage", path).stdout)
    with tempfile.TemporaryDirectory() as backup_directory:
        run_forerun("salvage", copy, backup_directory, "--job=abandoned")  # This hashes every blob.
    load.wait_for_jobs()


def main():
    seed, round_count = map(int, sys.argv[1:])
    print("logs:", directory := Path(tempfile.mkdtemp(prefix="sink-power-loss-")), flush=True)
    with closing(FaultCluster(directory, LoopbackNetwork())) as cluster:
        for name in cluster.stores:
            cluster.get_data_dir(name).mkdir(parents=True)
            subprocess.run(["mkfs.ext4", "-q", directory / name, "600M"], check=True)
        start_stores(cluster, bootstrap=True)
        cluster.start_nodes(*cluster.schedulers, *cluster.workers)
        cluster.wait_until_ready()
        fork_history(cluster)
        load, generator = cluster.start_load(client_count=2), random.Random(seed)
        for index in range(round_count):
            run_round(cluster, load, generator)
            print("round", index, flush=True)
        cluster.finish_history()
        cluster.check_history()
        print("passed:", summarize_history(cluster.history.read_events()))
        cut_power(cluster)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
