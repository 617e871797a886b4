"""A cluster whose nodes run the commands of docs/deployment.md, and the faults that tests apply to them."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from forerun.cluster.ports import reserve_ports
from forerun.cluster.provision import PORTS_PER_STORE, create_cluster_files
from tests.harness.support import TIMEOUT_S

REPOSITORY = Path(__file__).resolve().parents[2]  # Nodes start here, so that they can import the wrappers in tests.
PORTS_PER_MEMBER = PORTS_PER_STORE + 1  # The last is for metrics.


@dataclass
class LaunchOptions:
    """A node's command is: *prefix python -m *module ROLE ... *options. A repeated option overrides the default."""

    prefix: Sequence = ()
    module: Sequence = ("forerun",)
    options: Sequence = ()


class ProcessCluster:
    """Each node and each client is a host of network with the same name."""

    def __init__(self, directory, network, store_count, scheduler_count, ports=None):
        self.directory = directory
        self.network = network
        self.stores = [f"store-{index}" for index in range(store_count)]
        self.schedulers = [f"scheduler-{index}" for index in range(scheduler_count)]
        self.config_directory = directory / "config"
        self.launch_options = defaultdict(LaunchOptions)
        self.processes = {}
        self._started_names = set()
        members = self.stores + self.schedulers
        ports = ports or reserve_ports(directory, len(members) * PORTS_PER_MEMBER)[::PORTS_PER_MEMBER]
        self.ports = dict(zip(members, ports, strict=True))
        addresses = [f"{network.get_address(name)}:{port}" for name, port in self.ports.items()]
        create_cluster_files(self.config_directory, addresses[:store_count], addresses[store_count:])

    def close(self):
        self.signal_nodes(signal.SIGKILL, *self.processes)
        for process in self.processes.values():
            process.wait()
        shutil.rmtree(self.directory / "data", ignore_errors=True)  # pytest keeps directory, and etcd fills 128 MB.

    # Processes

    def start_nodes(self, *names, bootstrap=False, **launch_fields):
        """launch_fields override each node's LaunchOptions for this start only."""
        for name in names:
            role, host = name.split("-")[0], self.network.get_address(name)
            launch = replace(self.launch_options[name], **launch_fields)
            command = [*launch.prefix, "setpriv", "--pdeathsig", "KILL", sys.executable, "-m", *launch.module, role]
            command += ["--name", name, "--config", self.config_directory, "--listen-host", host]
            command += ["--data-dir", self.directory / "data" / name, *launch.options]
            if role == "store" and bootstrap:
                command.append("--bootstrap")
            environment = {key: each for key, each in os.environ.items() if role == "store" or "AWS_" not in key}
            with self.network.enter_host(name), open(self.directory / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    command, cwd=REPOSITORY, env=environment, stdout=log, stderr=log, start_new_session=True
                )
            self._started_names.add(name)

    def signal_nodes(self, signal_number, *names):
        """Signal each node's process group, which includes a store's etcd member."""
        for name in names:
            if self.processes[name].returncode is None:
                os.killpg(self.processes[name].pid, signal_number)

    def kill_nodes(self, *names):
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            assert self.processes.pop(name).wait() == -signal.SIGKILL, f"{name} exited by itself; see {self.directory}"

    def wait_for_exits(self, *names):
        for name in names:
            assert self.processes[name].wait(TIMEOUT_S) == 0, f"{name} failed; the logs are in {self.directory}"
            del self.processes[name]

    @contextmanager
    def keep_killed(self, *names):
        self.kill_nodes(*names)
        yield
        self.start_nodes(*names)

    @contextmanager
    def keep_paused(self, *names):
        self.signal_nodes(signal.SIGSTOP, *names)
        yield
        self.signal_nodes(signal.SIGCONT, *names)

    @contextmanager
    def keep_isolated(self, *names):
        """Cut each of names off from every other node."""
        for name in names:
            self.network.drop_packets(set(self.nodes) - {name}, [name])
        self.network.drop_packets(names, set(self.nodes) - set(names))
        yield
        self.network.heal_partitions()

    # Disks

    def get_data_dir(self, name):
        return self.directory / "data" / name

    def copy_disk(self, name):
        """Return a crash-consistent image of a running node's disk."""
        image = self.directory / f"{name}.image-{time.monotonic_ns()}"
        self.signal_nodes(signal.SIGSTOP, name)
        subprocess.run(["cp", "-a", "--sparse=always", self.get_data_dir(name), image], check=False)
        self.signal_nodes(signal.SIGCONT, name)
        return image

    def replace_disk(self, name, image=None):
        shutil.rmtree(self.get_data_dir(name))
        if image is not None:
            image.rename(self.get_data_dir(name))

    # Logs

    def read_log(self, name):
        """Return a node's log entries. Lines that are not JSON, such as a thread's traceback, form a critical one."""
        entries, other_lines = [], []
        for line in (self.directory / f"{name}.log").read_text().split("\n")[:-1]:
            try:
                entries.append(msgspec.json.decode(line, type=dict))
            except msgspec.DecodeError:
                other_lines.append(line)
        if other_lines:
            entries.append({"level": "critical", "node": name, "logger": "not JSON", "message": "\n".join(other_lines)})
        return entries

    def count_messages(self, name, pattern):
        return sum(bool(re.search(pattern, entry["message"])) for entry in self.read_log(name))

    def check_logs(self):
        problems = self.list_log_problems()
        assert not problems, "\n".join([f"the logs are in {self.directory}", *problems])

    def list_log_problems(self):
        """Return each logger's first internal error or alarm."""
        problems = {}
        for entry in (entry for name in sorted(self._started_names) for entry in self.read_log(name)):
            if entry["level"] == "critical" or "traceback" in entry:
                problems.setdefault(entry["logger"], entry)
        return list(map(str, problems.values()))
