"""The connection files of users. changes.py revokes their certificates."""

from pathlib import Path

from msgspec.structs import replace

from forerun.cluster.certificates import DEFAULT_VALIDITY_DAYS
from forerun.cluster.provision import check_name, get_user_path, lock_definition, write_definition, write_user_file
from forerun.errors import InvalidInputError
from forerun.net.access import User, UserRole


def add_user(directory: Path, name: str, role: UserRole, validity_days: int = DEFAULT_VALIDITY_DAYS) -> Path:
    """Write a connection file with a new key, and return its path. No node needs to know."""
    check_name("user", name)
    if name == User().name:
        raise InvalidInputError(f"the name {name!r} belongs to the admin of client.json")
    with lock_definition(directory) as definition:
        membership, existing = definition.get_membership(), definition.users.get(name)
        if existing and existing.role != role and not existing.is_revoked(membership):
            raise InvalidInputError(f"user {name!r} has the role {existing.role}; to change it, revoke the user first")
        user = User(name, role, definition.get_user_version())
        write_definition(directory, replace(definition, users=definition.users | {name: user}))
        return write_user_file(directory, definition, user, validity_days)


def check_user_exists(directory: Path, name: str) -> None:
    with lock_definition(directory) as definition:
        if name not in (names := [User().name, *definition.users]):
            raise InvalidInputError(f"unknown user {name!r}; the users are {', '.join(names)}")


def discard_revoked_file(directory: Path, name: str) -> None:
    """Delete the file of a revoked user. client.json gets a new key instead, because `--cluster DIR` uses it."""
    with lock_definition(directory) as definition:
        if name == User().name:
            write_user_file(directory, definition, User(version=definition.get_user_version()), DEFAULT_VALIDITY_DAYS)
        elif definition.users[name].is_revoked(definition.get_membership()):
            get_user_path(directory, name).unlink(missing_ok=True)
