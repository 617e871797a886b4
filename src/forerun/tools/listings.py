"""A *listing* is the form of a tree that a scheduler can compare with others without decoding each entry."""

import zlib
from collections.abc import Iterable
from hashlib import blake2b
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

_KEY_TYPE = np.dtype("<u8")


class Listing(NamedTuple):
    path_keys: NDArray[np.uint64]  # Ascending hashes of the paths.
    entry_keys: NDArray[np.uint64]  # For each of them, a hash of the path and its version.
    compressed_paths: bytes

    def list_paths(self, indices: NDArray[np.intp]) -> list[bytes]:
        paths = zlib.decompress(self.compressed_paths).split(b"\0")
        return [paths[index] for index in indices.tolist()]


def encode_listing(entries: Iterable[tuple[bytes, bytes]]) -> bytes:
    """entries has each absolute path, with a version that covers what the tree's digest does. Call it on a thread."""
    rows = sorted((_hash_bytes(path), _hash_bytes(path + b"\0" + version), path) for path, version in entries)
    path_keys, entry_keys = (np.array([row[column] for row in rows], _KEY_TYPE).tobytes() for column in (0, 1))
    return msgpack.encode((path_keys, entry_keys, zlib.compress(b"\0".join(row[2] for row in rows), 1)))


def decode_listing(data: bytes) -> Listing:
    path_keys, entry_keys, paths = msgpack.decode(data, type=tuple[bytes, bytes, bytes])
    return Listing(np.frombuffer(path_keys, _KEY_TYPE), np.frombuffer(entry_keys, _KEY_TYPE), paths)


def _hash_bytes(data: bytes) -> int:
    return int.from_bytes(blake2b(data, digest_size=_KEY_TYPE.itemsize).digest())
