"""Cold starts, wrong disks and forks under load: python -m experiments.sink_faults MODE STORE_COUNT SEED ROUND_COUNT

In mode "minority", a majority always ends up with its right disks, and the clients' history must keep P1 to P5.
In mode "rollback", each store gets any of its earlier disks, or none. Every job in the sink must then end with correct
results, and every other acknowledged job must be in a set-aside copy or on an unmounted disk. No other node restarts.
"""

import itertools
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import psutil

from forerun.store import tables
from forerun.store.ordering.files import RecordFile
from tests.faults.checker import find_violations, summarize_history
from tests.faults.cluster import FaultCluster
from tests.faults.load import generate_tasks
from tests.faults.recorder import retry_operation
from tests.harness.network import NamespaceNetwork
from tests.harness.stalled_store import build_stalled_module
from tests.harness.support import wait_until


def copy_disk(cluster, name):
    image = cluster.copy_disk(name)
    shutil.rmtree(image / "etcd", ignore_errors=True)
    return image


def restart_with_disks(cluster, images, names=None):
    """Restart names, by default every store, with images; None is an empty disk. Return the unmounted disks."""
    previous = {}
    with cluster.keep_killed(*names or cluster.stores):
        for name, image in images.items():
            previous[name] = cluster.get_data_dir(name).rename(cluster.directory / f"disk-{time.monotonic_ns()}")
            shutil.rmtree(previous[name] / "etcd", ignore_errors=True)
            if image:
                image.rename(cluster.get_data_dir(name))
    return previous


def kill_members(cluster):
    for name in cluster.stores:
        for child in psutil.Process(cluster.processes[name].pid).children():
            with suppress(psutil.NoSuchProcess):
                if child.name() == "etcd":
                    child.kill()


