"""forerun cluster: local clusters, and the configuration of multi-machine ones."""

import asyncio
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from forerun.cli.options import (
    DiskOption,
    ResourceOption,
    SchedulersOption,
    SlotsOption,
    StoresOption,
    WorkersOption,
    parse_resource_options,
    reject_nan,
)
from forerun.cluster import changes, users
from forerun.cluster.certificates import DEFAULT_VALIDITY_DAYS
from forerun.cluster.local import READY_TIMEOUT_S, LocalCluster
from forerun.cluster.options import ClusterOptions
from forerun.cluster.provision import AUTHORITY_FILE_NAME, add_bucket, create_cluster_files, issue_certificates
from forerun.cluster.readiness import wait_for_rejoin
from forerun.cluster.state import STATE_FILE_NAME
from forerun.config import load_cluster_config
from forerun.errors import InvalidInputError
from forerun.net.access import User, UserRole
from forerun.net.membership import Membership
from forerun.net.tls import Role

_REJOIN_TIMEOUT_S = 20.0

app = typer.Typer(help="Start, stop, configure and change a cluster.", no_args_is_help=True)

Directory = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster directory.")]
AuthorityOption = Annotated[
    Path,
    typer.Option("--cluster", metavar="DIR", envvar="FORERUN_CLUSTER", help="The directory with authority.json."),
]
NameArgument = Annotated[str, typer.Argument(metavar="NAME")]
AddressArgument = Annotated[
    str | None, typer.Argument(metavar="[HOST[:PORT]]", help="Default in a local cluster: any free port.")
]
OfflineOption = Annotated[bool, typer.Option("--offline", help="Every store is stopped: only write the files.")]
WithoutOption = Annotated[
    list[str] | None,
    typer.Option("--without", metavar="STORE", help="With --offline: it is stopped, but its machine does not reply."),
]
ValidDaysOption = Annotated[int, typer.Option(min=1, max=3650, help="Days until the certificates expire.")]
BucketOption = Annotated[
    str | None, typer.Option(metavar="s3://BUCKET/PREFIX", help="Keep large files there, instead of on the stores.")
]


@app.command("up")
def start_cluster(
    directory: Directory,
    workers: WorkersOption = None,
    slots: SlotsOption = None,
    schedulers: SchedulersOption = None,
    stores: StoresOption = None,
    memory_mb: Annotated[int | None, typer.Option(help="Memory for tasks, per worker.")] = None,
    disk_mb: DiskOption = None,
    resources: ResourceOption = None,
    bucket: BucketOption = None,
    corrupt_rate: Annotated[
        list[str] | None, typer.Option(metavar="WORKER=RATE", help="Stand-in: corrupt this share of its executions.")
    ] = None,
    slowdown: Annotated[
        list[str] | None, typer.Option(metavar="WORKER=FACTOR", help="Stand-in: lengthen its synthetic tasks.")
    ] = None,
    timeout: Annotated[
        float, typer.Option(min=0, callback=reject_nan, help="Seconds to wait until it is ready.")
    ] = READY_TIMEOUT_S,
) -> None:
    """Start a local cluster in the background, or restart the one in DIR. Returns when it is ready."""
    options = ClusterOptions(
        workers=workers,
        slots=slots,
        schedulers=schedulers,
        stores=stores,
        memory_mb=memory_mb,
        disk_mb=disk_mb,
        resources=parse_resource_options(resources),
        corrupt_rates=_parse_worker_values("--corrupt-rate", corrupt_rate),
        slowdowns=_parse_worker_values("--slowdown", slowdown),
        bucket=bucket,
    )
    size = LocalCluster(directory).start(options, timeout)
    print(
        f"ready: {size.stores} stores, {size.schedulers} schedulers, "
        f"{size.workers} workers, {size.workers * size.slots} slots"
    )


@app.command("start-node")
def start_node(directory: Directory, name: Annotated[str, typer.Argument(help="A name in DIR/cluster.json.")]) -> None:
    """Start one stopped node again. Returns when it listens and, if a majority serves, a store has caught up."""
    cluster = LocalCluster(directory)
    was_stopped = cluster.start_node(name)
    cluster.wait_until_listening(name)
    print(f"started {name}" if was_stopped else f"{name} is already running")
    _wait_for_store(cluster, name)


@app.command("down")
def stop_cluster(directory: Directory) -> None:
    """Stop all nodes and keep their data."""
    LocalCluster(directory).stop()


@app.command("init")
def initialize_cluster(
    directory: Directory,
    store: Annotated[list[str], typer.Option(metavar="HOST[:PORT]", help="A store. Repeat 3 or 5 times.")],
    scheduler: Annotated[list[str], typer.Option(metavar="HOST[:PORT]", help="A scheduler. Repeat for each.")],
    valid_days: ValidDaysOption = DEFAULT_VALIDITY_DAYS,
    bucket: BucketOption = None,
) -> None:
    """Write the configuration and certificates of a multi-machine cluster, and list its nodes."""
    create_cluster_files(directory, store, scheduler, valid_days, bucket=bucket)
    config = load_cluster_config(directory)
    for member in config.stores + config.schedulers:
        print(member.name, member.address)


@app.command("add-bucket")
def add_cluster_bucket(
    directory: Directory, bucket: Annotated[str, typer.Argument(metavar="s3://BUCKET/PREFIX")]
) -> None:
    """Keep the large files of later jobs in a bucket. Copy the new files to the nodes, and restart the stores first."""
    add_bucket(directory, bucket)


@app.command("renew")
def renew_certificates(directory: Directory, valid_days: ValidDaysOption = DEFAULT_VALIDITY_DAYS) -> None:
    """Issue new certificates, also after their expiry. Running nodes load them from their files."""
    _refresh_membership(directory)
    issue_certificates(directory, valid_days)


