"""Changes a cluster's membership: signs the next version, hands it to the stores, and writes it to the files."""

import asyncio
import socket
import sys
import time
from collections.abc import Callable, Collection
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
from forerun.net.membership import MEMBERSHIP_FORMAT, SIGNED_FORMAT, Member, Membership, merge_records
from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from forerun.sink.pool import OUTAGE_TIMEOUT_S, STORE_RETRY_INTERVAL_S, StorePool, exchange_membership, retry_operation
from forerun.sink.protocol import SaveMembership
from forerun.sink.quorum import compute_majority

_CONNECTION_TIMEOUT_S = 2.5
_OUTAGE_ADVICE = "Repeat this later, or stop every store and pass --offline"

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
    if membership.find_member(name) not in membership.schedulers:
        return membership
    return replace(
        membership,
        removal_versions=membership.removal_versions | {name: membership.version},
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

    The nodes' files are written last, so no store starts at a new address before a majority refuses the old one.
    Any later call completes an interrupted one.
    """
    with lock_definition(directory) as definition:
        config = _create_admin_config(definition)
        signed = asyncio.run(_sign_change(definition, config, edit, is_offline))
        config.credentials.tracker.adopt_record(signed)
        if not is_offline:
            write_definition(directory, replace(definition, pending_membership=config.credentials.tracker.signed))
            try:
                asyncio.run(_save_membership(config))
            except ClusterUnavailableError as error:
                raise ClusterUnavailableError(f"the change is not complete; repeat this command: {error}") from None
        write_membership_files(directory, _update_definition(directory, definition, config))
        if is_offline:  # They may know no store's new address.
            asyncio.run(exchange_membership(config))
        return config.get_membership()


def refresh_membership(directory: Path) -> bool:
    """Write the stores' membership and bucket to authority.json. Return False if no majority answers."""
    with lock_definition(directory) as definition:
        try:
            bucket = asyncio.run(_save_membership(config := _create_admin_config(definition), timeout_s=0))
        except ClusterUnavailableError:
            return False
        _update_definition(directory, replace(definition, bucket=definition.bucket or bucket), config)
        return True


def check_stores_stopped(directory: Path, excluded: Collection[str]) -> None:
    """Only a refused connection shows that a store is stopped. The operator states it for the stores in excluded.

    The kernel accepts connections for a store that is paused or overloaded, although that answers no request.
    """
    with lock_definition(directory) as definition:
        asyncio.run(exchange_membership(config := _create_admin_config(definition)))
    stores = config.get_membership().stores
    if unknown := set(excluded).difference(names := [store.name for store in stores]):
        raise InvalidInputError(f"unknown store {min(unknown)!r}; the stores are {', '.join(names)}")
    silent = []
    for store in stores:
        try:
            socket.create_connection(parse_address(store.address), _CONNECTION_TIMEOUT_S).close()
        except ConnectionRefusedError:
            continue
        except OSError:
            silent.append(store)
        else:
            raise InvalidInputError(f"--offline needs every store to be stopped, but {store.name} answers")
    if unconfirmed := [f"{store.name} at {store.address}" for store in silent if store.name not in excluded]:
        raise InvalidInputError(
            f"no reply from the machine of {', '.join(unconfirmed)}, which may be running behind a network partition; "
            "nothing has changed. If a majority of stores still runs, the jobs and results that it acknowledges from "
            "now on may be absent afterwards. Make sure that each is stopped, and then add "
            + " ".join(f"--without {store.name}" for store in silent)
        )


def _create_admin_config(definition: ClusterDefinition) -> ClusterConfig:
    config = definition.create_config(Role.CLIENT, user=User(version=sys.maxsize))  # No change revokes this key.
    config.credentials.tracker.adopt_record(merge_records(definition.signed_membership, definition.pending_membership))
    return config


def _update_definition(directory: Path, definition: ClusterDefinition, config: ClusterConfig) -> ClusterDefinition:
    membership = config.get_membership()
    definition = replace(definition, stores=membership.stores, schedulers=membership.schedulers, pending_membership=b"")
    definition = replace(definition, signed_membership=config.credentials.tracker.signed)
    write_definition(directory, definition)
    return definition


async def _sign_change(definition: ClusterDefinition, config: ClusterConfig, edit: Edit, is_offline: bool) -> bytes:
    deadline = time.monotonic() + OUTAGE_TIMEOUT_S
    async with SinkClient(config) as sink:
        while True:
            if is_offline:
                await exchange_membership(config)
            else:
                try:
                    await _save_membership(config)
                except ClusterUnavailableError as error:
                    raise ClusterUnavailableError(f"nothing has changed. {_OUTAGE_ADVICE}: {error}") from None
            statuses = await sink.get_store_statuses()
            if is_offline and (running := [each.name for each in statuses if each.state != "unreachable"]):
                raise InvalidInputError(f"--offline needs every store to be stopped, but {running[0]} answers")
            current = config.get_membership()
            # Versions grow without the clock. It puts an offline change after those that an old authority.json lacks.
            unedited = replace(current, version=max(current.version + 1, time.time_ns() // 1000))
            if (edited := edit(unedited)) == unedited:
                return b""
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
                    f"nothing has changed. {_OUTAGE_ADVICE}"
                )
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)


async def _save_membership(config: ClusterConfig, timeout_s: float = OUTAGE_TIMEOUT_S) -> str:
    """Return the stores' bucket once a majority has saved the record of config, and that has all of their changes.

    The connections relay the records in both directions.
    """
    with closing(StorePool(config)) as pool:

        async def save_record() -> dict[str, str]:
            save = partial(pool.run_on_majority, lambda link: link.call(SaveMembership(), str))
            with suppress(ClusterUnavailableError):
                return await save()
            # The stores may have moved, and any other node knows where to.
            await asyncio.gather(pool.open_connections(_CONNECTION_TIMEOUT_S), exchange_membership(config))
            return await save()

        save_until_current = partial(config.credentials.tracker.repeat_until_current, save_record)
        return max((await retry_operation(save_until_current, timeout_s, STORE_RETRY_INTERVAL_S)).values())


def _choose_scheduler_port(membership: Membership) -> int:
    ports = {parse_address(each.address)[1] for each in membership.schedulers}
    return next(port for port in count(FIRST_SCHEDULER_PORT) if port not in ports)
