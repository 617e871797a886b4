"""Run `lab` on workers that a real Slurm starts with the recipe of docs/deployment.md, under a short time limit.

python -m benchmarks.slurm               # as root, with Debian's slurm-wlm and munge
python -m benchmarks.slurm --autoscale   # `forerun autoscale slurm` starts the workers instead

Everything runs on this machine, in network and PID namespaces of its own. The recipe is submitted as written. Options
of sbatch override its sizes and times, and a wrapper gives each array task its own failure domain.
"""

import argparse
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.fleet import run_fleet
from benchmarks.peers.isolation import ENABLE_LOOPBACK
from forerun.cluster.options import ClusterOptions
from tests.harness.slurm import list_ended_jobs, list_queued_states, run_slurm

REPOSITORY = Path(__file__).parent.parent
WORKER_MEMORY_MB = 4096


def list_size_options(arguments: argparse.Namespace) -> list[str]:
    options = [f"--cpus-per-task={arguments.slots}", f"--mem={WORKER_MEMORY_MB}", f"--time={arguments.time_limit}"]
    return [*options, f"--signal=B:TERM@{arguments.notice}"]


def submit_workers(directory: Path, arguments: argparse.Namespace) -> None:
    (recipe,) = re.findall(
        r"```sh\n(#!/bin/bash\n#SBATCH.*?)```", (REPOSITORY / "docs/deployment.md").read_text(), re.S
    )
    (wrapper := directory / "bin/forerun").parent.mkdir()
    wrapper.write_text(
        f'#!/bin/sh\nexec {shlex.quote(sys.executable)} -P -m forerun "$@" --failure-domain "$SLURM_ARRAY_TASK_ID"\n'
    )
    wrapper.chmod(0o755)
    options = [f"--array=1-1000%{arguments.workers}", *list_size_options(arguments)]
    paths = {"HOME": str(directory), "TMPDIR": str(directory), "PATH": f"{wrapper.parent}:{os.environ['PATH']}"}
    subprocess.run(["sbatch", *options], input=recipe, text=True, cwd=directory, env=os.environ | paths, check=True)


def start_autoscaler(directory: Path, arguments: argparse.Namespace) -> subprocess.Popen[bytes]:
    """Each of Slurm's two nodes is a failure domain."""
    command = [sys.executable, "-P", "-m", "forerun", "autoscale", "slurm", f"--cluster={directory}/forerun"]
    command += [f"--max-workers={arguments.workers}", "--idle-timeout=10"]
    command += ["--worker-options=--failure-domain $SLURMD_NODENAME", "--", *list_size_options(arguments)]
    return subprocess.Popen(command, cwd=directory, env=os.environ | {"TMPDIR": str(directory)})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--samples", type=int, default=400)
    parser.add_argument("--time-limit", type=int, default=2, help="of each array task, in minutes")
    parser.add_argument("--notice", type=int, default=30, help="seconds between SIGTERM and the time limit, at least")
    parser.add_argument("--autoscale", action="store_true")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        namespaces = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        return subprocess.call([*namespaces, "sh", "-c", ENABLE_LOOPBACK, "sh", *sys.orig_argv])
    with tempfile.TemporaryDirectory(prefix="forerun-slurm-", ignore_cleanup_errors=True) as name:
        directory = Path(name)
        with (
            run_slurm(directory, arguments.workers * arguments.slots, arguments.workers * WORKER_MEMORY_MB),
            run_fleet(directory / "forerun", ClusterOptions(schedulers=2), []) as (cluster, _),
        ):
            (start_autoscaler if arguments.autoscale else submit_workers)(directory, arguments)
            options = ["lab", f"--samples={arguments.samples}", f"--cluster={cluster.directory}"]
            exit_status = subprocess.call([sys.executable, REPOSITORY / "benchmarks/run.py", *options])
            ended_at = time.monotonic()
            if arguments.autoscale:
                while list_queued_states():
                    time.sleep(0.5)
                print(f"the queue was empty {time.monotonic() - ended_at:.0f} s later")
            print("ended allocations:", dict(Counter(list_ended_jobs(directory))))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
