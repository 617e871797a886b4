"""forerun store, scheduler and worker: one node in the foreground."""

import socket
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from forerun.cli.options import DiskOption, ResourceOption, parse_resource_options, reject_nan
from forerun.cluster.node import run_node
from forerun.cluster.options import MAX_SLOTS
from forerun.config import ClusterConfig, NodeConfig, check_stand_ins, load_cluster_config
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.gpus import resolve_worker_resources
from forerun.machine import get_core_count, get_task_memory_mb
from forerun.net.address import format_address, get_address_family, parse_address
from forerun.net.tls import Role

DEFAULT_WORKER_PORT = 7500
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

ConfigOption = Annotated[Path, typer.Option("--config", help="This role's file from `cluster init`, or its directory.")]
NameOption = Annotated[str, typer.Option(help="The node's name, as `cluster init` listed it.")]
DataDirOption = Annotated[Path, typer.Option(help="Directory for all of the node's state.")]
ListenHostOption = Annotated[str | None, typer.Option(help="IP address to listen on. Default: every interface.")]
MetricsOption = Annotated[str | None, typer.Option(metavar="HOST:PORT", help="Serve Prometheus metrics here.")]
LogFileOption = Annotated[Path | None, typer.Option(help="Write a rotated log to this file instead of stderr.")]


def run_store(
    config_path: ConfigOption,
    name: NameOption,
    data_dir: DataDirOption,
    bootstrap: Annotated[bool, typer.Option("--bootstrap", help="Only for the first start of a new cluster.")] = False,
    listen_host: ListenHostOption = None,
    metrics_address: MetricsOption = None,
    failure_domain: Annotated[str | None, typer.Option(help="That of this machine's workers, if any.")] = None,
    log_file: LogFileOption = None,
) -> None:
    """Run a store and its etcd member in the foreground."""
    config = load_cluster_config(config_path, Role.STORE, data_dir)
    node = _create_member_node(config, Role.STORE, name, data_dir, listen_host, metrics_address)
    host, kernel_id = _identify_domain(failure_domain)
    run_node(config, replace(node, bootstrap=bootstrap, host=host, kernel_id=kernel_id), log_file)


def run_scheduler(
    config_path: ConfigOption,
    name: NameOption,
    data_dir: DataDirOption,
    listen_host: ListenHostOption = None,
    metrics_address: MetricsOption = None,
    log_file: LogFileOption = None,
) -> None:
    """Run a scheduler in the foreground."""
    config = load_cluster_config(config_path, Role.SCHEDULER, data_dir)
    node = _create_member_node(config, Role.SCHEDULER, name, data_dir, listen_host, metrics_address)
    run_node(config, node, log_file)


def run_worker(
    config_path: ConfigOption,
    data_dir: DataDirOption,
    name: Annotated[str | None, typer.Option(help="A unique name. Default: from the hostname and --data-dir.")] = None,
    slots: Annotated[int | None, typer.Option(min=1, max=MAX_SLOTS, help="Default: the usable cores.")] = None,
    memory_mb: Annotated[int | None, typer.Option(min=1, help="Default: 80% of the usable memory.")] = None,
    disk_mb: DiskOption = None,
    resources: ResourceOption = None,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="Port that serves outputs; 0 selects a free one.")
    ] = DEFAULT_WORKER_PORT,
    advertise_host: Annotated[
        str | None, typer.Option(help="Host that peers connect to. Default: the address that routes to a scheduler.")
    ] = None,
    listen_host: ListenHostOption = None,
    failure_domain: Annotated[
        str | None, typer.Option(help="An audit always runs in another domain. Default: this machine.")
    ] = None,
    idle_timeout: Annotated[
        float | None,
        typer.Option(min=1, metavar="SECONDS", callback=reject_nan, help="Drain after this long without work."),
    ] = None,
    corrupt_rate: Annotated[float, typer.Option(help="Stand-in: corrupt this share of executions.")] = 0.0,
    slowdown: Annotated[float, typer.Option(help="Stand-in: lengthen synthetic tasks by this factor.")] = 1.0,
    log_file: LogFileOption = None,
) -> None:
    """Run a worker in the foreground. SIGTERM drains it; SIGINT stops it at once."""
    check_stand_ins(corrupt_rate, slowdown)
    config = load_cluster_config(config_path, Role.WORKER, data_dir)
    data_dir = data_dir.absolute()
    address = format_address(advertise_host or _find_source_host(config), port)
    parse_address(address)
    host, kernel_id = _identify_domain(failure_domain)
    node = NodeConfig(
        name=name or f"{socket.gethostname()}-{sha256(address.encode() + bytes(data_dir)).hexdigest()[:8]}",
        role=Role.WORKER,
        address=address,
        data_dir=data_dir,
        listen_host=listen_host or _get_wildcard_host(address),
        slots=slots or get_core_count(),
        memory_mb=memory_mb or get_task_memory_mb(),
        disk_mb=disk_mb,
        host=host,
        kernel_id=kernel_id,
        resources=resolve_worker_resources(parse_resource_options(resources) or {}),
        scans_host_at_start=True,
        idle_timeout_s=idle_timeout,
        corrupt_rate=corrupt_rate,
        slowdown=slowdown,
    )
    run_node(config, node, log_file)


def _create_member_node(
    config: ClusterConfig, role: Role, name: str, data_dir: Path, listen_host: str | None, metrics_address: str | None
) -> NodeConfig:
    member = config.get_member(name)
    if member not in (config.stores if role == Role.STORE else config.schedulers):
        raise InvalidInputError(f"--name {name} is not a {role}")
    if metrics_address is not None:
        parse_address(metrics_address)
    return NodeConfig(
        name=name,
        role=role,
        address=member.address,
        data_dir=data_dir.absolute(),
        listen_host=listen_host or _get_wildcard_host(member.address),
        metrics_address=metrics_address,
    )


def _identify_domain(failure_domain: str | None) -> tuple[str, str]:
    """Return NodeConfig.host and kernel_id. Containers on one kernel share its boot id, but not their hostnames."""
    try:
        return (failure_domain, "") if failure_domain else (socket.gethostname(), _BOOT_ID_PATH.read_text().strip())
    except OSError as error:
        raise InvalidInputError(
            f"cannot identify this machine: {error}; pass --failure-domain, with one name for each physical machine"
        ) from error


def _get_wildcard_host(address: str) -> str:
    return "::" if address.startswith("[") else "0.0.0.0"


def _find_source_host(config: ClusterConfig) -> str:
    """Return this machine's IP address on the route to a scheduler. Connecting a UDP socket sends nothing."""
    for member in config.schedulers + config.stores:  # Every listed scheduler may have been removed.
        host, port = parse_address(member.address)
        with socket.socket(get_address_family(host), socket.SOCK_DGRAM) as sock, suppress(OSError):
            sock.connect((host, port))
            return str(sock.getsockname()[0])
    addresses = ", ".join(scheduler.address for scheduler in config.schedulers)
    raise ClusterUnavailableError(f"no scheduler address resolves and has a route: {addresses}")
