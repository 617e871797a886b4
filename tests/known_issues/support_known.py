"""Machines on two networks, a small image, a private cache, and Slurm. Import repro first."""

import hashlib
import io
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tarfile
from pathlib import Path

from repro import FORERUN, SCRATCH, Deployment, require, run_cli, wait_until, write_job

STORE_NAMES = ["store-0", "store-1", "store-2"]


def run_shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True, cwd=SCRATCH)


class MachineDeployment(Deployment):
    """Each machine has a network namespace, an address and its own copies of the configuration files.

    The script itself is the operator's machine, and authority is its directory from `cluster init`.
    """

    OPERATOR_HOST, SERVICE_HOST = "10.9.0.1", "10.9.0.2"

    def __init__(self):
        self.directory, self.program, self.processes = SCRATCH / "deployment", FORERUN, {}
        self.authority = self.directory / "config"
        self.connection = self.authority / "client.json"
        self.hosts = {name: f"10.9.0.{10 + index}" for index, name in enumerate(STORE_NAMES)}
        options = [f"--store={host}:7400" for host in self.hosts.values()]
        run_cli("cluster", "init", self.authority, *options, f"--scheduler={self.SERVICE_HOST}")
        self.hosts["scheduler-0"] = self.SERVICE_HOST
        self.ports = dict.fromkeys(self.hosts)
        self.prefixes = {}
        run_shell("for name in bridge0 bridge1; do ip link add $name type bridge; ip link set $name up; done")
        run_shell(f"ip link set bridge0 address 02:00:00:00:00:01; ip address add {self.OPERATOR_HOST}/24 dev bridge0")
        for host in self.hosts.values():
            self.add_machine(host)

    def add_machine(self, host):
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, 0.01)
        self.prefixes[host], link = ["nsenter", f"--target={holder.pid}", "--net"], self._get_link(host)
        run_shell(
            f"ip link add {link} type veth peer name eth0 netns {holder.pid}; ip link set {link} master bridge0 up"
        )
        run_shell(f"ip link set lo up; ip address add {host}/24 dev eth0; ip link set eth0 up", self.prefixes[host])
        shutil.copytree(self.authority, self.directory / host, ignore=shutil.ignore_patterns("authority.json"))

    def _get_link(self, host):
        return f"veth{host.rpartition('.')[2]}"

    def partition_network(self, hosts):
        """hosts reach each other, but no other machine."""
        run_shell("; ".join(f"ip link set {self._get_link(host)} master bridge1" for host in hosts))

    def heal_network(self):
        run_shell("; ".join(f"ip link set {self._get_link(host)} master bridge0" for host in self.prefixes))
        for prefix in [(), *self.prefixes.values()]:
            run_shell("ip neighbour flush all", prefix)

    def get_data_directory(self, name):
        return self.directory / self.hosts[name] / "data" / name

    def start_node(self, name, *options):
        host = self.hosts.setdefault(name, self.SERVICE_HOST)
        options = *options, "--config", self.directory / host, "--listen-host", "0.0.0.0"
        super().start_node(
            name, *options, *["--advertise-host", host] * name.startswith("worker"), prefix=self.prefixes[host]
        )

    def start_workers(self, worker_count=2):
        for index in range(worker_count):
            self.start_node(f"worker-{index}", "--slots", 1)
        require(self.wait_until_ready(worker_count), "the workers did not connect")
        return self

    def copy_disk(self, name, host):
        """Copy the store's data directory to host, as from a snapshot."""
        self.signal_node(name, signal.SIGSTOP)
        (self.directory / host / "data").mkdir(exist_ok=True)
        run_shell(f"cp -a {self.get_data_directory(name)} {self.directory / host / 'data'}")
        self.signal_node(name, signal.SIGCONT)

    def run_cli_on(self, host, *args):
        """Run a client on host, with the connection file that host has had from the start."""
        options = "--cluster", self.directory / host / "client.json"
        environment = os.environ | {"XDG_CACHE_HOME": str(self.directory / host / "cache")}
        return run_cli(*args, *options, program=[*self.prefixes[host], *FORERUN], check=False, env=environment)

    def run_cli(self, *args, **options):
        return super().run_cli(*args, env=os.environ | {"XDG_CACHE_HOME": str(SCRATCH / "cache")}, **options)

    def run_job_on(self, host, job_id, is_awaited=True):
        """Return whether the job was acknowledged and, with is_awaited, has succeeded."""
        path = write_job(job_id, [{"id": job_id, "synthetic": {}}])
        statuses = [self.run_cli_on(host, "submit", path, "--job-id", job_id).returncode]
        if is_awaited and not statuses[0]:
            statuses.append(self.run_cli_on(host, "wait", job_id, "--timeout", 40).returncode)
        print(f"job {job_id} from {host}: exit statuses of submit and wait {statuses}")
        return not any(statuses)

    def get_store_states(self):
        return {store["name"]: store["state"] for store in self.get_status().get("stores", ())}

    def list_missing_jobs(self, job_ids):
        results = {job_id: self.run_cli("status", job_id, check=False) for job_id in job_ids}
        for job_id, result in results.items():
            print(f"status {job_id}: exit {result.returncode} {result.stderr.strip()}")
        require(all(result.returncode != 3 for result in results.values()), "the stores do not serve")
        return [job_id for job_id, result in results.items() if result.returncode == 2]


