"""The membership record: who the stores and schedulers are, and which users are revoked.

The cluster's CA signs each version, so any process may relay it. A version replaces another only if it contains all of
its changes; otherwise both are kept and merged. On every connection, a process sends a record that its peer may lack
before any further frame. journal/membership.md has the design.
"""

import asyncio
import logging
import threading
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Protocol, TypeVar
from weakref import WeakSet

from msgspec import Meta, Struct

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.locks import hold_lock_file
from forerun.net.address import format_address, parse_address
from forerun.spare_files import replace_file

T = TypeVar("T")

logger = logging.getLogger(__name__)


class Member(Struct, frozen=True, omit_defaults=True):
    """A store or a scheduler, as other nodes reach it."""

    name: str
    address: str
    etcd_peer_port: int = 0  # Stores only: on the host of address.
    etcd_client_port: int = 0  # Stores only: on loopback.
    version: int = 0  # Of the record that gave it address. A process from before a move and a move back is outdated.

    @property
    def etcd_peer_address(self) -> str:
        return format_address(parse_address(self.address)[0], self.etcd_peer_port)


class Membership(Struct, frozen=True):
    version: Annotated[int, Meta(ge=0)]  # 0 is the configuration that the cluster was created with, and is not signed.
    stores: list[Member]  # Their names and their order never change.
    schedulers: list[Member]
    removed_schedulers: list[str] = []  # Tells a repeated removal from a misspelled name.
    revoked_users: dict[str, int] = {}  # By name: the certificates from before this version are revoked.
    removal_versions: dict[str, int] = {}  # Of removed_schedulers. Format version 1 dates them with its own version.

    def find_member(self, name: str) -> Member | None:
        return next((member for member in self.stores + self.schedulers if member.name == name), None)


MEMBERSHIP_FORMAT = StoredFormat("membership", 2, Membership, oldest_version=1)
# Each encoded Membership is followed by its signature. Format version 1 has exactly one.
SIGNED_FORMAT = StoredFormat("signed-membership", 2, tuple[bytes, ...], oldest_version=1)

_END_MARKER = b"end of the membership record"  # In a file, padding may follow the record.
_RESERVED_BYTES = 16 << 10

_SignedVersion = tuple[bytes, bytes]  # An encoded Membership and its signature.


def decode_membership(signed: bytes) -> Membership:
    """Does not verify the signatures."""
    return _merge_memberships([MEMBERSHIP_FORMAT.decode(content) for content, _ in _split_record(signed)])


def merge_records(*records: bytes) -> bytes:
    """Return the record with the changes of all records, whatever their order. Does not verify the signatures."""
    versions = {each: MEMBERSHIP_FORMAT.decode(each[0]) for record in records for each in _split_record(record)}
    kept: list[_SignedVersion] = []
    for each in sorted(versions, key=lambda each: (versions[each].version, each), reverse=True):
        if not any(_contains_changes(versions[other], versions[each]) for other in kept):
            kept.append(each)
    return SIGNED_FORMAT.encode(tuple(part for each in kept for part in each)) if kept else b""


def compute_digest(signed: bytes) -> bytes:
    return signed and sha256(signed).digest()


def _split_record(signed: bytes) -> list[_SignedVersion]:
    if not signed:
        return []
    if not (parts := SIGNED_FORMAT.decode(signed)) or len(parts) % 2:
        raise InvalidInputError(f"the membership record has {len(parts)} parts; expected pairs of them")
    return list(zip(parts[::2], parts[1::2], strict=True))


def _list_node_changes(membership: Membership) -> dict[str, tuple[int, str]]:
    """Return the version of each node's last change, and its address, which is empty after a removal."""
    members = membership.stores + membership.schedulers
    versions = dict.fromkeys(membership.removed_schedulers, membership.version) | membership.removal_versions
    removals = {name: (version, "") for name, version in versions.items()}
    return removals | {member.name: (member.version, member.address) for member in members}


def _contains_changes(membership: Membership, other: Membership) -> bool:
    nodes, revoked_users = _list_node_changes(membership), membership.revoked_users
    return all(nodes.get(name, (-1, "")) >= change for name, change in _list_node_changes(other).items()) and all(
        revoked_users.get(name, 0) >= version for name, version in other.revoked_users.items()
    )


