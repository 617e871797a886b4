"""Who a peer is, according to its certificate, and what it may request."""

import ssl
from collections.abc import Collection
from enum import StrEnum

from msgspec import Struct

from forerun.errors import AccessDeniedError
from forerun.net.membership import Membership
from forerun.net.tls import Role, get_peer_role


class UserRole(StrEnum):
    """Each may do what the earlier ones may."""

    READER = "reader"
    SUBMITTER = "submitter"
    ADMIN = "admin"


# Who may send a request. Role.CLIENT admits only an admin, so no other user gains a permission by default.
Permission = Collection[Role | UserRole]

READERS: Permission = frozenset(UserRole)
SUBMITTERS: Permission = frozenset({UserRole.SUBMITTER, UserRole.ADMIN})
ADMINS: Permission = frozenset({UserRole.ADMIN})
EVERYONE: Permission = frozenset({*Role, *UserRole})


class User(Struct, frozen=True):
    """The defaults describe client.json, whose certificate named no user in earlier releases."""

    name: str = "client"
    role: UserRole = UserRole.ADMIN
    version: int = 0  # Of the membership when the certificate was issued.

    def is_revoked(self, membership: Membership | None) -> bool:
        return membership is not None and self.version < membership.revoked_users.get(self.name, 0)

    def may_change_job(self, submitter: str | None) -> bool:
        return self.role is UserRole.ADMIN or (self.role is UserRole.SUBMITTER and submitter == self.name)

    def check_job_owner(self, job_id: str, submitter: str | None) -> None:
        self.check_permission(SUBMITTERS, "change jobs")
        if not self.may_change_job(submitter):
            owner = f"it belongs to {submitter!r}" if submitter else "it has no recorded submitter"
            raise AccessDeniedError(f"user {self.name!r} may not change job {job_id!r}: {owner}")

    def check_permission(self, permission: Permission, action: str) -> None:
        if self.role not in permission and not (self.role is UserRole.ADMIN and Role.CLIENT in permission):
            raise AccessDeniedError(f"user {self.name!r} has the role {self.role}, which may not {action}")


class Peer(Struct, frozen=True):
    role: Role
    user: User | None  # Set for Role.CLIENT.

    def check_access(self, permission: Permission, membership: Membership | None, request_name: str) -> None:
        if self.user is None:
            if self.role not in permission:
                raise AccessDeniedError(f"role {self.role} may not send {request_name}")
        elif self.user.is_revoked(membership):
            raise AccessDeniedError(f"the certificate of user {self.user.name!r} has been revoked")
        else:
            self.user.check_permission(permission, f"send {request_name}")


def identify_peer(session: ssl.SSLObject | ssl.SSLSocket) -> Peer:
    """Raises ConnectionError if the peer's verified certificate has no role, or an unknown one."""
    if (role := get_peer_role(session)) is not Role.CLIENT:
        return Peer(role, None)
    subject = {pair[0]: pair[1] for names in (session.getpeercert() or {})["subject"] for pair in names}
    if "commonName" not in subject:
        return Peer(role, User())
    try:
        return Peer(role, User(subject["commonName"], UserRole(subject["title"]), int(subject["serialNumber"])))
    except (KeyError, ValueError):
        raise ConnectionError(f"the peer's certificate names no valid user: subject={subject!r}") from None
