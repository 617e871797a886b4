"""A cluster on this machine: every node is a process group that listens on loopback."""

import asyncio
import logging
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec import json
from msgspec.structs import asdict, replace

from forerun.cluster.changes import Edit, change_membership
from forerun.cluster.node import LaunchRequest
from forerun.cluster.options import ClusterOptions, ClusterSize, list_worker_names
from forerun.cluster.ports import LOOPBACK_HOST, is_port_free, reserve_ports
from forerun.cluster.processes import STOP_TIMEOUT_S, is_node_running, spawn_module, stop_nodes
from forerun.cluster.provision import (
    AUTHORITY_FILE_NAME,
    PORTS_PER_STORE,
    ClusterDefinition,
    add_bucket,
    create_cluster_files,
    is_directory_unused,
    lock_definition,
    write_membership_files,
)
from forerun.cluster.readiness import wait_for_schedulers, wait_for_stores
from forerun.cluster.state import STATE_FILE_NAME, ClusterState, NodeEntry, get_node_paths, lock_directory, read_state
from forerun.config import NodeConfig, encode_json, load_cluster_config, read_json_file
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.gpus import resolve_worker_resources
from forerun.machine import raise_descriptor_limit
from forerun.net.address import format_address, parse_address
from forerun.net.expiry import describe_expiry, get_expiry_time
from forerun.net.membership import Membership
from forerun.net.tls import Role
from forerun.spare_files import replace_file

logger = logging.getLogger(__name__)

READY_TIMEOUT_S = 300.0  # The first start may have to install etcd.
# A node that was just sent SIGKILL needs a moment to exit and to release its port.
_NODE_EXIT_TIMEOUT_S = 2.0
_STDERR_TAIL_BYTES = 2000
_CREATION_MARKER_NAME = "cluster.incomplete"  # Exists from before the first file is written until after the last.


