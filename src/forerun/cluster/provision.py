"""Writes a cluster's configuration files and certificates. docs/deployment.md describes the layout."""

import os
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
    Member,
    check_member_counts,
    encode_json,
    get_config_path,
    read_json_file,
)
from forerun.errors import InvalidInputError
from forerun.net.address import format_address, parse_address
from forerun.net.tls import Credentials, Role

FIRST_STORE_PORT = 7400
FIRST_SCHEDULER_PORT = 7420
PORTS_PER_STORE = 3
AUTHORITY_FILE_NAME = "authority.json"
TLS_SERVER_NAME = "forerun"  # For HTTPS clients of the metrics endpoint, which insist on a name.


class _ClusterDefinition(Struct, kw_only=True):
    """Everything from which the other files are generated. No node reads it."""

    format_version: int = FORMAT_VERSION
    cluster_id: str
    stores: list[Member]
    schedulers: list[Member]
    authority: Authority
    etcd_authority: Authority
    bucket: str = ""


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
    definition = _ClusterDefinition(
        cluster_id=cluster_id,
        stores=[_create_store_member(index, text) for index, text in enumerate(stores)],
        schedulers=[
            Member(f"scheduler-{index}", format_address(*parse_address(text, FIRST_SCHEDULER_PORT + index)))
            for index, text in enumerate(schedulers)
        ],
        authority=create_authority(f"forerun {cluster_id}"),
        etcd_authority=create_authority(f"forerun {cluster_id} etcd"),
        bucket="" if bucket is None else normalize_bucket_url(bucket),
    )
    _check_ports(definition.stores + definition.schedulers)
    if definition.bucket:
        check_bucket(definition.bucket)
    try:
        directory.mkdir(parents=True, exist_ok=True)
        if not (may_overwrite or is_directory_unused(directory)):
            raise InvalidInputError(f"cannot create a cluster in {directory}: the directory is not empty")
        directory.chmod(0o700)
        write_json_file(directory / AUTHORITY_FILE_NAME, definition)
    except OSError as error:
        raise InvalidInputError(f"cannot create a cluster in {directory}: {error.strerror}") from error
    issue_certificates(directory, validity_days)


def add_bucket(directory: Path, bucket: str) -> None:
    """Name bucket in the files of an existing cluster. A node uses it from its next start."""
    definition, url = read_json_file(directory / AUTHORITY_FILE_NAME, _ClusterDefinition), normalize_bucket_url(bucket)
    if definition.bucket not in ("", url):
        raise InvalidInputError(f"the cluster in {directory} keeps its files in {definition.bucket}, not in {url}")
    paths = [get_config_path(directory, role) for role in Role]
    configs = {path: config for path in paths if (config := read_json_file(path, ClusterConfig)).bucket != url}
    check_bucket(url)
    if configs:
        write_json_file(directory / AUTHORITY_FILE_NAME, replace(definition, bucket=url))
    for path, config in configs.items():
        write_json_file(path, replace(config, bucket=url))


def is_directory_unused(directory: Path) -> bool:
    return all(path.name == CLUSTER_LOCK_NAME for path in directory.iterdir())


def issue_certificates(directory: Path, validity_days: int = DEFAULT_VALIDITY_DAYS) -> None:
    """Write every role's file with a new key. The CAs stay, so nodes with old and new files accept each other."""
    stored = read_json_file(directory / AUTHORITY_FILE_NAME, _ClusterDefinition)
    definition = replace(
        stored,
        authority=extend_authority(stored.authority, validity_days),
        etcd_authority=extend_authority(stored.etcd_authority, validity_days),
    )
    if definition != stored:
        write_json_file(directory / AUTHORITY_FILE_NAME, definition)
    hosts = dict.fromkeys([*(parse_address(store.address)[0] for store in definition.stores), "127.0.0.1", "localhost"])
    etcd_credentials = issue_credentials(definition.etcd_authority, "etcd", hosts, validity_days)
    etcd_files = EtcdCredentials(*_write_pem_files(directory, "etcd", etcd_credentials))
    _write_pem_files(directory, "metrics", issue_credentials(definition.authority, "metrics", (), validity_days))
    for role in Role:
        config = ClusterConfig(
            cluster_id=definition.cluster_id,
            role=role,
            stores=definition.stores,
            schedulers=definition.schedulers,
            credentials=issue_credentials(definition.authority, role, [TLS_SERVER_NAME], validity_days),
            etcd_credentials=etcd_files if role == Role.STORE else None,
            bucket=definition.bucket,
        )
        write_json_file(get_config_path(directory, role), config)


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


def _create_store_member(index: int, text: str) -> Member:
    host, port = parse_address(text, FIRST_STORE_PORT + index * PORTS_PER_STORE)
    return Member(f"store-{index}", format_address(host, port), etcd_peer_port=port + 1, etcd_client_port=port + 2)


def _check_ports(members: list[Member]) -> None:
    users: dict[tuple[str, int], str] = {}
    for member in members:
        host, first_port = parse_address(member.address)
        for port in range(first_port, max(first_port, member.etcd_client_port) + 1):
            if not 1 <= port <= 65535:
                raise InvalidInputError(f"{member.name} needs port {port}, which is not in the range 1 to 65535")
            if users.setdefault((host, port), member.name) != member.name:
                raise InvalidInputError(f"{users[host, port]} and {member.name} both need port {port} on {host}")
