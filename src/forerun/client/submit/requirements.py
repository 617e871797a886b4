"""Refuses a job that would wait forever: a local cluster cannot gain other workers, nor a store credentials."""

import os
from collections.abc import Callable
from contextlib import closing

from forerun.cluster.options import ClusterSize
from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.gpus import resolve_worker_resources
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.spec import decode_settings
from forerun.machine import ARCHITECTURE
from forerun.messages.sources import CheckSources
from forerun.messages.status import WorkerStatus
from forerun.resources import GPU
from forerun.s3.locations import parse_location
from forerun.sink.pool import StoreLink, StorePool


def check_local_requirements(job: CompiledJob, size: ClusterSize) -> None:
    """Raise InvalidInputError unless the workers of a cluster of this size on this machine can run every task."""
    if job.max_cpus > size.slots:
        raise InvalidInputError(f"a task has cpus={job.max_cpus}, but each local worker has slots={size.slots}")
    if job.max_memory_mb > size.memory_mb:
        raise InvalidInputError(
            f"a task has memory_mb={job.max_memory_mb}, but each of the {size.workers} local workers has "
            f"memory_mb={size.memory_mb}"
        )
    check_image_architectures(job)
    settings = decode_settings(job.manifest.settings)
    counts = resolve_worker_resources(size.resources or {})
    own_names = dict(settings.limits).keys() - counts.keys() - {GPU}  # As in SizeClasses.select_resources.
    for name, count in (each for resources in job.resource_sets for each in resources):
        if count > counts.get(name, 0) and name not in own_names:
            raise InvalidInputError(
                f"a task needs {name}={count}, but each local worker has {counts.get(name, 0)}; "
                f"start a cluster with `forerun cluster up --resource {name}={count}`"
            )
    for mount in settings.mounts + settings.task_mounts if job.has_commands else ():
        if not os.path.exists(mount):
            raise InvalidInputError(f"mounts: {mount!r} does not exist on this machine")


def check_image_architectures(job: CompiledJob) -> None:
    """Raise InvalidInputError unless a machine like this one can run each image."""
    for digest, summary in decode_settings(job.manifest.settings).image_summaries.items():
        if ARCHITECTURE not in summary.ids:
            raise InvalidInputError(
                f"image: {str(job.files[digest])!r} is built for the architecture {' and '.join(summary.ids)}, "
                f"but this machine is {ARCHITECTURE}"
            )


async def check_source_access(config: ClusterConfig, urls: list[str]) -> None:
    """Raise InvalidInputError unless a majority of stores reaches one of urls in each bucket."""
    request = CheckSources(list({parse_location(url).bucket: url for url in urls}.values()))
    refusals: list[InvalidInputError] = []

    async def check_on_store(link: StoreLink) -> None:
        try:
            await link.call(request, type(None))
        except InvalidInputError as error:  # Only its own key may be wrong.
            refusals.append(error)
            if len(refusals) > len(stores.links) - stores.majority:
                raise
            raise ClusterUnavailableError(str(error)) from None

    with closing(StorePool(config)) as stores:
        await stores.run_on_majority(check_on_store)


def check_local_confinement(job: CompiledJob, list_workers: Callable[[], list[WorkerStatus]]) -> None:
    """Raise ForerunError if the job has commands, and too few local workers can run one."""
    if job.has_commands:
        errors = [worker.confinement_error for worker in list_workers()]
        if any(errors) and errors.count("") < 2:
            raise ForerunError(max(errors))
