"""Cluster and node configuration. A cluster directory has one self-contained file for each role, ROLE.json."""

import socket
from hashlib import sha256
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import replace
from platformdirs import user_cache_path

from forerun.errors import InvalidInputError
from forerun.net.address import format_address, parse_address
from forerun.net.membership import Member, Membership
from forerun.net.tls import Credentials, Role

T = TypeVar("T")

FORMAT_VERSION = 1
MAX_SCHEDULERS = 64


class EtcdCredentials(Struct, frozen=True):
    """PEM files from etcd's own CA. The certificate serves as client and server, for every store host and loopback."""

    ca_file: Path
    certificate_file: Path
    key_file: Path


class ClusterConfig(Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    cluster_id: str
    role: Role  # The role in the certificate of credentials.
    # These two are as of the time of loading. get_membership() follows changes.
    stores: Annotated[list[Member], Meta(min_length=1)]
    schedulers: Annotated[list[Member], Meta(min_length=1)]
    credentials: Credentials
    etcd_credentials: EtcdCredentials | None = None  # Stores only. In the file, paths are relative to the file.
    bucket: str = ""  # s3://BUCKET/PREFIX/, which holds the large blobs. Only stores have its credentials.
    signed_membership: bytes = b""  # Takes precedence over stores and schedulers. Empty until the first change.
    path: Path | None = None  # The file that this was loaded from. Commands must not see it.

    def get_membership(self) -> Membership:
        return self.credentials.tracker.membership or Membership(0, self.stores, self.schedulers)

    def get_member(self, name: str) -> Member:
        membership = self.get_membership()
        if (member := membership.find_member(name)) is None:
            names = ", ".join(each.name for each in membership.stores + membership.schedulers)
            raise InvalidInputError(f"unknown node name {name!r}; the configuration lists {names}")
        return member


class NodeConfig(Struct, frozen=True, kw_only=True):
    """What one process needs besides the ClusterConfig."""

    name: str
    role: Role
    address: str  # Where peers reach this node. A worker serves blobs there, and port 0 selects a free port.
    data_dir: Path
    listen_host: str = "127.0.0.1"
    metrics_address: str | None = None

    # Stores only. The etcd ports are in ClusterConfig.get_member(name).
    bootstrap: bool = False  # Create a new etcd cluster. True only for the first start of a new cluster.

    # Workers only.
    slots: int = 1
    memory_mb: int = 1024
    resources: dict[str, int] = {}  # Counted ones, with the GPUs.
    disk_mb: int | None = None  # The budget of the cache, in MiB. None follows the free space.
    host: str = field(default_factory=socket.gethostname)  # The failure domain.
    kernel_id: str = ""  # Workers with an equal, non-empty kernel_id are one failure domain, whatever their host.
    scans_host_at_start: bool = False  # Otherwise the first command's result waits for the scan of the host's programs.
    idle_timeout_s: float | None = None  # The worker drains after this long without work.
    corrupt_rate: float = 0.0  # Stand-in for a faulty machine: the share of executions that it corrupts.
    slowdown: float = 1.0  # Stand-in for a slow machine: multiplies the duration of synthetic tasks.

    @property
    def listen_address(self) -> str:
        return format_address(self.listen_host, parse_address(self.address)[1])

    def get_advertised_address(self, bound_port: int) -> str:
        """Return address with the port that the node's Listener really bound."""
        return format_address(parse_address(self.address)[0], bound_port)


class _Versioned(Struct):
    format_version: int


def check_member_counts(store_count: int, scheduler_count: int) -> None:
    if store_count not in (3, 5):
        raise InvalidInputError(f"a cluster needs 3 or 5 stores, got {store_count}")
    if not 1 <= scheduler_count <= MAX_SCHEDULERS:
        raise InvalidInputError(f"a cluster needs 1 to {MAX_SCHEDULERS} schedulers, got {scheduler_count}")


def check_stand_ins(corrupt_rate: float, slowdown: float) -> None:
    if not 0 <= corrupt_rate <= 1:
        raise InvalidInputError(f"corrupt_rate must be between 0 and 1, got {corrupt_rate}")
    if not 1 <= slowdown <= 1e6:
        raise InvalidInputError(f"slowdown must be between 1 and 1000000, got {slowdown}")


def get_config_path(directory: Path, role: Role) -> Path:
    return directory / f"{role}.json"


def load_cluster_config(path: Path | str, role: Role = Role.CLIENT, data_dir: Path | None = None) -> ClusterConfig:
    """Load the configuration file at path or, if path is a cluster directory, its file for role.

    A newer membership than the file's is kept in a node's data_dir, and otherwise in the user's cache.
    """
    path = Path(path).absolute()
    if path.is_dir():
        path = get_config_path(path, role)
    config = replace(read_json_file(path, ClusterConfig), path=path)
    for member in config.stores + config.schedulers:
        parse_address(member.address)
    store_list = ", ".join(sorted(f"{store.name} at {store.address}" for store in config.stores))
    config = replace(config, credentials=replace(config.credentials, store_list=store_list))
    # A copy of a local cluster's directory has the same cluster_id.
    cache_path = (
        user_cache_path("forerun") / "membership" / sha256(config.cluster_id.encode() + bytes(path)).hexdigest()
    )
    saved_path = data_dir.absolute() / "membership" if data_dir else cache_path
    config.credentials.tracker.restore_record(config.signed_membership, saved_path)
    config = replace(config, stores=config.get_membership().stores, schedulers=config.get_membership().schedulers)
    if config.etcd_credentials is None:
        return config
    files = (path.parent / file for file in msgspec.structs.astuple(config.etcd_credentials))
    return replace(config, etcd_credentials=EtcdCredentials(*files))


def read_json_file(path: Path, value_type: type[T]) -> T:
    """Read a JSON object that has a format_version."""
    try:
        data = path.read_bytes()
        version = decode_json(data, _Versioned).format_version
        if version != FORMAT_VERSION:
            raise InvalidInputError(f"{path} has format_version {version}; this release reads {FORMAT_VERSION}")
        return decode_json(data, value_type)
    except OSError as error:
        raise InvalidInputError(f"cannot read the cluster file {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"invalid cluster file {path}: {error}") from error


def decode_json(data: bytes | str, value_type: type[T]) -> T:
    return msgspec.json.decode(data, type=value_type, dec_hook=lambda path_type, text: path_type(text))


def encode_json(value: object) -> bytes:
    return msgspec.json.encode(value, enc_hook=str)
