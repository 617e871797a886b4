"""The membership record: who the stores and schedulers are, and which users are revoked.

The cluster's CA signs each version, so any process may relay it, and the greatest version wins. On every connection,
a process sends a record that its peer lacks before any further frame. journal/membership.md has the design.
"""

import asyncio
import logging
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Protocol, TypeVar
from weakref import WeakSet

from msgspec import Meta, Struct

from forerun.atomic import open_atomically
from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.net.address import format_address, parse_address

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

    def find_member(self, name: str) -> Member | None:
        return next((member for member in self.stores + self.schedulers if member.name == name), None)


MEMBERSHIP_FORMAT = StoredFormat("membership", 1, Membership)
SIGNED_FORMAT = StoredFormat("signed-membership", 1, tuple[bytes, bytes])  # An encoded Membership and its signature.


def decode_membership(signed: bytes) -> Membership:
    """Does not verify the signature."""
    return MEMBERSHIP_FORMAT.decode(SIGNED_FORMAT.decode(signed)[0])


def compute_rank(signed: bytes) -> bytes:
    """Return a key that orders all records, even two that copies of authority.json have signed with one version."""
    return signed and decode_membership(signed).version.to_bytes(8) + sha256(signed).digest()


def verify_signature(signed: bytes, ca_certificate: str) -> None:
    # Imported on demand, so that nodes start sooner.
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric import ec
    from cryptography.hazmat.primitives.hashes import SHA256

    content, signature = SIGNED_FORMAT.decode(signed)
    key = x509.load_pem_x509_certificate(ca_certificate.encode()).public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    try:
        key.verify(signature, content, ec.ECDSA(SHA256()))
    except InvalidSignature:
        raise InvalidInputError("the membership record has no valid signature of this cluster's CA") from None


class MembershipListener(Protocol):
    def apply_membership(self, membership: Membership) -> None: ...


class MembershipRelay(MembershipListener, Protocol):
    def close(self) -> None: ...


class MembershipTracker:
    """The newest record that the user of one configuration has seen. Use it from one event loop at a time."""

    def __init__(self, ca_certificate: str) -> None:
        self.membership: Membership | None = None  # None until a record is known.
        self.signed = b""
        self.rank = b""
        self.connections = WeakSet[MembershipRelay]()
        self._listeners = WeakSet[MembershipListener]()
        self._ca_certificate = ca_certificate
        self._path: Path | None = None
        self._saved = b""
        self._save_lock = threading.Lock()
        self._waiters: set[asyncio.Future[None]] = set()

    def add_listener(self, listener: MembershipListener) -> None:
        """As long as listener exists, call it with each newer record, before the next frame is handled."""
        self._listeners.add(listener)

    def restore_record(self, configured: bytes, path: Path) -> None:
        """Start with the newer of configured and the record at path, and save every later one there."""
        self._set_record(configured)
        with suppress(OSError, InvalidInputError):  # The peers replace a missing or damaged file.
            saved = path.read_bytes()
            if compute_rank(saved) > self.rank:
                verify_signature(saved, self._ca_certificate)
                self._set_record(saved)
            self._saved = saved
        self._path = path

    def adopt_record(self, signed: bytes) -> None:
        """Apply and relay signed if it is newer. Raises InvalidInputError if it is malformed or forged."""
        if compute_rank(signed) <= self.rank:
            return
        verify_signature(signed, self._ca_certificate)
        self._set_record(signed)
        assert self.membership
        logger.info("adopted version %d of the membership", self.membership.version)
        threading.Thread(target=self._save_or_log).start()
        for listener in [*self.connections, *self._listeners]:
            listener.apply_membership(self.membership)
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)

    def save_record(self) -> bytes:
        """Return a rank that is durable, and at least that at the time of the call. Blocks, and raises OSError."""
        with self._save_lock:
            if self._path and (signed := self.signed) != self._saved:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                with open_atomically(self._path) as file:
                    file.write(signed)
                self._saved = signed
            return compute_rank(self._saved)

    async def wait_for_change(self) -> None:
        self._waiters.add(waiter := asyncio.get_running_loop().create_future())
        try:
            await waiter
        finally:
            self._waiters.remove(waiter)

    async def repeat_until_current(self, query: Callable[[], Awaitable[T]]) -> T:
        """Return the result of a query of the members during which no newer record arrived."""
        while True:
            rank = self.rank
            result = await query()
            if rank == self.rank:
                return result

    def _set_record(self, signed: bytes) -> None:
        if signed:
            self.membership, self.signed, self.rank = decode_membership(signed), signed, compute_rank(signed)

    def _save_or_log(self) -> None:
        try:
            self.save_record()
        except OSError as error:
            logger.info("cannot save the membership to %s: %s", self._path, error)
