"""The live directories of the host as a root, until jobs pin trees."""

import os

from forerun.sandbox.root import Root
from forerun.worker.mounts.layout import PROGRAM_ROOTS, SYSTEM_DIRECTORIES, TOPOLOGY_DIRECTORY, plan_mounts
from forerun.worker.request import ExecutionRequest

CONFIGURATION_DIRECTORY = "/etc"


def list_host_roots() -> tuple[str, ...]:
    return (*PROGRAM_ROOTS, CONFIGURATION_DIRECTORY)


def build_live_root(request: ExecutionRequest, configuration_copy: str, image_root: str | None) -> Root:
    """Blocks."""
    mounts = [(source, destination) for source, destination in plan_mounts(request, image_root)]
    if image_root:
        return Root(tuple(mounts))
    paths = [path for path in SYSTEM_DIRECTORIES if os.path.exists(path) and path != TOPOLOGY_DIRECTORY]
    links = {path: os.readlink(path) for path in paths if path.count("/") == 1 and os.path.islink(path)}
    binds = [(os.path.realpath(path), path) for path in paths if path not in links]
    return Root(((configuration_copy, "/etc"), *binds, *mounts), tuple(links.items()))
