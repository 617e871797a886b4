"""Recognizes copies of a cluster's keys, and earlier keys, by their content. All functions block."""

import os
import ssl
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

MAX_KEY_FILE_BYTES = 64 << 10  # A role's file with the largest number of nodes is smaller.
AUTHORITY_NAME = "ca.pem"  # Beside a file that has only a key.

_KEY_LABEL = b"PRIVATE KEY"


def has_private_key(content: bytes) -> bool:
    """Return whether a file that starts with content may hold a key of any owner."""
    return len(content) <= MAX_KEY_FILE_BYTES and _KEY_LABEL in content


def is_cluster_key(content: bytes, authority: bytes, cluster_id: str) -> bool:
    """authority is the content of the file with AUTHORITY_NAME in the same directory, if there is one."""
    return has_private_key(content) and any(cluster_id.encode() in each for each in (content, _decode_pem(authority)))


def select_cluster_keys(paths: Iterable[Path], cluster_id: str, key_paths: Iterable[Path]) -> list[Path]:
    """Return those of paths that hold a key, which is the cluster's or equals one of key_paths."""
    keys = set(map(_read_small_file, key_paths))
    return [
        path
        for path in paths
        if _KEY_LABEL in (content := _read_small_file(path))
        and (content in keys or is_cluster_key(content, _read_small_file(path.with_name(AUTHORITY_NAME)), cluster_id))
    ]


def _decode_pem(certificate: bytes) -> bytes:
    with suppress(ValueError):
        return ssl.PEM_cert_to_DER_cert(certificate.decode())
    return b""


def _read_small_file(path: Path | bytes) -> bytes:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        if os.path.isfile(path) and os.path.getsize(path) <= MAX_KEY_FILE_BYTES:
            with open(path, "rb", buffering=0) as file:
                return file.readall()
    return b""
