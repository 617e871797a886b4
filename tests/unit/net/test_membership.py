import asyncio
from contextlib import nullcontext
from functools import partial, reduce
from itertools import permutations, product

import pytest
from msgspec import Struct, msgpack
from msgspec.structs import replace

from forerun.cluster import changes
from forerun.cluster.certificates import create_authority, issue_credentials, sign_content
from forerun.errors import AccessDeniedError
from forerun.net.access import READERS, User, UserRole
from forerun.net.membership import (
    MEMBERSHIP_FORMAT,
    SIGNED_FORMAT,
    Member,
    Membership,
    MembershipTracker,
    decode_membership,
    merge_records,
)
from forerun.net.rpc import PeerUnreachableError, RpcClient, RpcServer
from forerun.net.tls import Role


class GetVersion(Struct, tag=True):
    pass


def sign_record(authority, version, address="127.0.0.1:1", **fields):
    content = MEMBERSHIP_FORMAT.encode(Membership(version, [Member("store-0", address, version=version)], [], **fields))
    return SIGNED_FORMAT.encode((content, sign_content(authority, content)))


def start_service(network):
    """Return the trackers of a server and of a client, and the client."""
    store, client = network.credentials[Role.STORE], network.credentials[Role.CLIENT]
    server = network.add_resource(RpcServer())
    server.register(GetVersion, lambda _: store.tracker.membership.version, [Role.CLIENT])
    _, address = network.start_listener(server.get_acceptors())
    return store.tracker, client.tracker, network.add_resource(RpcClient(address, client, Role.STORE))


async def test_newer_record_precedes_the_next_frame_in_either_direction(network):
    network.credentials[Role.CLIENT] = replace(network.credentials[Role.CLIENT], store_list="outdated")
    network.credentials[Role.STORE] = replace(network.credentials[Role.STORE], store_list="current")
    *trackers, client = start_service(network)
    for version in range(1, 6):
        trackers[1 - version % 2].adopt_record(sign_record(network.authority, version))
        assert await client.call(GetVersion(), int, None) == version
        assert [tracker.membership.version for tracker in trackers] == [version, version]
    trackers[0].adopt_record(sign_record(network.authority, 4))
    assert await client.call(GetVersion(), int, None) == 5


async def test_two_records_with_one_version_converge(network):
    *trackers, client = start_service(network)
    for index, tracker in enumerate(trackers):
        tracker.adopt_record(sign_record(network.authority, 1, f"127.0.0.1:{index}"))
    await client.call(GetVersion(), int, None)
    assert trackers[0].membership == trackers[1].membership


async def test_later_record_of_another_copy_of_the_authority_undoes_no_revocation(network):
    *trackers, client = start_service(network)
    trackers[0].adopt_record(sign_record(network.authority, 1, revoked_users={"alice": 1}))
    trackers[1].adopt_record(sign_record(network.authority, 2, revoked_users={"bob": 2}))
    await client.call(GetVersion(), int, None)
    assert [tracker.membership.revoked_users for tracker in trackers] == [{"alice": 1, "bob": 2}] * 2


def test_every_order_of_every_three_changes_on_any_branches_gives_one_record_with_all_of_them():
    edits = [
        partial(changes.move_store, "store-0", "127.0.0.2:7400"),
        partial(changes.move_store, "store-1", "127.0.0.3:7400"),
        partial(changes.add_scheduler, "added", "127.0.0.1:7430"),
        partial(changes.remove_scheduler, "scheduler-0"),
        partial(changes.revoke_user, "alice"),
        partial(changes.revoke_user, "bob"),
    ]
    stores = [Member(f"store-{index}", f"127.0.0.1:{7400 + 3 * index}") for index in range(3)]
    initial = Membership(0, stores, [Member(f"scheduler-{index}", f"127.0.0.1:{7420 + index}") for index in range(2)])

    def encode_record(membership):
        return SIGNED_FORMAT.encode((MEMBERSHIP_FORMAT.encode(membership), b"signature"))

    for selected, parents in product(permutations(edits, 3), product(range(1), range(2), range(3))):
        history, expected = [initial], initial
        for version, (edit, parent) in enumerate(zip(selected, parents, strict=True), 1):
            history.append(edit(replace(history[parent], version=version)))
            expected = edit(replace(expected, version=version))
        (merged,) = {reduce(merge_records, order, b"") for order in permutations(map(encode_record, history[1:]))}
        membership = decode_membership(merged)
        assert replace(membership, schedulers=[]) == replace(expected, schedulers=[])
        assert set(membership.schedulers) == set(expected.schedulers)
        successor = encode_record(replace(membership, version=4))
        assert merge_records(merged, successor) == successor


