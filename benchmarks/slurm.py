"""Run `lab` on workers that a real Slurm starts with the recipe of docs/deployment.md, under a short time limit.

python -m benchmarks.slurm    # as root, with Debian's slurm-wlm and munge

Everything runs on this machine, in network and PID namespaces of its own. The recipe is submitted as written. Options
of sbatch override its sizes and times, and a wrapper gives each array task its own failure domain.
"""

import argparse
import os
import re
import shlex
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.fleet import run_fleet
from benchmarks.peers.isolation import ENABLE_LOOPBACK
from forerun.cluster.options import ClusterOptions

REPOSITORY = Path(__file__).parent.parent
WORKER_MEMORY_MB = 4096
SLURM_CONFIG = """\
ClusterName=forerun
SlurmctldHost={host}(127.0.0.1)
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/slurmd.log
JobCompType=jobcomp/filetxt
JobCompLoc={directory}/jobs.log
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
NodeName={host} NodeAddr=127.0.0.1 CPUs={cpus} RealMemory={memory_mb}
PartitionName=all Nodes=ALL Default=YES
"""


def start_slurm(directory: Path, cpus: int, memory_mb: int) -> None:
    config = SLURM_CONFIG.format(host=socket.gethostname(), directory=directory, cpus=cpus, memory_mb=memory_mb)
    (directory / "slurm.conf").write_text(config)
    os.environ["SLURM_CONF"] = str(directory / "slurm.conf")
    # Slurm resolves with AI_ADDRCONFIG, which ignores 127.0.0.1.
    subprocess.check_call(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"])
    subprocess.check_call(["mungekey", f"--keyfile={directory}/munge.key-file"])
    paths = [
        f"--{name}={directory}/munge.{name}" for name in ("socket", "key-file", "log-file", "pid-file", "seed-file")
    ]
    for command in ["munged", "--force", *paths], ["slurmctld"], ["slurmd"]:
        subprocess.check_call(command)
    while subprocess.run(["scontrol", "ping"], capture_output=True).returncode:
        time.sleep(0.2)


def submit_workers(directory: Path, arguments: argparse.Namespace) -> None:
    (recipe,) = re.findall(
        r"```sh\n(#!/bin/bash\n#SBATCH.*?)```", (REPOSITORY / "docs/deployment.md").read_text(), re.S
    )
    (wrapper := directory / "bin/forerun").parent.mkdir()
    wrapper.write_text(
        f'#!/bin/sh\nexec {shlex.quote(sys.executable)} -P -m forerun "$@" --failure-domain "$SLURM_ARRAY_TASK_ID"\n'
    )
    wrapper.chmod(0o755)
    options = [f"--array=1-1000%{arguments.workers}", f"--cpus-per-task={arguments.slots}", f"--mem={WORKER_MEMORY_MB}"]
    options += [f"--time={arguments.time_limit}", f"--signal=B:TERM@{arguments.notice}"]
    paths = {"HOME": str(directory), "TMPDIR": str(directory), "PATH": f"{wrapper.parent}:{os.environ['PATH']}"}
    subprocess.run(["sbatch", *options], input=recipe, text=True, cwd=directory, env=os.environ | paths, check=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--samples", type=int, default=400)
    parser.add_argument("--time-limit", type=int, default=2, help="of each array task, in minutes")
    parser.add_argument("--notice", type=int, default=30, help="seconds between SIGTERM and the time limit, at least")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        namespaces = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        return subprocess.call([*namespaces, "sh", "-c", ENABLE_LOOPBACK, "sh", *sys.orig_argv])
    with tempfile.TemporaryDirectory(prefix="forerun-slurm-", ignore_cleanup_errors=True) as name:
        directory = Path(name)
        start_slurm(directory, arguments.workers * arguments.slots, arguments.workers * WORKER_MEMORY_MB)
        with run_fleet(directory / "forerun", ClusterOptions(schedulers=2), []) as (cluster, _):
            submit_workers(directory, arguments)
            options = ["lab", f"--samples={arguments.samples}", f"--cluster={cluster.directory}"]
            exit_status = subprocess.call([sys.executable, REPOSITORY / "benchmarks/run.py", *options])
            print(
                "ended array tasks:", dict(Counter(re.findall(r"JobState=(\w+)", (directory / "jobs.log").read_text())))
            )
            subprocess.check_call(["scancel", "--me"])
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
