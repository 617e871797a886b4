"""Kills, stops, pauses and restarts nodes, and empties, rolls back or damages their data directories."""

import contextlib
import os
import random
import shutil
import signal
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .files import damage_files

STORE_READY_TIMEOUT_S = 120
STOP_TIMEOUT_S = 5  # Between SIGTERM and SIGKILL, as under a batch system.
DRAIN_TIMEOUT_S = 40


class FaultInjector:
    def __init__(self, cluster, rng, time_scale, damages_files, turnover_share):
        self.cluster = cluster
        self.rng = rng
        self.time_scale = time_scale
        self.turnover_share = turnover_share
        self.stores = cluster.list_names("store")
        self.minority_count = len(self.stores) // 2
        self.damaged_stores = set()  # Stores that lost data and have not been seen ready since.
        # Damage to single files may stay undetected, so it is confined to one minority, which never counts as intact.
        self.unreliable_stores = set(rng.sample(self.stores, self.minority_count) if damages_files else ())
        self.abandoned_nodes = []
        self.probe_count = 0

    def choose_targets(self):
        rng, list_names = self.rng, self.cluster.list_names
        schedulers, workers = list_names("scheduler"), list_names("worker")
        options = [
            rng.sample(self.stores, self.minority_count),
            rng.sample(self.stores, self.minority_count + 1),
            rng.sample(schedulers, rng.randint(1, len(schedulers))),
            rng.sample(workers, rng.randint(1, len(workers))),
            [rng.choice(self.stores), rng.choice(schedulers), rng.choice(workers)],
            rng.sample(self.stores, len(self.stores)) + schedulers + workers,
        ]
        return rng.choices(options, weights=[3, 1, 3, 4, 3, 1])[0]

    def kill_nodes(self, names):
        for name in names:
            self.cluster.signal_node(name, signal.SIGKILL)
        while any(self.cluster.is_running(name) for name in names):
            time.sleep(0.02)

    def damage_data(self, name, action):
        """Apply action to a stopped node's data. Return "kill" if the data was left intact."""
        data_directory = self.cluster.read_nodes()[name]["data_dir"]
        backup_directory = self.cluster.root / "backups" / name
        if not backup_directory.exists():
            ignore = shutil.ignore_patterns("executions")  # A killed worker's supervisors are still deleting them.
            shutil.copytree(data_directory, backup_directory, symlinks=True, ignore=ignore)
            if action == "roll_back":
                return "kill"
        damaged_count = len(self.damaged_stores | self.unreliable_stores | {name})
        if action == "kill" or (name in self.stores and damaged_count > self.minority_count):
            return "kill"
        if name in self.stores:
            self.damaged_stores.add(name)
        shutil.move(data_directory, self.cluster.root / "backups" / f"discarded-{time.time_ns()}")
        if action == "roll_back":
            shutil.move(backup_directory, data_directory)
        return action

    def corrupt_worker_blobs(self, name):
        """Overwrite the first bytes of every file on a running worker whose name is a SHA-256."""
        for directory, _, file_names in os.walk(self.cluster.read_nodes()[name]["data_dir"]):
            for path in (Path(directory, file_name) for file_name in file_names if len(file_name) == 64):
                with contextlib.suppress(FileNotFoundError):
                    path.chmod(path.stat().st_mode | stat.S_IWUSR)
                    with path.open("r+b") as blob:
                        blob.write(b"\xff\xfe")
                    self.cluster.record_event("corrupted_blob", name=name, digest=path.name)

    def damage_store_files(self):
        for name in sorted(self.unreliable_stores):
            paths = damage_files(self.cluster.read_nodes()[name]["data_dir"], random.Random(self.rng.random()))
            self.cluster.record_event("damaged_files", name=name, paths=paths)

    def stop_nodes(self, names, timeout_s=STOP_TIMEOUT_S):
        for name in filter(self.cluster.is_running, names):
            os.kill(self.cluster.read_nodes()[name]["pid"], signal.SIGTERM)
        deadline = time.time() + timeout_s
        while time.time() < deadline and any(map(self.cluster.is_running, names)):
            time.sleep(0.02)

    def record_checkpoints(self):
        directories = [Path(self.cluster.read_nodes()[name]["data_dir"], "checkpoints") for name in self.stores]
        names = {name for directory in directories for _, _, file_names in os.walk(directory) for name in file_names}
        self.cluster.record_event("checkpoints", digests=sorted(name for name in names if len(name) == 64))

    def replace_workers(self):
        """Replace every worker by an empty one. A scheduler or a store may crash just before."""
        cluster, rng = self.cluster, self.rng
        self.record_unexpected_exits()
        workers, mode = cluster.list_names("worker"), rng.choice(["drain", "drain", "kill-all", "kill-in-turn"])
        crashed = rng.choice([[], [rng.choice(cluster.list_names("scheduler"))], [rng.choice(self.stores)]])
        start, undrained = time.time(), []
        self.kill_nodes(crashed)
        if mode == "drain":
            self.stop_nodes(workers, DRAIN_TIMEOUT_S)
            undrained = list(filter(cluster.is_running, workers))
        with ThreadPoolExecutor() as pool:
            for names in [[name] for name in workers] if mode == "kill-in-turn" else [workers]:
                self.kill_nodes(names)
                for name in names:
                    self.damage_data(name, "wipe")
                self.record_checkpoints()
                list(pool.map(self.start_node, names))
            list(pool.map(self.start_node, crashed))
        cluster.record_event(f"turnover by {mode}", start=start, crashed=crashed, undrained=undrained)

    def probe_minority(self):
        """Submit a job while a majority of stores is down."""
        self.probe_count += 1
        job_file = self.cluster.root / "probe.jsonl"
        self.cluster.run_client("submit", job_file, "--job-id", f"probe-{self.probe_count}", kind="probe")

    def record_unexpected_exits(self):
        for name in self.cluster.read_nodes():
            if name not in self.abandoned_nodes and not self.cluster.is_running(name):
                self.cluster.record_event("unexpected_exit", name=name)
                self.start_node(name)

    def start_node(self, name):
        self.cluster.run_cli("cluster", "start-node", self.cluster.directory, name)

    def inject_fault(self):
        cluster, rng = self.cluster, self.rng
        self.record_unexpected_exits()
        if self.damaged_stores:
            self.damaged_stores -= cluster.list_ready_stores()
        targets = self.choose_targets()
        is_total = len(targets) == len(cluster.read_nodes())
        choices = ["kill", "wipe", "roll_back"] + ([] if is_total else ["pause", "pause", "stop"])
        actions = {name: rng.choice(choices) for name in targets}
        paused = [name for name in targets if actions[name] == "pause"]
        killed = [name for name in targets if name not in paused]
        for name in paused:
            cluster.signal_node(name, signal.SIGSTOP)
        stopped = [name for name in targets if actions[name] == "stop"]
        self.stop_nodes(stopped)
        self.kill_nodes(killed)
        start = time.time()
        has_majority = len(set(targets) & set(self.stores)) <= self.minority_count
        if not has_majority and rng.random() < 0.4 * self.time_scale:
            self.probe_minority()
        time.sleep(self.time_scale * rng.choice([0.3, 0.3, 1, 1, 3, 3, 6, 14]))
        actions |= {name: self.damage_data(name, actions[name]) for name in killed if name not in stopped}
        if rng.random() < 0.4:
            self.damage_store_files()
        cluster.record_event("fault", start=start, actions=actions, has_majority=has_majority, is_total=is_total)
        for name in paused:
            cluster.signal_node(name, signal.SIGCONT)
        if is_total:
            cluster.run_cli("cluster", "up", cluster.directory, "--timeout", 120)
        else:
            with ThreadPoolExecutor() as pool:
                list(pool.map(self.start_node, killed))

    def inject_permanent_faults(self):
        """Leave a minority of stores, a scheduler and a worker killed or paused. Jobs must end without them."""
        cluster, deadline = self.cluster, time.time() + STORE_READY_TIMEOUT_S
        self.record_unexpected_exits()
        while cluster.list_ready_stores() != set(self.stores):
            if time.time() > deadline:
                cluster.record_event("stores_not_ready")
                return
        self.abandoned_nodes = self.rng.sample(self.stores, self.minority_count)
        self.abandoned_nodes += [self.rng.choice(cluster.list_names(role)) for role in ("scheduler", "worker")]
        for name in self.abandoned_nodes:
            signal_number = self.rng.choice([signal.SIGKILL, signal.SIGSTOP])
            cluster.signal_node(name, signal_number)
            cluster.record_event("permanent_fault", name=name, signal=signal_number.name)

    def inject_until(self, deadline):
        while time.time() < deadline:
            time.sleep(self.time_scale * self.rng.choice([0, 0.5, 2, 5]))
            if self.rng.random() < 0.2:
                self.corrupt_worker_blobs(self.rng.choice(self.cluster.list_names("worker")))
            (self.replace_workers if self.rng.random() < self.turnover_share else self.inject_fault)()
        self.inject_permanent_faults()
        self.cluster.record_event("faults_stopped")