def test_later_change_from_an_old_copy_does_not_repeat_the_removal_of_a_scheduler():
    def apply_edit(record, version, edit):
        membership = edit(replace(decode_membership(record), version=version))
        return SIGNED_FORMAT.encode((MEMBERSHIP_FORMAT.encode(membership), b"signature"))

    initial = Membership(0, [], [Member("moved", "127.0.0.1:1"), Member("other", "127.0.0.1:2")])
    record = SIGNED_FORMAT.encode((MEMBERSHIP_FORMAT.encode(initial), b"signature"))
    backup = apply_edit(record, 1, partial(changes.remove_scheduler, "moved"))
    current = apply_edit(backup, 2, partial(changes.add_scheduler, "moved", "127.0.0.1:3"))
    merged = decode_membership(merge_records(current, apply_edit(backup, 3, partial(changes.revoke_user, "alice"))))
    assert (merged.find_member("moved").address, merged.revoked_users) == ("127.0.0.1:3", {"alice": 3})


def test_record_of_format_version_1_is_restored(network, tmp_path):
    signed = sign_record(network.authority, 1, revoked_users={"alice": 1})
    (tmp_path / "membership").write_bytes(msgpack.encode(("signed-membership", 1, SIGNED_FORMAT.decode(signed))))
    (tracker := MembershipTracker(network.authority.certificate)).restore_record(b"", tmp_path / "membership")
    assert tracker.signed == signed


async def test_record_of_another_authority_closes_the_connection(network, tmp_path):
    store_tracker, client_tracker, client = start_service(network)
    store_tracker.adopt_record(sign_record(network.authority, 1))
    client_tracker.restore_record(sign_record(create_authority("other"), 2), tmp_path / "membership")
    with pytest.raises(PeerUnreachableError):
        await client.call(GetVersion(), int, None)
    assert store_tracker.membership.version == 1


def test_saved_record_is_restored_unless_any_byte_is_damaged(network, tmp_path):
    configured, path = sign_record(network.authority, 1), tmp_path / "membership"

    def restore_tracker():
        (tracker := MembershipTracker(network.authority.certificate)).restore_record(configured, path)
        return tracker

    (tracker := restore_tracker()).adopt_record(saved := sign_record(network.authority, 2))
    tracker.save_record()
    assert saved == tracker.signed == restore_tracker().signed
    for index in range(len(saved)):
        path.write_bytes(saved[:index] + bytes([saved[index] ^ 0x10]) + saved[index + 1 :])
        assert restore_tracker().signed == configured


@pytest.mark.parametrize("role", UserRole)
async def test_request_that_names_no_role_of_a_user_is_only_for_admins(network, role):
    network.credentials[Role.CLIENT] = issue_credentials(network.authority, Role.CLIENT, user=User("alice", role))
    store_tracker, _, client = start_service(network)
    store_tracker.adopt_record(sign_record(network.authority, 1))
    with nullcontext() if role == UserRole.ADMIN else pytest.raises(AccessDeniedError):
        assert await client.call(GetVersion(), int, None) == 1


async def test_revocation_ends_a_request_in_progress(network):
    server, started = network.add_resource(RpcServer()), asyncio.Event()
    server.register(GetVersion, lambda _: started.set() or asyncio.Future(), READERS)
    _, address = network.start_listener(server.get_acceptors())
    client = network.add_resource(RpcClient(address, network.credentials[Role.CLIENT], Role.STORE))
    call = asyncio.create_task(client.call(GetVersion(), int, 60))
    await started.wait()
    network.credentials[Role.STORE].tracker.adopt_record(sign_record(network.authority, 1, revoked_users={"client": 1}))
    with pytest.raises(PeerUnreachableError, match="cancelled"):
        await call
    with pytest.raises(AccessDeniedError, match="revoked"):
        await client.call(GetVersion(), int, None)
