"""Mutual TLS. A certificate's organizational unit holds the role of its owner."""

import os
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from functools import cached_property, lru_cache

from msgspec import Struct

from forerun.errors import InvalidInputError
from forerun.net.membership import MembershipTracker

RENEWAL_POLL_INTERVAL_S = 3.0


class Role(StrEnum):
    STORE = "store"
    SCHEDULER = "scheduler"
    WORKER = "worker"
    CLIENT = "client"


class Credentials(Struct, frozen=True, omit_defaults=True, dict=True):
    """The cluster's CA certificate, and one role's certificate and private key, all as PEM text."""

    ca_certificate: str
    certificate: str
    private_key: str
    store_list: str = ""  # Of the configuration. Until either side has a signed record, another one is refused.

    @cached_property
    def tracker(self) -> MembershipTracker:
        """Shared by every connection that is made with this object."""
        return MembershipTracker(self.ca_certificate)

    def __repr__(self) -> str:
        return "Credentials(...)"  # Keeps private_key out of logs and tracebacks.


_renewals: dict[Credentials, Credentials] = {}


def renew_credentials(original: Credentials, renewed: Credentials) -> None:
    """Use renewed in place of original for every later connection of this process. Raises InvalidInputError."""
    build_context(renewed, True)
    _renewals[original] = renewed


def get_current_credentials(original: Credentials) -> Credentials:
    return _renewals.get(original, original)


def create_context(credentials: Credentials, server_side: bool) -> ssl.SSLContext:
    """Return a shared context with the latest renewal of credentials."""
    return _build_shared_context(get_current_credentials(credentials), server_side)


def build_context(credentials: Credentials, server_side: bool) -> ssl.SSLContext:
    """Return a TLS 1.3 context that accepts only peers certified by the cluster's CA."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # Nodes of a role share a certificate, so the dialer checks the role instead.
    context.verify_mode = ssl.CERT_REQUIRED
    if server_side:
        context.num_tickets = 0
    try:
        context.load_verify_locations(cadata=credentials.ca_certificate)
        with _open_pipe(credentials.certificate) as certificate_path, _open_pipe(credentials.private_key) as key_path:
            context.load_cert_chain(certificate_path, key_path)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"invalid TLS credentials: {error}") from error
    return context


_build_shared_context = lru_cache(maxsize=16)(build_context)


@contextmanager
def _open_pipe(text: str) -> Iterator[str]:
    """Yield a path from which text can be read once. It keeps a key off the disk, also without os.memfd_create."""
    read_descriptor, write_descriptor = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    with open(read_descriptor, "rb"):
        with open(write_descriptor, "w") as writer:
            writer.write(text)
        yield f"/proc/self/fd/{read_descriptor}"


def get_peer_role(session: ssl.SSLObject | ssl.SSLSocket) -> Role:
    """Return the role in the verified certificate of the peer. Raises ConnectionError if it has none."""
    subject = (session.getpeercert() or {}).get("subject", ())
    for role in Role:
        if any(attribute == (("organizationalUnitName", role.value),) for attribute in subject):
            return role
    raise ConnectionError(f"the peer's certificate has no role: subject={subject!r}")
