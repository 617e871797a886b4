"""DIR/cluster.json, the list of a local cluster's nodes."""

from contextlib import AbstractContextManager
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct

from forerun.cluster.options import ClusterSize
from forerun.config import FORMAT_VERSION, read_json_file
from forerun.errors import InvalidInputError
from forerun.locks import hold_lock_file
from forerun.net.tls import Role

STATE_FILE_NAME = "cluster.json"
CLUSTER_LOCK_NAME = "cluster.lock"


class NodeEntry(Struct, kw_only=True):
    name: str
    role: Role
    pid: int | None = None  # Of the latest start, and also its process group. None after `cluster down`.
    address: str
    data_dir: Path
    log_file: Path
    launch_id: str = ""  # Also in the environment of the node's processes, which tells them from a reused pid.

    @property
    def stderr_file(self) -> Path:
        return self.log_file.with_suffix(".stderr")


class ClusterState(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    size: ClusterSize
    bootstrapped: bool = False  # Whether the stores have ever served.
    nodes: list[NodeEntry]

    def get_node(self, name: str) -> NodeEntry:
        for node in self.nodes:
            if node.name == name:
                return node
        raise InvalidInputError(f"unknown node name {name!r}; {STATE_FILE_NAME} lists the nodes")


def lock_directory(directory: Path) -> AbstractContextManager[BinaryIO]:
    """Wait for and exclude other processes that change a local cluster's state file or start and stop its nodes."""
    if not directory.is_dir():
        raise InvalidInputError(f"cannot open the cluster directory {directory}: no such directory")
    return hold_lock_file(directory / CLUSTER_LOCK_NAME, None, keeps_file=True)


def read_state(directory: Path) -> ClusterState:
    state = read_json_file(directory / STATE_FILE_NAME, ClusterState)
    # The directory may have been moved or copied. A copy must not control the nodes of the original.
    original_directory = state.nodes[0].data_dir.parent.parent
    is_copy = original_directory.exists() and not original_directory.samefile(directory)
    for node in state.nodes:
        node.data_dir, node.log_file = get_node_paths(directory, node.name)
        if is_copy:
            node.pid = None
    return state


def get_node_paths(directory: Path, name: str) -> tuple[Path, Path]:
    """Return the data directory and the log file of a node."""
    return directory / "data" / name, directory / "logs" / f"{name}.log"
