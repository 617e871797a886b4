"""Recognizes copies of a cluster's keys, and earlier keys, by their content. All functions block."""

import os
import ssl
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

_MAX_KEY_FILE_BYTES = 64 << 10  # A role's file with the largest number of nodes is smaller.
_KEY_LABEL = b"PRIVATE KEY"


def has_private_key(content: bytes) -> bool:
    """Return whether a file that starts with content may hold a key of any owner."""
    return len(content) <= _MAX_KEY_FILE_BYTES and _KEY_LABEL in content


def select_cluster_keys(paths: Iterable[Path], cluster_id: str, key_paths: Iterable[Path]) -> list[Path]:
    """Return those of paths that hold a key, and equal one of key_paths, name cluster_id or lie beside its CA."""
    keys, encoded_id = set(map(_read_small_file, key_paths)), cluster_id.encode()
    return [
        path
        for path in paths
        if _KEY_LABEL in (content := _read_small_file(path))
        and (content in keys or encoded_id in content or encoded_id in _read_certificate(path.with_name("ca.pem")))
    ]


def _read_certificate(path: Path) -> bytes:
    with suppress(ValueError):
        return ssl.PEM_cert_to_DER_cert(_read_small_file(path).decode())
    return b""


def _read_small_file(path: Path | bytes) -> bytes:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        if os.path.isfile(path) and os.path.getsize(path) <= _MAX_KEY_FILE_BYTES:
            with open(path, "rb", buffering=0) as file:
                return file.readall()
    return b""
