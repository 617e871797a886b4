"""Runs one node in this process. `python -m forerun.cluster.node ROLE NAME` is the local launcher's entry point."""

import asyncio
import logging
import os
import signal
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from pkgutil import resolve_name
from typing import cast

import uvloop
from msgspec import Struct

from forerun.cluster.data_lock import lock_data_directory
from forerun.cluster.logs import create_log_handler
from forerun.cluster.loop_monitor import monitor_event_loop
from forerun.cluster.renewal import follow_renewals
from forerun.config import ClusterConfig, NodeConfig, decode_json, load_cluster_config
from forerun.errors import ForerunError, InvalidInputError
from forerun.machine import limit_malloc_arenas, raise_descriptor_limit
from forerun.net.address import parse_address
from forerun.net.membership import Membership
from forerun.net.tls import Role

logger = logging.getLogger("forerun.cluster.node")

# Resolved by name, so that a worker never imports the dependencies of the other roles.
_SERVERS = {
    Role.STORE: "forerun.store.server:run_store",
    Role.SCHEDULER: "forerun.scheduler.server:run_scheduler",
    Role.WORKER: "forerun.worker.server:run_worker",
}
_MOVED_STORE_HANDLER = "forerun.store.recovery.moved_store:set_own_writes_aside"


class LaunchRequest(Struct):
    """What the launcher writes to a node's stdin once it has recorded the node's pid."""

    cluster_directory: Path
    node: NodeConfig
    log_file: Path


def run_node(config: ClusterConfig, node: NodeConfig, log_file: Path | None) -> None:
    """Run node until SIGINT or SIGTERM. A worker replaces the SIGTERM handler with one that drains it."""
    if config.role != node.role:
        raise InvalidInputError(f"a {node.role} needs {node.role}.json, but the configuration has role {config.role}")
    os.umask(0o077)
    raise_descriptor_limit()
    limit_malloc_arenas()
    with ExitStack() as stack:
        try:
            node.data_dir.mkdir(parents=True, exist_ok=True)
            stack.enter_context(lock_data_directory(node.data_dir))
            logging.basicConfig(level=logging.INFO, handlers=[create_log_handler(node.name, log_file)], force=True)
        except OSError as error:
            raise InvalidInputError(f"cannot start {node.name}: {error}") from error
        logging.captureWarnings(True)
        logging.raiseExceptions = False  # Otherwise a full disk turns every record into a traceback on stderr.
        logger.info("starting %s", node.role, extra={"address": node.address, "pid": os.getpid()})
        try:
            uvloop.run(_serve_until_signal(config, node))
        except Exception:
            logger.exception("node failed")
            raise
        logger.info("stopped")


class _RemovalListener:
    """Stops a store or a scheduler once the membership no longer lists it as it did at its start."""

    def __init__(self, config: ClusterConfig, name: str, task: asyncio.Task[None]) -> None:
        self._member = config.get_member(name)
        self._connections = config.credentials.tracker.connections
        self._task = task

    def apply_membership(self, membership: Membership) -> None:
        if (member := membership.find_member(self._member.name)) != self._member and not self._task.cancelling():
            logger.warning("%s has %s", self._member.name, f"moved to {member.address}" if member else "been removed")
            self._task.cancel()
            for connection in list(self._connections):  # No reply that is under way may complete a majority.
                connection.close()


async def _serve_until_removal(config: ClusterConfig, node: NodeConfig) -> None:
    if node.role == Role.WORKER:
        await resolve_name(_SERVERS[node.role])(config, node)
        return
    member, server = config.get_member(node.name), asyncio.create_task(resolve_name(_SERVERS[node.role])(config, node))
    config.credentials.tracker.add_listener(_listener := _RemovalListener(config, node.name, server))
    try:
        with monitor_event_loop():
            await server
    except asyncio.CancelledError:
        if node.role != Role.STORE or cast(asyncio.Task[None], asyncio.current_task()).cancelling():
            raise
        await resolve_name(_MOVED_STORE_HANDLER)(config, parse_address(member.address)[0], node.data_dir)


async def _serve_until_signal(config: ClusterConfig, node: NodeConfig) -> None:
    task = asyncio.create_task(_serve_until_removal(config, node))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    renewals = asyncio.create_task(follow_renewals(config))
    task.add_done_callback(lambda _: renewals.cancel())
    with suppress(asyncio.CancelledError):
        await task


def main() -> None:
    """The arguments only label the process. Empty stdin means that the launcher died before it recorded the pid."""
    if data := sys.stdin.buffer.read():
        request = decode_json(data, LaunchRequest)
        try:
            config = load_cluster_config(request.cluster_directory, request.node.role, request.node.data_dir)
            run_node(config, request.node, request.log_file)
        except ForerunError as error:
            sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