@app.command("add-scheduler")
def add_scheduler(
    name: NameArgument,
    directory: AuthorityOption,
    address: AddressArgument = None,
    offline: OfflineOption = False,
    without: WithoutOption = None,
) -> None:
    """Add a scheduler while jobs run. A local cluster starts it; otherwise start it with the new scheduler.json."""
    address = _choose_address(directory, name, Role.SCHEDULER, address)
    membership = _change_membership(directory, partial(changes.add_scheduler, name, address), offline, without)
    _report_member(directory, membership, name, "scheduler.json", offline)


@app.command("remove-scheduler")
def remove_scheduler(
    name: NameArgument, directory: AuthorityOption, offline: OfflineOption = False, without: WithoutOption = None
) -> None:
    """Remove a scheduler while jobs run. It exits, and the others take over its partitions."""
    _change_membership(directory, partial(changes.remove_scheduler, name), offline, without)
    print(_describe_remaining_steps(directory, offline) or f"removed {name}")


@app.command("move-store")
def move_store(
    name: NameArgument,
    directory: AuthorityOption,
    address: AddressArgument = None,
    offline: OfflineOption = False,
    without: WithoutOption = None,
) -> None:
    """Give a store a new address while jobs run. Its process exits, and a local cluster starts it there."""
    address = _choose_address(directory, name, Role.STORE, address)
    membership = _change_membership(directory, partial(changes.move_store, name, address), offline, without)
    _report_member(directory, membership, name, "store.json and etcd/", offline)


@app.command("add-user")
def add_user(
    name: NameArgument,
    directory: AuthorityOption,
    role: Annotated[UserRole, typer.Option(help="A reader changes nothing, and a submitter only their own jobs.")],
    valid_days: ValidDaysOption = DEFAULT_VALIDITY_DAYS,
) -> None:
    """Write a connection file for a named user, and print its path."""
    _refresh_membership(directory)
    print(users.add_user(directory, name, role, valid_days))


@app.command("revoke")
def revoke_user(
    name: NameArgument, directory: AuthorityOption, offline: OfflineOption = False, without: WithoutOption = None
) -> None:
    """Make every node refuse a user's certificates. The name `client` revokes every copy of client.json."""
    users.check_user_exists(directory, name)
    try:
        _change_membership(directory, partial(changes.revoke_user, name), offline, without)
    finally:  # An interrupted change may take effect too, and `recover` then needs the new client.json.
        users.discard_revoked_file(directory, name)
    outcome = _describe_remaining_steps(directory, offline) or f"revoked {name}"
    print(outcome + f"; {directory / 'client.json'} has a new key" * (name == User().name))


def _find_local_cluster(directory: Path) -> LocalCluster | None:
    return LocalCluster(directory) if (directory / STATE_FILE_NAME).exists() else None


def _choose_address(directory: Path, name: str, role: Role, address: str | None) -> str:
    if cluster := _find_local_cluster(directory):
        return cluster.choose_address(name, role, address)
    if address is None:
        raise InvalidInputError(f"{name} needs HOST[:PORT], because {directory} is not a local cluster's directory")
    return address


def _refresh_membership(directory: Path) -> None:
    """Certificates must be issuable before the first start, and after the stores' own have expired."""
    if not changes.refresh_membership(directory) and not _find_local_cluster(directory):
        print(
            f"no majority of stores answers, so this uses the membership in {directory / AUTHORITY_FILE_NAME}. "
            "If that is from before an add-bucket, a move-store or a revoke, repeat this command once the stores run",
            file=sys.stderr,
        )


def _change_membership(directory: Path, edit: changes.Edit, is_offline: bool, excluded: list[str] | None) -> Membership:
    if excluded and not is_offline:
        raise InvalidInputError("--without needs --offline")
    if cluster := _find_local_cluster(directory):
        return cluster.change_membership(edit)
    if is_offline:
        changes.check_stores_stopped(directory, excluded or ())
    return changes.change_membership(directory, edit, is_offline)


def _describe_remaining_steps(directory: Path, is_offline: bool) -> str:
    """Return an empty string if the change is in effect. A local cluster's nodes read the files in directory."""
    if not is_offline or _find_local_cluster(directory):
        return ""
    return (
        f"not yet in effect: before any store starts, copy store.json from {directory} to every store, "
        "and scheduler.json to every scheduler"
    )


def _report_member(directory: Path, membership: Membership, name: str, file_names: str, is_offline: bool) -> None:
    member = membership.find_member(name)
    assert member
    print(name, member.address)
    if (cluster := _find_local_cluster(directory)) is None:
        if steps := _describe_remaining_steps(directory, is_offline):
            print(steps)
        print(f"copy the new {file_names} from {directory} to that machine, and start {name} there")
    elif cluster.get_node(name).pid:
        cluster.wait_until_listening(name)
        _wait_for_store(cluster, name)


def _wait_for_store(cluster: LocalCluster, name: str) -> None:
    if cluster.get_node(name).role == Role.STORE:
        status = asyncio.run(wait_for_rejoin(load_cluster_config(cluster.directory), name, _REJOIN_TIMEOUT_S))
        if status.state != "ready":
            print(f"{name} is not ready yet ({status.state}): {status.detail}")


def _parse_worker_values(option: str, assignments: list[str] | None) -> dict[str, float] | None:
    values = {}
    for assignment in assignments or []:
        name, _, number = assignment.partition("=")
        try:
            values[name] = float(number)
        except ValueError:
            raise InvalidInputError(f"{option} expects WORKER=NUMBER, got {assignment!r}") from None
    return values or None
