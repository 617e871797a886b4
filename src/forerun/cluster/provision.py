"""Writes a cluster's configuration files and certificates. docs/deployment.md describes the layout."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec import Struct, json
from msgspec.structs import replace

from forerun.atomic import open_atomically
from forerun.cluster.bucket import check_bucket, normalize_bucket_url
from forerun.cluster.certificates import (
    DEFAULT_VALIDITY_DAYS,
    Authority,
    create_authority,
    extend_authority,
    issue_credentials,
)
from forerun.cluster.state import CLUSTER_LOCK_NAME
from forerun.config import (
    FORMAT_VERSION,
    ClusterConfig,
    EtcdCredentials,
    check_member_counts,
    encode_json,
    get_config_path,
    read_json_file,
)
from forerun.errors import InvalidInputError
from forerun.locks import hold_lock_file
from forerun.net.access import User
from forerun.net.address import format_address, parse_address
from forerun.net.membership import Member, Membership, decode_membership, merge_records
from forerun.net.tls import Credentials, Role

FIRST_STORE_PORT = 7400
FIRST_SCHEDULER_PORT = 7420
PORTS_PER_STORE = 3
AUTHORITY_FILE_NAME = "authority.json"
TLS_SERVER_NAME = "forerun"  # For HTTPS clients of the metrics endpoint, which insist on a name.


class ClusterDefinition(Struct, kw_only=True):
    """Everything from which the other files are generated. No node reads it."""

    format_version: int = FORMAT_VERSION
    cluster_id: str
    stores: list[Member]
    schedulers: list[Member]
    authority: Authority
    etcd_authority: Authority
    bucket: str = ""
    signed_membership: bytes = b""  # As in ClusterConfig. A majority of stores has saved it, but may have a later one.
    pending_membership: bytes = b""  # Of an interrupted change. It enters no other file until a majority has saved it.
    users: dict[str, User] = {}  # By name, apart from that of client.json. Revoked ones stay.

    def get_membership(self) -> Membership:
        signed = self.signed_membership
        return decode_membership(signed) if signed else Membership(0, self.stores, self.schedulers)

    def get_user_version(self) -> int:
        """Return the version for a new certificate. A pending revocation may have reached some nodes."""
        signed = merge_records(self.signed_membership, self.pending_membership)
        return decode_membership(signed).version if signed else 0

    def create_config(
        self, role: Role, validity_days: float = DEFAULT_VALIDITY_DAYS, user: User | None = None
    ) -> ClusterConfig:
        """Return a configuration with a new key. The user of a client defaults to that of client.json."""
        if role == Role.CLIENT:
            user = user or User(version=self.get_user_version())
        return ClusterConfig(
            cluster_id=self.cluster_id,
            role=role,
            stores=self.stores,
            schedulers=self.schedulers,
            credentials=issue_credentials(self.authority, role, [TLS_SERVER_NAME], validity_days, user),
            bucket=self.bucket,
            signed_membership=self.signed_membership,
        )


@contextmanager
def lock_definition(directory: Path) -> Iterator[ClusterDefinition]:
    """Yield the content of authority.json, and exclude other processes that change it."""
    if not (directory / AUTHORITY_FILE_NAME).is_file():
        raise InvalidInputError(f"{directory} is not a cluster directory with the file {AUTHORITY_FILE_NAME}")
    with hold_lock_file(directory / "authority.lock", None):
        yield read_json_file(directory / AUTHORITY_FILE_NAME, ClusterDefinition)


def write_definition(directory: Path, definition: ClusterDefinition) -> None:
    write_json_file(directory / AUTHORITY_FILE_NAME, definition)


def create_cluster_files(
    directory: Path,
    stores: list[str],
    schedulers: list[str],
    validity_days: int = DEFAULT_VALIDITY_DAYS,
    may_overwrite: bool = False,
    bucket: str | None = None,
) -> None:
    """Define a new cluster in directory, which must be absent or empty unless may_overwrite is set.

    Each store and scheduler is HOST or HOST:PORT. A store's etcd member uses the two ports after the store's.
    """
    check_member_counts(len(stores), len(schedulers))
    cluster_id = os.urandom(8).hex()
    definition = ClusterDefinition(
        cluster_id=cluster_id,
        stores=[
            create_store_member(f"store-{index}", text, FIRST_STORE_PORT + index * PORTS_PER_STORE)
            for index, text in enumerate(stores)
        ],
        schedulers=[
            Member(f"scheduler-{index}", format_address(*parse_address(text, FIRST_SCHEDULER_PORT + index)))
            for index, text in enumerate(schedulers)
        ],
        authority=create_authority(f"forerun {cluster_id}"),
        etcd_authority=create_authority(f"forerun {cluster_id} etcd"),
        bucket="" if bucket is None else normalize_bucket_url(bucket),
    )
    check_ports(definition.stores + definition.schedulers)
    if definition.bucket:
        check_bucket(definition.bucket)
    try:
        directory.mkdir(parents=True, exist_ok=True)
        if not (may_overwrite or is_directory_unused(directory)):
            raise InvalidInputError(f"cannot create a cluster in {directory}: the directory is not empty")
        directory.chmod(0o700)
        write_definition(directory, definition)
    except OSError as error:
        raise InvalidInputError(f"cannot create a cluster in {directory}: {error.strerror}") from error
    issue_certificates(directory, validity_days)


def add_bucket(directory: Path, bucket: str) -> None:
    """Name bucket in the files of an existing cluster. A node uses it from its next start."""
    url = normalize_bucket_url(bucket)
    with lock_definition(directory) as definition:
        if definition.bucket not in ("", url):
            raise InvalidInputError(f"the cluster in {directory} keeps its files in {definition.bucket}, not in {url}")
        configs = {path: config for path, config in _read_configs(directory).items() if config.bucket != url}
        check_bucket(url)
        if definition.bucket != url:
            write_definition(directory, replace(definition, bucket=url))
        for path, config in configs.items():
            write_json_file(path, replace(config, bucket=url))


def write_membership_files(directory: Path, definition: ClusterDefinition) -> None:
    """Write the membership of definition to the files that lack it. They keep their keys, apart from etcd's."""
    for path, config in _read_configs(directory).items():
        if config.signed_membership != definition.signed_membership:
            if config.role == Role.STORE and _list_hosts(config.stores) != _list_hosts(definition.stores):
                _write_etcd_files(directory, definition, DEFAULT_VALIDITY_DAYS)
            members = replace(config, stores=definition.stores, schedulers=definition.schedulers)
            write_json_file(path, replace(members, signed_membership=definition.signed_membership))