class LocalCluster:
    """Controls the cluster in directory. Its state is on disk, so any number of processes may do so at once."""

    def __init__(self, directory: Path | str) -> None:
        self.directory = Path(directory).absolute()
        self._children: dict[int | None, subprocess.Popen[bytes]] = {}  # By pid.

    def list_nodes(self, role: Role | str | None = None) -> list[NodeEntry]:
        return [node for node in read_state(self.directory).nodes if role in (None, node.role)]

    def get_node(self, name: str) -> NodeEntry:
        return read_state(self.directory).get_node(name)

    def create(self, options: ClusterOptions | None = None) -> ClusterSize:
        """Write a new cluster's files, or check that options match the existing cluster. Starts nothing."""
        options = options or ClusterOptions()
        size = options.resolve_defaults()
        try:
            self.directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InvalidInputError(f"cannot create the directory {self.directory}: {error.strerror}") from error
        with lock_directory(self.directory):
            if not (self.directory / STATE_FILE_NAME).exists():
                if is_directory_unused(self.directory):
                    (self.directory / _CREATION_MARKER_NAME).touch()
                self._write_state(ClusterState(size=size, nodes=self._define_nodes(size, options.bucket)))
                options = replace(options, bucket=None)
            (self.directory / _CREATION_MARKER_NAME).unlink(missing_ok=True)
            self._complete_change()
            size = read_state(self.directory).size
            for name in ("data", "logs"):
                (self.directory / name).mkdir(mode=0o700, exist_ok=True)
        for name, value in asdict(options).items():
            if name != "bucket" and value not in (None, getattr(size, name)):
                raise InvalidInputError(
                    f"the cluster in {self.directory} has {name}={getattr(size, name)}, not {value}; "
                    "omit the option or use a new directory"
                )
        if options.bucket is not None:
            self._add_bucket(options.bucket)
        return size

    def start(self, options: ClusterOptions | None = None, timeout_s: float = READY_TIMEOUT_S) -> ClusterSize:
        """Create the cluster if necessary, start every stopped node, and wait until the cluster is ready.

        If this fails or is interrupted, the nodes that it started are stopped again.
        """
        size = self.create(options)
        if (expiry_time := get_expiry_time(load_cluster_config(self.directory).credentials)) < time.time():
            raise InvalidInputError(describe_expiry(f"the cluster in {self.directory}", expiry_time))
        started: list[NodeEntry] = []
        try:
            with lock_directory(self.directory):
                state = read_state(self.directory)
                started = [node for node in state.nodes if not is_node_running(node)]
                self._launch_nodes(state, started)
            self.wait_until_ready(timeout_s)
        except BaseException:
            stop_nodes(started, timeout_s=0)
            self._reap_children()
            raise
        return size

    def start_node(self, name: str) -> bool:
        """Start a stopped node without waiting until it serves. Returns False if it is already running."""
        with lock_directory(self.directory):
            state = read_state(self.directory)
            node = state.get_node(name)
            if not _wait_until(lambda: not is_node_running(node), _NODE_EXIT_TIMEOUT_S):
                return False
            self._launch_nodes(state, [node])
        return True

    def choose_address(self, name: str, role: Role, requested: str | None) -> str:
        """Return the address for a store that moves or a scheduler that is added, by default with any free ports."""
        port_count = PORTS_PER_STORE if role == Role.STORE else 1
        membership = load_cluster_config(self.directory).get_membership()
        if name in (node.name for node in self.list_nodes(Role.WORKER)):
            raise InvalidInputError(f"the name {name!r} belongs to a worker")
        member = membership.find_member(name)
        if member and (requested == member.address or (requested is None and role == Role.SCHEDULER)):
            return member.address
        if requested is None:
            return format_address(LOOPBACK_HOST, reserve_ports(self.directory, port_count)[0])
        host, port = parse_address(requested)
        if host != LOOPBACK_HOST or not all(map(is_port_free, range(port, 65536)[:port_count])):
            raise InvalidInputError(f"{name} needs {port_count} free ports on {LOOPBACK_HOST}; {requested} has none")
        return requested

    def change_membership(self, edit: Edit) -> Membership:
        """In a running cluster, this also stops the nodes that leave, and starts the new ones without waiting."""
        with lock_directory(self.directory):
            is_running = any(map(is_node_running, self.list_nodes(Role.STORE)))
            membership = change_membership(self.directory, edit, is_offline=not is_running)
            self._update_nodes(state := read_state(self.directory), membership)
            if is_running:
                self._launch_nodes(state, [node for node in state.nodes if not node.launch_id])
        return membership

    def wait_until_listening(self, name: str) -> None:
        """Wait until a node has bound its port, which it does even without a majority of stores."""
        node = self.get_node(name)
        _, port = parse_address(node.address)
        if not _wait_until(lambda: not is_port_free(port) or not self._is_running(node), READY_TIMEOUT_S):
            raise ClusterUnavailableError(f"{name} does not listen on {node.address} after {READY_TIMEOUT_S:g} s")
        self._check_running([node])

    def wait_until_ready(self, timeout_s: float = READY_TIMEOUT_S) -> None:
        """Wait until every store serves and, unless the disk is full, every scheduler sees every worker."""
        config = load_cluster_config(self.directory)
        deadline = time.monotonic() + timeout_s

        def check_progress(role: Role | None, reason: str) -> None:
            self._check_running(self.list_nodes(role))
            if time.monotonic() > deadline:
                raise ClusterUnavailableError(f"the cluster is not ready after {timeout_s:g} s: {reason}")

        stores = asyncio.run(wait_for_stores(config, partial(check_progress, Role.STORE)))
        with lock_directory(self.directory):
            state = read_state(self.directory)
            if not state.bootstrapped:
                state.bootstrapped = True
                self._write_state(state)
        if any(store.state == "full" for store in stores):  # Deleting a job needs only the stores.
            logger.warning("the disk is full, so workers may not start; delete jobs and run `cluster up` again")
        else:
            asyncio.run(wait_for_schedulers(config, state.size.workers, partial(check_progress, None)))

    def kill_node(self, name: str) -> None:
        """Send SIGKILL to a node's process group and wait until it is gone."""
        stop_nodes([self.get_node(name)], timeout_s=0)
        self._reap_children()

    def stop(self, timeout_s: float = STOP_TIMEOUT_S) -> None:
        """Stop every node, paused ones too, and keep the data. Nodes that outlast timeout_s are killed."""
        with lock_directory(self.directory):
            state = read_state(self.directory)
            stop_nodes(state.nodes, timeout_s)
            self._reap_children()
            for node in state.nodes:
                node.pid = None
            self._write_state(state)

    def _complete_change(self) -> None:
        """Bring the other files up to date after an interrupted change_membership."""
        if (path := self.directory / AUTHORITY_FILE_NAME).exists() and read_json_file(
            path, ClusterDefinition
        ).signed_membership:
            with lock_definition(self.directory) as definition:
                write_membership_files(self.directory, definition)
            self._update_nodes(read_state(self.directory), load_cluster_config(self.directory).get_membership())

    def _update_nodes(self, state: ClusterState, membership: Membership) -> None:
        """Make state list the members, and stop the processes that run at other addresses. A store keeps its data."""
        previous = {(node.name, node.address): node for node in state.nodes if node.role != Role.WORKER}
        members = [
            previous.get((member.name, member.address)) or self._define_node(role, member.name, member.address)
            for role, role_members in ((Role.STORE, membership.stores), (Role.SCHEDULER, membership.schedulers))
            for member in role_members
        ]
        if (nodes := members + [node for node in state.nodes if node.role == Role.WORKER]) != state.nodes:
            stop_nodes([node for node in previous.values() if node not in members])
            state.nodes, state.size = nodes, replace(state.size, schedulers=len(membership.schedulers))
            self._write_state(state)

    def _add_bucket(self, bucket: str) -> None:
        with lock_directory(self.directory):
            is_running = any(map(is_node_running, read_state(self.directory).nodes))
            if is_running and not load_cluster_config(self.directory).bucket:
                raise InvalidInputError(f"stop the cluster in {self.directory} with `cluster down` to add --bucket")
            add_bucket(self.directory, bucket)

    def _define_nodes(self, size: ClusterSize, bucket: str | None) -> list[NodeEntry]:
        store_port_count = size.stores * PORTS_PER_STORE
        ports = reserve_ports(self.directory, store_port_count + size.schedulers + size.workers)
        addresses = [format_address(LOOPBACK_HOST, port) for port in ports]
        create_cluster_files(
            self.directory,
            addresses[:store_port_count:PORTS_PER_STORE],
            addresses[store_port_count : -size.workers],
            may_overwrite=(self.directory / _CREATION_MARKER_NAME).exists(),
            bucket=bucket,
        )
        config = load_cluster_config(self.directory)
        workers = zip(list_worker_names(size.workers), addresses[-size.workers :], strict=True)
        return [
            *(self._define_node(Role.STORE, member.name, member.address) for member in config.stores),
            *(self._define_node(Role.SCHEDULER, member.name, member.address) for member in config.schedulers),
            *(self._define_node(Role.WORKER, name, address) for name, address in workers),
        ]

    def _define_node(self, role: Role, name: str, address: str) -> NodeEntry:
        data_dir, log_file = get_node_paths(self.directory, name)
        return NodeEntry(name=name, role=role, address=address, data_dir=data_dir, log_file=log_file)

    def _launch_nodes(self, state: ClusterState, nodes: list[NodeEntry]) -> None:
        """Start nodes, which belong to state. A node runs only once its pid is recorded, so none can be lost."""
        stop_nodes(nodes, timeout_s=0)  # A killed node may have left children in its process group.
        self._reap_children()
        raise_descriptor_limit()
        for node in nodes:
            if not _wait_until(partial(is_port_free, parse_address(node.address)[1]), _NODE_EXIT_TIMEOUT_S):
                raise ClusterUnavailableError(f"cannot start {node.name}: another process listens on {node.address}")
        pipes = []
        try:
            for node in nodes:
                node.launch_id = os.urandom(8).hex()
                child = spawn_module(
                    "forerun.cluster.node",
                    [node.role, node.name],
                    node.stderr_file,
                    node.launch_id,
                    has_aws_variables=node.role == Role.STORE,
                )
                assert child.stdin is not None
                node.pid = child.pid
                pipes.append(child.stdin)
                self._children[child.pid] = child
            self._write_state(state)
            for node, pipe in zip(nodes, pipes, strict=True):
                request = LaunchRequest(self.directory, _create_node_config(state, node), node.log_file)
                with suppress(BrokenPipeError):  # _check_running reports a node that has exited.
                    pipe.write(encode_json(request))
        finally:
            for pipe in pipes:
                pipe.close()

    def _is_running(self, node: NodeEntry) -> bool:
        # A child's environment is not readable until its exec has completed.
        child = self._children.get(node.pid)
        return (child is not None and child.poll() is None) or is_node_running(node)

    def _check_running(self, nodes: list[NodeEntry]) -> None:
        for node in nodes:
            if not self._is_running(node):
                stderr = node.stderr_file.read_bytes() if node.stderr_file.exists() else b""
                detail = stderr[-_STDERR_TAIL_BYTES:].decode(errors="replace").strip() or f"see {node.log_file}"
                raise ClusterUnavailableError(f"{node.name} is not running: {detail}")

    def _reap_children(self) -> None:
        self._children = {pid: child for pid, child in self._children.items() if child.poll() is None}

    def _write_state(self, state: ClusterState) -> None:
        replace_file(self.directory / STATE_FILE_NAME, json.format(encode_json(state)) + b"\n", padding=b"\n")