def _merge_memberships(memberships: list[Membership]) -> Membership:
    """Take the latest change of each node and user. The first of memberships is the newest."""
    changes = sorted(item for each in memberships for item in _list_node_changes(each).items())
    latest = dict(changes)

    def select_latest(members: list[Member]) -> list[Member]:
        selected = {each.name: each for each in members if latest[each.name] == (each.version, each.address)}
        return [selected[name] for name in dict.fromkeys(each.name for each in members) if name in selected]

    return Membership(
        memberships[0].version,
        select_latest([store for each in memberships for store in each.stores]),
        # Two copies of authority.json may each have removed the last scheduler of the other.
        select_latest([member for each in memberships for member in each.schedulers]) or memberships[0].schedulers,
        sorted({name for each in memberships for name in each.removed_schedulers}),
        dict(sorted(item for each in memberships for item in each.revoked_users.items())),
        {name: version for name, (version, address) in latest.items() if not address},
    )


def _verify_signatures(versions: Collection[_SignedVersion], ca_certificate: str) -> None:
    # Imported on demand, so that nodes start sooner.
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric import ec
    from cryptography.hazmat.primitives.hashes import SHA256

    key = x509.load_pem_x509_certificate(ca_certificate.encode()).public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    try:
        for content, signature in versions:
            key.verify(signature, content, ec.ECDSA(SHA256()))
    except InvalidSignature:
        raise InvalidInputError("the membership record has no valid signature of this cluster's CA") from None


class MembershipListener(Protocol):
    def apply_membership(self, membership: Membership) -> None: ...


class MembershipRelay(MembershipListener, Protocol):
    def close(self) -> None: ...


class MembershipTracker:
    """Merges the records that the user of one configuration sees. Use it from one event loop at a time."""

    def __init__(self, ca_certificate: str) -> None:
        self.membership: Membership | None = None  # None until a record is known.
        self.signed = b""
        self.digest = b""
        self.connections = WeakSet[MembershipRelay]()
        self._listeners = WeakSet[MembershipListener]()
        self._ca_certificate = ca_certificate
        self._path: Path | None = None
        self._saved: bytes | None = None  # What this process has written.
        self._save_lock = threading.Lock()
        self._waiters: set[asyncio.Future[None]] = set()

    def add_listener(self, listener: MembershipListener) -> None:
        """As long as listener exists, call it with each newer record, before the next frame is handled."""
        self._listeners.add(listener)

    def restore_record(self, configured: bytes, path: Path) -> None:
        """Start with the changes of configured and of the record at path, and save every later one there."""
        self._set_record(merge_records(configured))
        with suppress(OSError, InvalidInputError):  # The peers replace a missing or damaged file.
            self._merge_record(path.read_bytes().partition(_END_MARKER)[0])
        self._path = path

    def adopt_record(self, signed: bytes) -> None:
        """Apply and relay any new changes of signed. Raises InvalidInputError if it is malformed or forged."""
        if not self._merge_record(signed):
            return
        assert self.membership
        logger.info("adopted version %d of the membership", self.membership.version)
        threading.Thread(target=self._save_or_log).start()
        for listener in [*self.connections, *self._listeners]:
            listener.apply_membership(self.membership)
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)

    def save_record(self) -> None:
        """Make the changes up to this call durable. Blocks, and raises OSError."""
        with self._save_lock:
            if self._path and (signed := self.signed) != self._saved:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                with hold_lock_file(self._path.with_suffix(".lock"), None, keeps_file=True):  # Clients share the file.
                    replace_file(self._path, signed + _END_MARKER, _RESERVED_BYTES)
                self._saved = signed

    async def wait_for_change(self) -> None:
        self._waiters.add(waiter := asyncio.get_running_loop().create_future())
        try:
            await waiter
        finally:
            self._waiters.remove(waiter)

    async def repeat_until_current(self, query: Callable[[], Awaitable[T]]) -> T:
        """Return the result of a query of the members during which no newer record arrived."""
        while True:
            digest = self.digest
            result = await query()
            if digest == self.digest:
                return result

    def _merge_record(self, signed: bytes) -> bool:
        """Return whether signed has new changes."""
        if (merged := merge_records(self.signed, signed)) == self.signed:
            return False
        _verify_signatures(set(_split_record(merged)).difference(_split_record(self.signed)), self._ca_certificate)
        self._set_record(merged)
        return True

    def _set_record(self, signed: bytes) -> None:
        if signed:
            self.membership, self.signed, self.digest = decode_membership(signed), signed, compute_digest(signed)

    def _save_or_log(self) -> None:
        try:
            self.save_record()
        except (OSError, InvalidInputError) as error:
            logger.info("cannot save the membership to %s: %s", self._path, error)