def inject_minority_fault(cluster, load, generator):
    minority = generator.sample(cluster.stores, len(cluster.stores) // 2)
    majority = [name for name in cluster.stores if name not in minority]
    fault = generator.choice(["stall", "isolate", "pause", "unmount", "old disk", "isolate and restart"])
    print(fault, minority, end=" ", flush=True)
    if fault == "unmount":
        with cluster.keep_paused(*minority):
            load.wait_for_jobs()
            disks = restart_with_disks(cluster, dict.fromkeys(majority))
        wait_until(lambda: all("hold no records" in store.detail for store in cluster.get_status().stores))
        restart_with_disks(cluster, disks, majority)
    elif fault == "old disk":
        images = {name: copy_disk(cluster, name) for name in minority}
        load.wait_for_jobs()
        restart_with_disks(cluster, images)
    elif fault == "stall":
        (cluster.directory / "stall").touch()
        kill_members(cluster)
        time.sleep(generator.choice([1, 30]))
        with cluster.keep_killed(*minority):
            (cluster.directory / "stall").unlink()
            load.wait_for_jobs()
    else:
        image = copy_disk(cluster, majority[0])
        kill_members(cluster)
        time.sleep(generator.uniform(0, 1) ** 2)
        with (cluster.keep_paused if fault == "pause" else cluster.keep_isolated)(*minority):
            load.wait_for_jobs()
            if fault == "isolate and restart":  # It has forgotten its promise, and reaches only the minority.
                with cluster.keep_killed(majority[0]):
                    cluster.replace_disk(majority[0], image)
                    with cluster.keep_paused(*majority[1:]):
                        cluster.network.heal_partitions()
                        for sides in itertools.permutations([[*minority, majority[0]], majority[1:]]):
                            cluster.network.drop_packets(*sides)
                time.sleep(10)
    load.wait_for_jobs()
    cluster.wait_until_ready()


def run_minority_rounds(cluster, generator, round_count):
    load = cluster.start_load(client_count=2)
    for _ in range(round_count):
        started_at = time.monotonic()
        inject_minority_fault(cluster, load, generator)
        print(f"{time.monotonic() - started_at:.0f} s", flush=True)
        for path in [*cluster.directory.glob("disk-*"), *cluster.directory.glob("*.image-*")]:
            shutil.rmtree(path)
    cluster.finish_history()
    cluster.check_history()


def list_stored_job_ids(disks):
    copies = [RecordFile(path).load_copy() for disk in disks for path in (disk, *disk.glob("set-aside/*"))]
    return {key for copy in copies if copy.snapshot for key in copy.snapshot.tables.get(tables.JOB_KEYS.name, ())}


def recover_if_advised(cluster, generator):
    """Follow docs/recovery.md, and return whether every store is ready."""
    stores = cluster.get_status().stores
    if all("recover --dry-run" in store.detail for store in stores):
        command = [sys.executable, "-m", "forerun", "recover", "--cluster", cluster.config_directory]
        with cluster.network.enter_host("observer"):
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if match := re.search("--from and one of (.*)", result.stderr):
                command += ["--from", generator.choice(match[1].split(", "))]
                result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 0, result
        print("recover", *command[6:], end=" ")
    return all(store.state == "ready" for store in stores)


def run_rollback_rounds(cluster, generator, round_count):
    client, stopped = cluster.connect_client("client"), threading.Event()
    images = {name: [] for name in cluster.stores}

    def submit_jobs():
        for index in itertools.takewhile(lambda _: not stopped.wait(1), itertools.count()):
            inject = {"audit_failure_rate": 0.03, "seed": index}
            client.submit_job(f"job-{index}", generate_tasks(f"job-{index}"), 3, inject=inject)

    with ThreadPoolExecutor(1) as threads:
        submissions = threads.submit(submit_jobs)
        try:
            for _ in range(round_count):
                for name in cluster.stores:
                    time.sleep(generator.uniform(0, 1))
                    images[name].append(copy_disk(cluster, name))
                time.sleep(generator.uniform(0, 3))
                names = generator.sample(cluster.stores, generator.randint(2, len(cluster.stores)))
                mounted = {name: images[name].pop(-generator.randint(1, len(images[name][-3:]))) for name in names}
                for name in names[1:]:
                    if generator.random() < 0.3:
                        images[name].append(mounted[name])
                        mounted[name] = None
                for name, disk in restart_with_disks(cluster, mounted, names).items():
                    images[name].append(disk)
                data_dirs = list(map(cluster.get_data_dir, cluster.stores))
                expected_ids = list_stored_job_ids(data_dirs)
                wait_until(lambda: recover_if_advised(cluster, generator))
                assert expected_ids <= list_stored_job_ids(data_dirs)
                print({name: bool(image) for name, image in mounted.items()}, flush=True)
        finally:
            stopped.set()
        submissions.result()
    job_ids = {job.job_id for job in cluster.observer.get_status(ended_job_limit=1 << 20).jobs}
    # A store may flush a record before it has copied its blobs, and the disks that had those may be unmounted.
    messages = "".join(entry["message"] for name in cluster.stores for entry in cluster.read_log(name))
    incomplete_ids = job_ids.intersection(re.findall(r"no store holds \d+ blobs of job '(.*?)'", messages))
    print(f"{len(job_ids)} jobs remain, of which {len(incomplete_ids)} lack blobs")
    job_ids -= incomplete_ids
    for job_id in job_ids:
        assert client.finish_job(job_id).state == "succeeded"
        retry_operation(client.read_sink, job_id)
    operations = cluster.history.read_operations()
    assert find_violations([each for each in operations if each.job_id in job_ids]) == []
    stored_ids = list_stored_job_ids([*data_dirs, *itertools.chain(*images.values())])
    assert {each.job_id for each in operations if each.outcome == "ok"} <= stored_ids
    cluster.check_logs()


def main():
    run_rounds = {"minority": run_minority_rounds, "rollback": run_rollback_rounds}[sys.argv[1]]
    store_count, seed, round_count = map(int, sys.argv[2:])
    print("logs:", directory := Path(tempfile.mkdtemp(prefix="sink-faults-")), flush=True)
    with closing(NamespaceNetwork()) as network, closing(FaultCluster(directory, network, store_count)) as cluster:
        for name in cluster.stores:
            cluster.launch_options[name].module = build_stalled_module(directory / "stall")
        cluster.start_nodes(*cluster.nodes, bootstrap=True)
        cluster.wait_until_ready()
        try:
            run_rounds(cluster, random.Random(seed), round_count)
        finally:
            print(*(f"{each.name}: {each.state} {each.detail}" for each in cluster.get_status().stores), sep="\n")
        copy_count = len(list(directory.glob("data/*/set-aside/*")))
        print("passed:", summarize_history(cluster.history.read_events()), f"{copy_count} set-aside copies")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
