"""An operator who changes the membership and injects faults, and a pool of workers that exit when they are idle."""

import itertools
import os
import shutil
import signal
import threading
import time
from collections import Counter
from random import Random

from tests.faults.test_crashes import PROCESS_FAULTS
from tests.faults.test_membership import Operator
from tests.faults.test_no_workers import has_waiting_work
from tests.harness.support import wait_until

RACK_COUNT = 3
WORKERS_PER_RACK = 2
IDLE_TIMEOUT_S = 2


class FaultyOperator(Operator):
    def __init__(self, cluster, seed, server):
        super().__init__(cluster)
        self.lock, self.counts = threading.Lock(), Counter()
        self._random, self._server = Random(seed), server
        self._processes = {name: name for name in cluster.stores + cluster.schedulers}
        self._racks = {rack: [] for rack in range(RACK_COUNT)}
        self._scheduler_indices = itertools.count()
        self.user_names = []

    def run_command(self, *arguments, **options):
        with self.lock:
            return super().run_command(*arguments, **options)

    def replace_workers(self):
        """Like the autoscaler, start workers with empty disks, and only while the schedulers report demand."""
        cluster = self._cluster
        for names in self._racks.values():
            for name in names.copy():
                if name not in cluster.processes or cluster.processes[name].poll() is not None:
                    self._kill_workers([name])
                    names.remove(name)
                    shutil.rmtree(cluster.get_data_dir(name), ignore_errors=True)
                    self.counts["departed workers"] += 1
        if has_waiting_work(cluster):
            self.counts["starts from no worker"] += not self._list_workers()
            options = ["--idle-timeout", str(IDLE_TIMEOUT_S), "--config", self.directory]
            for rack, names in self._racks.items():
                names += cluster.add_workers(WORKERS_PER_RACK - len(names), domain=f"rack-{rack}", options=options)

    def wait_with_workers(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self.replace_workers()
            time.sleep(0.5)

    def inject_fault(self):
        faults = [self._lose_rack, self._lose_rack, self._lose_all_racks, self._drain_workers, self._fail_nodes]
        faults += [
            self._move_store,
            self._replace_scheduler,
            self._revoke_user,
            self._restart_cluster,
            self._wipe_store,
        ]
        fault = self._random.choice(faults + [self._pause_bucket] * bool(self._server))
        print(f"{time.time():.1f} {fault.__name__}", flush=True)
        self.counts[fault.__name__.strip("_")] += 1
        fault()
        wait_until(self._are_stores_ready)
        self.wait_with_workers(self._random.uniform(2, 8))

    def _are_stores_ready(self):
        return all(each.state == "ready" for each in self._cluster.observer.get_status(ended_job_limit=0).stores)

    def _kill_workers(self, names):
        """A worker may have exited by its idle timeout."""
        for name in self._cluster.processes.keys() & names:
            process = self._cluster.processes[name]
            if process.poll() is None:
                self._cluster.signal_nodes(signal.SIGKILL, name)
            assert self._cluster.processes.pop(name).wait() in (0, -signal.SIGKILL, -signal.SIGTERM), (
                f"{name} has failed"
            )

    def _list_workers(self):
        return [name for names in self._racks.values() for name in names]

    def _lose_rack(self):
        self._kill_workers(self._random.choice(self._racks))
        time.sleep(self._random.uniform(0, 4))

    def _lose_all_racks(self):
        self._kill_workers(self._list_workers())

    def _drain_workers(self):
        self.wait_with_workers(0.5)
        for name in self._list_workers():
            self._cluster.processes[name].send_signal(signal.SIGTERM)

    def _fail_nodes(self):
        schedulers = sorted(self._processes.keys() - self._cluster.stores)
        names = [self._processes[self._random.choice(each)] for each in (self._cluster.stores, schedulers)]
        with self._random.choice(PROCESS_FAULTS)(self._cluster, *names):
            self.wait_with_workers(self._random.uniform(0, 6))

    def _move_store(self):
        name = self._random.choice(self._cluster.stores)
        previous, self._processes[name] = self._processes[name], self.move_store(name)
        self._cluster.wait_for_exits(previous)
        shutil.rmtree(self._cluster.get_data_dir(previous))

    def _wipe_store(self):
        with self._cluster.keep_killed(name := self._processes[self._random.choice(self._cluster.stores)]):
            self._cluster.replace_disk(name)

    def _replace_scheduler(self):
        removed = self._random.choice(sorted(self._processes.keys() - self._cluster.stores))
        added = f"scheduler-new{next(self._scheduler_indices)}"
        self._processes[added] = self.add_scheduler(added)
        self.run_command("remove-scheduler", removed)
        self._cluster.wait_for_exits(self._processes.pop(removed))

    def _revoke_user(self):
        self.run_command("revoke", self._random.choice(self.user_names))

    def _restart_cluster(self):
        self._kill_workers(workers := self._list_workers())
        self._cluster.kill_nodes(*self._processes.values())
        self._cluster.start_nodes(*self._processes.values(), *workers)

    def _pause_bucket(self):
        os.kill(self._server.process_ids[0], signal.SIGSTOP)
        self.wait_with_workers(self._random.uniform(1, 13))
        os.kill(self._server.process_ids[0], signal.SIGCONT)
