"""A *listing* is the form of a tree that a scheduler can compare with others without decoding each entry."""

import zlib
from collections.abc import Iterable, Sequence
from hashlib import blake2b
from heapq import nsmallest
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from forerun.text import MAX_NAME_COUNT, escape_text
from forerun.trees.versions import TreeDifference

_KEY_TYPE = np.dtype("<u8")
_TOLERANCE = 1e-5  # For the rounding of sums of weights.


class Listing(NamedTuple):
    path_keys: NDArray[np.uint64]  # Ascending hashes of the paths.
    entry_keys: NDArray[np.uint64]  # For each of them, a hash of the path and its version.
    compressed_paths: bytes

    def find_entries(self, path_keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """Return the entry key of each path, or 0 if the tree lacks it."""
        indices = np.searchsorted(self.path_keys, path_keys)
        is_present = np.append(self.path_keys, np.uint64(0))[indices] == path_keys
        return np.where(is_present, np.append(self.entry_keys, np.uint64(0))[indices], np.uint64(0))

    def find_differing_indices(self, other: "Listing") -> NDArray[np.intp]:
        """Return the indices of the entries that other lacks or has in another version."""
        return np.flatnonzero(other.find_entries(self.path_keys) != self.entry_keys)


def encode_listing(entries: Iterable[tuple[bytes, bytes]]) -> bytes:
    """entries has each absolute path, with a version that covers what the tree's digest does. Call it on a thread."""
    rows = sorted((_hash_bytes(path), _hash_bytes(path + b"\0" + version), path) for path, version in entries)
    path_keys, entry_keys = (np.array([row[column] for row in rows], _KEY_TYPE).tobytes() for column in (0, 1))
    return msgpack.encode((path_keys, entry_keys, zlib.compress(b"\0".join(row[2] for row in rows), 1)))


def decode_listing(data: bytes) -> Listing:
    path_keys, entry_keys, paths = msgpack.decode(data, type=tuple[bytes, bytes, bytes])
    return Listing(np.frombuffer(path_keys, _KEY_TYPE), np.frombuffer(entry_keys, _KEY_TYPE), paths)


def compare_versions(listings: Sequence[Listing]) -> NDArray[np.uint64]:
    """Return a row of entry keys for each of listings, with a column for each path in which any two differ."""
    pairs = [pair for each in listings[1:] for pair in ((listings[0], each), (each, listings[0]))]
    keys = [first.path_keys[first.find_differing_indices(second)] for first, second in pairs]
    path_keys = np.unique(np.concatenate([np.zeros(0, np.uint64), *keys]))
    return np.stack([each.find_entries(path_keys) for each in listings])


def count_outvoted_files(rows: NDArray[np.uint64], weights: Sequence[float]) -> list[int]:
    """Count the paths for which another version outweighs that of each of rows, which are from compare_versions.

    A file's absence loses a tie, so that a program of half of the hosts is pinned.
    """
    votes = np.zeros(rows.shape, np.float32)
    for row, weight in zip(rows, weights, strict=True):
        votes += (rows == row) * np.float32(weight)
    is_winner = votes >= votes.max(axis=0) * (1 - _TOLERANCE)
    is_winner &= (rows > 0) | ~(is_winner & (rows > 0)).any(axis=0)
    return list(map(int, np.count_nonzero(~is_winner, axis=1)))


def count_conflicts(rows: NDArray[np.uint64], index: int) -> list[int]:
    """Count the paths that each of rows has in another version than the row at index. Absence is none."""
    return list(map(int, np.count_nonzero((rows != rows[index]) & (rows > 0) & (rows[index] > 0), axis=1)))


def describe_difference(first: Listing, second: Listing) -> TreeDifference:
    paths = set[bytes]()
    for listing, other in (first, second), (second, first):
        if indices := listing.find_differing_indices(other).tolist():
            paths.update(map(zlib.decompress(listing.compressed_paths).split(b"\0").__getitem__, indices))
    named = nsmallest(MAX_NAME_COUNT, paths, lambda path: (b"bin/" not in path, path.startswith(b"/var/"), path))
    return TreeDifference([escape_text(path.decode(errors="backslashreplace")) for path in named], len(paths))


def _hash_bytes(data: bytes) -> int:
    return int.from_bytes(blake2b(data, digest_size=_KEY_TYPE.itemsize).digest())
