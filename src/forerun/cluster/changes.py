"""Changes a cluster's membership: signs the next version, hands it to the stores, and writes it to the files."""

import asyncio
import socket
import sys
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from forerun.cluster.certificates import sign_content
from forerun.cluster.provision import (
    FIRST_SCHEDULER_PORT,
    ClusterDefinition,
    check_name,
    check_ports,
    create_store_member,
    lock_definition,
    write_definition,
    write_membership_files,
)
from forerun.config import ClusterConfig, check_member_counts
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.net.access import User
from forerun.net.address import format_address, parse_address
from forerun.net.membership import MEMBERSHIP_FORMAT, SIGNED_FORMAT, Member, Membership
from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from forerun.sink.pool import OUTAGE_TIMEOUT_S, STORE_RETRY_INTERVAL_S, StorePool, retry_operation
from forerun.sink.protocol import SaveMembership
from forerun.sink.quorum import compute_majority

_CONNECTION_TIMEOUT_S = 2.5

# Receives the present record with the next version. Returning it unchanged means that there is nothing to do.
Edit = Callable[[Membership], Membership]


def add_scheduler(name: str, address: str, membership: Membership) -> Membership:
    check_name("scheduler", name)
    existing = membership.find_member(name)
    default_port = parse_address(existing.address)[1] if existing else _choose_scheduler_port(membership)
    address = format_address(*parse_address(address, default_port))
    if existing is None:
        added = Member(name, address, version=membership.version)
        return replace(membership, schedulers=[*membership.schedulers, added])
    if existing not in membership.schedulers or existing.address != address:
        raise InvalidInputError(f"the name {name!r} belongs to the node at {existing.address}")
    return membership


def remove_scheduler(name: str, membership: Membership) -> Membership:
    if name not in (*(each.name for each in membership.schedulers), *membership.removed_schedulers):
        names = ", ".join(each.name for each in membership.schedulers)
        raise InvalidInputError(f"unknown scheduler {name!r}; the schedulers are {names}")
    return replace(
        membership,
        schedulers=[each for each in membership.schedulers if each.name != name],
        removed_schedulers=sorted({name, *membership.removed_schedulers}),
    )


def move_store(name: str, address: str, membership: Membership) -> Membership:
    if (store := membership.find_member(name)) is None or store not in membership.stores:
        names = ", ".join(each.name for each in membership.stores)
        raise InvalidInputError(f"unknown store {name!r}; the stores are {names}")
    moved = create_store_member(name, address, parse_address(store.address)[1])
    if moved.address == store.address:
        return membership
    moved = replace(moved, version=membership.version)
    return replace(membership, stores=[moved if each == store else each for each in membership.stores])


def revoke_user(name: str, membership: Membership) -> Membership:
    return replace(membership, revoked_users=membership.revoked_users | {name: membership.version})


def change_membership(directory: Path, edit: Edit, is_offline: bool = False) -> Membership:
    """Return the new membership once a majority of stores has saved it. With is_offline, only write the files.

    authority.json is written first, so no version is signed twice, and any later call completes an interrupted one.
    The nodes' files are written last, so no store starts at a new address before a majority refuses the old one.
    """
    with lock_definition(directory) as definition:
        config = definition.create_config(Role.CLIENT, user=User(version=sys.maxsize))  # No change revokes this key.
        config.credentials.tracker.adopt_record(definition.signed_membership)
        signed = asyncio.run(_sign_change(definition, config, edit, is_offline))
        config.credentials.tracker.adopt_record(signed)
        membership = config.get_membership()
        definition = replace(
            definition, stores=membership.stores, schedulers=membership.schedulers, signed_membership=signed
        )
        write_definition(directory, definition)
        if not is_offline:
            asyncio.run(_save_membership(config))
        write_membership_files(directory, definition)
        return membership


def check_stores_stopped(directory: Path) -> None:
    """The kernel accepts connections for a store that is paused or overloaded, although that answers no request."""
    with lock_definition(directory) as definition:
        stores = definition.stores
    for store in stores:
        with suppress(OSError), socket.create_connection(parse_address(store.address), _CONNECTION_TIMEOUT_S):
            raise InvalidInputError(f"--offline needs every store to be stopped, but {store.name} answers")


async def _sign_change(definition: ClusterDefinition, config: ClusterConfig, edit: Edit, is_offline: bool) -> bytes:
    deadline = time.monotonic() + OUTAGE_TIMEOUT_S
    async with SinkClient(config) as sink:
        while True:
            # The connections relay the stores' record, which is newer if authority.json comes from a backup.
            statuses = await sink.get_store_statuses()
            if is_offline and (running := [each.name for each in statuses if each.state != "unreachable"]):
                raise InvalidInputError(f"--offline needs every store to be stopped, but {running[0]} answers")
            current = config.get_membership()
            if (edited := edit(unedited := replace(current, version=current.version + 1))) == unedited:
                return config.credentials.tracker.signed
            check_member_counts(len(edited.stores), len(edited.schedulers))
            check_ports(edited.stores + edited.schedulers)
            # A store that serves has rejoined since its own move, so two moves cannot leave an old majority behind.
            moved = [each.name for each in edited.stores if each not in current.stores]
            failed = [each for each in statuses if not each.is_serving and each.name not in moved]
            if is_offline or not moved or len(statuses) - len(moved) - len(failed) >= compute_majority(len(statuses)):
                content = MEMBERSHIP_FORMAT.encode(edited)
                return SIGNED_FORMAT.encode((content, sign_content(definition.authority, content)))
            if time.monotonic() > deadline:
                states = ", ".join(f"{each.name} is {each.state}" for each in failed)
                raise ClusterUnavailableError(
                    f"cannot move {moved[0]}: a majority of stores must serve without it, but {states}; "
                    "nothing has changed. Repeat this later, or stop every store and pass --offline"
                )
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)


async def _save_membership(config: ClusterConfig) -> None:
    rank = config.credentials.tracker.rank
    with closing(StorePool(config)) as pool:
        save = partial(pool.run_on_majority, lambda link: link.call(SaveMembership(), bytes))
        try:
            ranks = await retry_operation(save, OUTAGE_TIMEOUT_S, STORE_RETRY_INTERVAL_S)
        except ClusterUnavailableError as error:
            raise ClusterUnavailableError(f"the change is not complete; repeat this command: {error}") from None
    if set(ranks.values()) != {rank}:
        raise ClusterUnavailableError("another copy of authority.json has changed the cluster; repeat this command")


def _choose_scheduler_port(membership: Membership) -> int:
    ports = {parse_address(each.address)[1] for each in membership.schedulers}
    return next(port for port in count(FIRST_SCHEDULER_PORT) if port not in ports)