@contextmanager
def run_local_cluster(directory: Path | None = None, options: ClusterOptions | None = None) -> Iterator[LocalCluster]:
    """Yield a ready cluster that stops when the context ends or this process dies.

    Without a directory the cluster lives in a temporary one, which is deleted with it.
    """
    with ExitStack() as stack:
        disposal = "delete" if directory is None else "keep"
        cluster = LocalCluster(directory or stack.enter_context(tempfile.TemporaryDirectory(prefix="forerun-")))
        cluster.create(options)
        stderr_file = cluster.directory / "logs" / "watchdog.stderr"
        watchdog = stack.enter_context(
            spawn_module("forerun.cluster.watchdog", [str(cluster.directory), disposal], stderr_file)
        )
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop()  # If this is interrupted, the watchdog finishes it when the stack closes its stdin.
            watchdog.kill()


def _create_node_config(state: ClusterState, node: NodeEntry) -> NodeConfig:
    return NodeConfig(
        name=node.name,
        role=node.role,
        address=node.address,
        data_dir=node.data_dir,
        listen_host=LOOPBACK_HOST,
        bootstrap=not state.bootstrapped,
        slots=state.size.slots,
        memory_mb=state.size.memory_mb,
        disk_mb=state.size.disk_mb,
        resources=resolve_worker_resources(state.size.resources or {}),
        host=node.name,  # With one failure domain for the machine, no task could be audited.
        scans_host_at_start=node.name == list_worker_names(1)[0],  # The other workers share its scan.
        corrupt_rate=state.size.corrupt_rates.get(node.name, 0.0),
        slowdown=state.size.slowdowns.get(node.name, 1.0),
    )


def _wait_until(condition: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True
