"""Submits, lists and ends the Slurm jobs that run workers. Their job name is the only record of them."""

import os
import re
import shlex
import subprocess
import sys
from argparse import ArgumentParser
from collections.abc import Sequence
from hashlib import sha256

from forerun.autoscale.policy import Allocation
from forerun.config import ClusterConfig
from forerun.errors import ForerunError, InvalidInputError

COMMAND_TIMEOUT_S = 120.0
_DOMAIN_SUFFIX = "-domain"  # Of the job name of an allocation that seeks a second failure domain.
_ACCESS_VARIABLES = ("SLURM_CONF", "SLURM_CONF_SERVER", "SLURM_JWT")  # They say how to reach the controller.
_SCRIPT = """\
#!/bin/bash
data_dir=$(mktemp -d) || exit
trap 'chmod -R u+rwX "$data_dir"; rm -rf "$data_dir"' EXIT
memory_mb=$(( ${{SLURM_MEM_PER_NODE:-SLURM_MEM_PER_CPU * SLURM_CPUS_ON_NODE}} * 8 / 10 ))
((memory_mb)) || memory_mb=
{command} --name {name}-"$SLURM_JOB_ID" --data-dir "$data_dir" --port 0 \\
    --slots "$SLURM_CPUS_ON_NODE" ${{memory_mb:+--memory-mb "$memory_mb"}} {worker_options} &
trap 'kill $!' TERM
until wait $!; status=$?; ! kill -0 $! 2>/dev/null; do :; done
exit $status
"""


class SlurmError(ForerunError):
    """A Slurm command has failed or timed out. It may still have taken effect."""


class SlurmQueue:
    """The allocations of one cluster with one list of sbatch_options. worker_options is shell text."""

    def __init__(
        self, worker_config: ClusterConfig, sbatch_options: Sequence[str], idle_timeout_s: float, worker_options: str
    ) -> None:
        parser = ArgumentParser(prog="sbatch", add_help=False)  # Like sbatch, it accepts abbreviations.
        for names in ("-a", "--array"), ("--wrap",), ("-N", "--nodes"), ("-x", "--exclude"):
            parser.add_argument(*names, nargs="?", const="")
        options = parser.parse_known_args(sbatch_options)[0]
        for name, accepted in ("array", [None]), ("wrap", [None]), ("nodes", [None, "1", "1-1"]):
            if (value := getattr(options, name)) not in accepted:
                raise InvalidInputError(f"omit the sbatch option --{name}={value}: each allocation runs one worker")
        self.name = f"forerun-{sha256(repr([worker_config.cluster_id, *sbatch_options]).encode()).hexdigest()[:8]}"
        self._excluded_nodes: str | None = options.exclude  # A later --exclude would replace it.
        self._options = [*sbatch_options, "--nodes=1", "--parsable"]
        command = [sys.executable, "-P", "-m", "forerun", "worker", f"--config={worker_config.path}"]
        command.append(f"--idle-timeout={idle_timeout_s}")
        self._script = _SCRIPT.format(command=shlex.join(command), name=self.name, worker_options=worker_options)

    def check_options(self) -> None:
        try:
            _run_command(["sbatch", *self._options, "--test-only"], self._script)
        except SlurmError as error:
            raise InvalidInputError(str(error)) from error

    def list_allocations(self) -> list[Allocation]:
        names, allocations = f"--name={self.name},{self.name}{_DOMAIN_SUFFIX}", []
        command = ["squeue", "--me", "--all", "--noheader", names, "--format=%A|%T|%j|%N"]
        for line in _run_command(command).splitlines():
            if self.name not in line:  # A site's wrapper may print other lines.
                continue
            if not (match := re.fullmatch(r"(\d+)\|(\w+)\|([^|]+)\|([^|]*)", line)):
                raise SlurmError(f"squeue printed {line!r}; expected ID|STATE|NAME|NODE")
            job_id, state, name, node = match.groups()
            arguments = state == "PENDING", node, name != self.name
            allocations.append(Allocation(int(job_id), f"{self.name}-{job_id}", *arguments))
        return allocations

    def submit_allocation(self, excluded_nodes: Sequence[str]) -> int:
        """Returns the allocation's id."""
        options = [f"--job-name={self.name}"]
        if excluded_nodes:
            nodes = ",".join(filter(None, [self._excluded_nodes, *excluded_nodes]))
            options = [f"--job-name={self.name}{_DOMAIN_SUFFIX}", f"--exclude={nodes}"]
        output = _run_command(["sbatch", *self._options, *options], self._script)
        if len(job_ids := re.findall(r"^(\d+)(?:;.*)?$", output, re.MULTILINE)) != 1:
            raise SlurmError(f"sbatch printed {output!r}; expected one line with the job id")
        return int(job_ids[0])

    def end_allocation(self, allocation: Allocation) -> None:
        """A running one drains. A pending one that has started meanwhile is left alone."""
        options = ["--state=PENDING"] if allocation.is_pending else ["--batch", "--signal=TERM"]
        _run_command(["scancel", *options, str(allocation.id)])


def _build_environment() -> dict[str, str]:
    """Return the environment of Slurm's commands, which the allocations inherit.

    It lacks the variables that set options of those commands, or that describe this process's own allocation.
    """
    prefixes = "SLURM_", "SLURMD_", "SBATCH_", "SQUEUE_", "SCANCEL_", "CUDA_VISIBLE_DEVICES"
    return {
        name: value for name, value in os.environ.items() if name in _ACCESS_VARIABLES or not name.startswith(prefixes)
    }


def _run_command(command: list[str], stdin_text: str = "") -> str:
    try:
        result = subprocess.run(
            command,
            input=stdin_text,
            capture_output=True,
            errors="replace",
            timeout=COMMAND_TIMEOUT_S,
            env=_build_environment(),
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise SlurmError(f"cannot run {command[0]}: {error}") from error
    if result.returncode:
        raise SlurmError(f"{command[0]} exited with status {result.returncode}: {result.stderr.strip()}")
    return result.stdout