def is_directory_unused(directory: Path) -> bool:
    return all(path.name == CLUSTER_LOCK_NAME for path in directory.iterdir())


def issue_certificates(directory: Path, validity_days: int = DEFAULT_VALIDITY_DAYS) -> None:
    """Write every file with a new key. The CAs stay, so nodes with old and new files accept each other."""
    with lock_definition(directory) as stored:
        definition = replace(
            stored,
            # authority.json may be a backup from before add_bucket.
            bucket=stored.bucket or _read_configured_bucket(directory),
            authority=extend_authority(stored.authority, validity_days),
            etcd_authority=extend_authority(stored.etcd_authority, validity_days),
        )
        if definition != stored:
            write_definition(directory, definition)
        etcd_files = _write_etcd_files(directory, definition, validity_days)
        _write_pem_files(directory, "metrics", issue_credentials(definition.authority, "metrics", (), validity_days))
        for role in Role:
            config = definition.create_config(role, validity_days)
            config = replace(config, etcd_credentials=etcd_files if role == Role.STORE else None)
            write_json_file(get_config_path(directory, role), config)
        for user in definition.users.values():
            if not user.is_revoked(definition.get_membership()):
                write_user_file(directory, definition, user, validity_days)


def get_user_path(directory: Path, name: str) -> Path:
    return get_config_path(directory, Role.CLIENT) if name == User().name else directory / "users" / f"{name}.json"


def write_user_file(directory: Path, definition: ClusterDefinition, user: User, validity_days: int) -> Path:
    (path := get_user_path(directory, user.name)).parent.mkdir(mode=0o700, exist_ok=True)
    write_json_file(path, definition.create_config(Role.CLIENT, validity_days, user))
    return path


def _read_configs(directory: Path) -> dict[Path, ClusterConfig]:
    paths = [*(get_config_path(directory, role) for role in Role), *directory.glob("users/*.json")]
    return {path: read_json_file(path, ClusterConfig) for path in paths if path.exists()}


def _read_configured_bucket(directory: Path) -> str:
    with suppress(InvalidInputError):  # A renewal also replaces a missing or damaged file.
        return read_json_file(get_config_path(directory, Role.STORE), ClusterConfig).bucket
    return ""


def _list_hosts(members: list[Member]) -> list[str]:
    return [parse_address(member.address)[0] for member in members]


def _write_etcd_files(directory: Path, definition: ClusterDefinition, validity_days: int) -> EtcdCredentials:
    hosts = dict.fromkeys([*_list_hosts(definition.stores), "127.0.0.1", "localhost"])
    credentials = issue_credentials(definition.etcd_authority, "etcd", hosts, validity_days)
    return EtcdCredentials(*_write_pem_files(directory, "etcd", credentials))


def write_json_file(path: Path, value: object) -> None:
    _write_private_file(path, json.format(encode_json(value)) + b"\n")


def _write_private_file(path: Path, data: bytes) -> None:
    with open_atomically(path) as file:
        os.fchmod(file.fileno(), 0o600)
        file.write(data)


def _write_pem_files(directory: Path, subdirectory: str, credentials: Credentials) -> list[Path]:
    """Return the paths of the CA certificate, the certificate and the key, relative to directory."""
    (directory / subdirectory).mkdir(mode=0o700, exist_ok=True)
    contents = {
        Path(subdirectory, "ca.pem"): credentials.ca_certificate,
        Path(subdirectory, "certificate.pem"): credentials.certificate,
        Path(subdirectory, "key.pem"): credentials.private_key,
    }
    for path, text in contents.items():
        _write_private_file(directory / path, text.encode())
    return list(contents)


def check_name(kind: str, name: str) -> None:
    """A name is also that of a file."""
    if not re.fullmatch(r"\w[\w.@-]{0,63}", name, re.ASCII):
        raise InvalidInputError(
            f"invalid {kind} name {name!r}: expected 1 to 64 ASCII letters, digits and _ . @ -, "
            "of which the first is none of the last three"
        )


def create_store_member(name: str, address: str, default_port: int) -> Member:
    host, port = parse_address(address, default_port)
    return Member(name, format_address(host, port), etcd_peer_port=port + 1, etcd_client_port=port + 2)


def check_ports(members: list[Member]) -> None:
    users: dict[tuple[str, int], str] = {}
    for member in members:
        host, first_port = parse_address(member.address)
        for port in range(first_port, max(first_port, member.etcd_client_port) + 1):
            if not 1 <= port <= 65535:
                raise InvalidInputError(f"{member.name} needs port {port}, which is not in the range 1 to 65535")
            if users.setdefault((host, port), member.name) != member.name:
                raise InvalidInputError(f"{users[host, port]} and {member.name} both need port {port} on {host}")
