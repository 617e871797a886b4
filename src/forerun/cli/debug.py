"""forerun debug."""

import signal

import typer

from forerun.cli.options import ClusterOption, JobIdArgument, TaskIdArgument
from forerun.client.api import Client


def debug_task(job_id: JobIdArgument, task_id: TaskIdArgument, cluster: ClusterOption) -> None:
    """Open a shell in a task's sandbox on this machine, with its verified inputs.

    The task's script is at $FORERUN_SCRIPT. Commands can also be piped to stdin. Exits with the shell's status.
    """
    for signal_number in (signal.SIGTERM, signal.SIGHUP):  # So that the downloaded inputs are deleted.
        signal.signal(signal_number, signal.default_int_handler)
    with Client(cluster) as client:
        raise typer.Exit(client.debug_task(job_id, task_id).returncode)