def write_image(programs):
    """Return the path of a Docker archive with programs and their libraries. A job with it does not pin the system."""
    paths = [shutil.which(name) for name in programs]
    libraries = set(re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *paths], text=True)))
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w", dereference=True) as layer:
        for path in (*paths, *libraries):
            layer.add(path)
    layers = {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(buffer.getvalue()).hexdigest()}"]}
    members = {
        "manifest.json": json.dumps([{"Config": "config.json", "Layers": ["layer.tar"]}]).encode(),
        "config.json": json.dumps({"architecture": "amd64", "os": "linux", "config": {}, "rootfs": layers}).encode(),
        "layer.tar": buffer.getvalue(),
    }
    with tarfile.open(path := SCRATCH / "image.tar", "w") as archive:
        for name, data in members.items():
            (member := tarfile.TarInfo(name)).size = len(data)
            archive.addfile(member, io.BytesIO(data))
    return str(path)


def set_private_cache(directory):
    """Give the nodes directory as XDG_CACHE_HOME. They still find the installed programs."""
    programs = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "forerun/programs"
    os.environ["PATH"] += "".join(f":{path}" for path in programs.glob("*/bin"))
    os.environ["XDG_CACHE_HOME"] = str(directory)
    return directory


def replace_file(path, text):
    """Replace path by a rename, as a package manager does."""
    (temporary := SCRATCH / "replacement").write_text(text)
    temporary.rename(path)


_SLURM_CONFIG = """\
ClusterName=forerun
SlurmctldHost={host}(127.0.0.1)
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/%n.log
ProctrackType=proctrack/linuxproc
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
NodeName=node-a,node-b NodeHostname={host},{host} NodeAddr=127.0.0.1,127.0.0.1 Port=7001,7002 \
CPUs={cpus} RealMemory=8000
PartitionName=all Nodes=ALL Default=YES
PartitionName=other Nodes=ALL
"""
_SLURM_SCRIPT = """\
set -e
ip address add 127.0.0.2/8 dev lo
mungekey --keyfile="$PWD/munge.key-file"
munged --force --socket="$PWD/munge.socket" --key-file="$PWD/munge.key-file" --log-file="$PWD/munge.log" \\
    --pid-file="$PWD/munge.pid" --seed-file="$PWD/munge.seed"
slurmctld
slurmd -N node-a
slurmd -N node-b
"""


def start_slurm(cpus):
    """Start a Slurm with two nodes of cpus each on loopback, and point this process's environment at it."""
    (directory := SCRATCH / "slurm").mkdir()
    config = _SLURM_CONFIG.format(directory=directory, host=socket.gethostname(), cpus=cpus)
    (directory / "slurm.conf").write_text(config)
    (SCRATCH / "tmp").mkdir()
    os.environ |= {"SLURM_CONF": str(directory / "slurm.conf"), "TMPDIR": str(SCRATCH / "tmp")}
    subprocess.run(["sh", "-c", _SLURM_SCRIPT], cwd=directory, check=True)
    command = ["sinfo", "--noheader", "--Node", "--partition=all", "--format=%T"]

    def are_nodes_idle():
        return subprocess.run(command, capture_output=True, text=True).stdout.split() == ["idle", "idle"]

    require(wait_until(are_nodes_idle, 120), "Slurm did not start")


def list_allocations():
    """Return the id, state and node of each job in Slurm's queue."""
    lines = subprocess.check_output(["squeue", "--noheader", "--format=%A|%T|%N"], text=True).splitlines()
    return [tuple(line.split("|")) for line in lines]


def build_autoscaler_command(cluster, *options, sbatch_options=("--cpus-per-task=1", "--mem=1000")):
    """Each Slurm node is a failure domain."""
    command = [*FORERUN, "autoscale", "slurm", "--cluster", cluster.connection, *options]
    command += [
        "--worker-options",
        '--failure-domain "$SLURMD_NODENAME" --listen-host 127.0.0.1',
        "--",
        *sbatch_options,
    ]
    return list(map(str, command))
