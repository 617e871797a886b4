"""forerun autoscale."""

import asyncio
import logging
from pathlib import Path
from typing import Annotated

import typer

from forerun.autoscale.loop import run_autoscaler
from forerun.autoscale.slurm import SlurmQueue
from forerun.cli.options import ClusterOption, reject_nan
from forerun.config import load_cluster_config
from forerun.errors import InvalidInputError
from forerun.net.tls import Role

app = typer.Typer(help="Start workers in a batch system as work waits.", no_args_is_help=True)


@app.command("slurm")
def autoscale_slurm(
    cluster: ClusterOption,
    max_workers: Annotated[int, typer.Option(min=1, metavar="N", help="The most allocations, pending ones included.")],
    sbatch_options: Annotated[
        list[str] | None, typer.Argument(metavar="-- SBATCH_OPTIONS", help="Describe one worker's allocation.")
    ] = None,
    idle_timeout: Annotated[
        float, typer.Option(min=1, metavar="SECONDS", callback=reject_nan, help="Of each worker.")
    ] = 60,
    worker_config: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Default: worker.json beside the connection file.")
    ] = None,
    worker_options: Annotated[
        str, typer.Option(metavar="TEXT", help="More options of `worker`. The allocation's shell expands them.")
    ] = "",
) -> None:
    """Submit a Slurm job for each worker that the waiting work can use, until interrupted. Idle workers exit."""
    config = load_cluster_config(cluster)
    assert config.path
    workers = load_cluster_config(worker_config or config.path.parent, Role.WORKER)
    if (workers.role, workers.cluster_id) != (Role.WORKER, config.cluster_id):
        raise InvalidInputError(f"--worker-config {workers.path} is not the worker.json of the cluster in {cluster}")
    queue = SlurmQueue(workers, sbatch_options or [], idle_timeout, worker_options)
    queue.check_options()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    logging.getLogger(__name__).info("the allocations have the job name %s", queue.name)
    asyncio.run(run_autoscaler(config, queue, max_workers))
