"""A real Slurm whose nodes are all this machine. It needs root, and a network namespace of its own."""

import os
import re
import socket
import subprocess
import time
from contextlib import contextmanager
from unittest.mock import patch

PROGRAMS = "munged", "slurmctld", "slurmd", "sbatch"
NODE_NAMES = "node-a", "node-b"
_START_TIMEOUT_S = 120
_CONFIG = """\
ClusterName=forerun
SlurmctldHost={host}(127.0.0.1)
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/%n.log
JobCompType=jobcomp/filetxt
JobCompLoc={directory}/jobs.log
ProctrackType=proctrack/linuxproc
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
NodeName={nodes} NodeHostname={host},{host} NodeAddr=127.0.0.1,127.0.0.1 Port=7001,7002 CPUs={cpus} RealMemory={memory}
PartitionName=all Nodes=ALL Default=YES
"""
# The end of this PID namespace ends every daemon and job. Slurm resolves with AI_ADDRCONFIG, which ignores 127.0.0.1.
_SCRIPT = """\
set -e
ip address add 127.0.0.2/8 dev lo
mungekey --keyfile="$PWD/munge.key-file"
munged --force --socket="$PWD/munge.socket" --key-file="$PWD/munge.key-file" --log-file="$PWD/munge.log" \\
    --pid-file="$PWD/munge.pid" --seed-file="$PWD/munge.seed"
slurmctld
for node; do slurmd -N "$node"; done
while sleep 1; do :; done
"""


@contextmanager
def run_slurm(directory, cpus, memory_mb):
    """Run Slurm with NODE_NAMES of that size each, and point this process's environment at it."""
    fields = {"host": socket.gethostname(), "nodes": ",".join(NODE_NAMES), "cpus": cpus, "memory": memory_mb}
    (directory / "slurm.conf").write_text(_CONFIG.format(directory=directory, **fields))
    namespace = ["setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    with (
        patch.dict(os.environ, SLURM_CONF=str(directory / "slurm.conf")),
        subprocess.Popen([*namespace, "sh", "-c", _SCRIPT, "sh", *NODE_NAMES], cwd=directory) as process,
    ):
        try:
            deadline, command = time.monotonic() + _START_TIMEOUT_S, ["sinfo", "--noheader", "--Node", "--format=%T"]
            while subprocess.run(command, capture_output=True, text=True).stdout.split() != ["idle"] * len(NODE_NAMES):
                assert process.poll() is None and time.monotonic() < deadline, f"see the logs in {directory}"
                time.sleep(0.2)
            yield
        finally:
            process.kill()


def list_queued_states():
    return subprocess.check_output(["squeue", "--noheader", "--format=%T"], text=True).split()


def list_ended_jobs(directory):
    """Return the state and the node of each job that has ended."""
    return re.findall(r"JobState=(\w+) .*? NodeList=(\S+)", (directory / "jobs.log").read_text())
