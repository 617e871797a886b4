"""The entries of a tree, and the digests that follow from them. Performs no I/O.

A tree is split into *parts*: subdirectories that are listed, compared, copied and bound separately. So two trees that
differ in a few files share most of their parts, and a worker keeps only the short Manifest in memory.
"""

import re
import stat
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from hashlib import sha256

from msgspec import Struct, msgpack

from forerun.formats import StoredFormat

MAX_PART_WEIGHT = 512 << 20  # A directory above it gives up its heaviest subdirectories, which become parts.
PART_ROOT = b"part"  # The digest of a directory whose entries belong to another part.
ENTRY_BYTES = 4096  # An estimate of the disk space for an entry, without its content.

_MIN_PART_SHARE = 8  # A part has at least MAX_PART_WEIGHT divided by this, which bounds the number of binds.
_ENTRY_WEIGHT = 32 << 10  # Creating an entry takes about as long as copying this many bytes.
_LARGE_FILE_WEIGHT = 256 << 10  # The copy of a part needs a bind for each, so a part has about 2,000 at most.

# Unrelated activity changes these, and hardly any result depends on them.
_UNCOMPARED_SYSTEM_PATH = re.compile(
    rb"(/var|/usr/share/(man|info|icons|locale)|(/usr)?/lib/(modules|firmware|sysimage))(/|\Z)"
)
# A commit or a tag changes one of these, and so what `git describe` prints. Reflogs differ between equal clones.
_GIT_REFERENCE = re.compile(rb"/\.git/(?!(.+/)?logs/(HEAD\Z|refs/))(.+/)?(HEAD|packed-refs|refs/.+|reftable/.+)\Z")


class Entry(Struct, array_like=True, frozen=True, gc=False):
    """A directory, a regular file or a symbolic link."""

    path: bytes  # Below the tree's root: empty, or with a leading slash. The root of SYSTEM is that of the host.
    mode: int
    size: int  # 0 unless it is a regular file.
    mtime_ns: int
    digest: bytes  # The SHA-256 of a file, or the target of a link.
    is_cache: bool = False  # It differs between equal installations, so no version covers it.

    @property
    def is_large(self) -> bool:
        """Return whether it is a mounted file that is neither hashed with its tree nor copied."""
        return not self.digest and stat.S_ISREG(self.mode)

    @property
    def is_part_root(self) -> bool:
        """Return whether it is only the mount point of another part."""
        return stat.S_ISDIR(self.mode) and self.digest == PART_ROOT

    def encode_version(self) -> bytes:
        """Return what a version covers besides the path."""
        mode = self.mode & (0o170000 | stat.S_IXUSR * stat.S_ISREG(self.mode))
        return b"%o %d %s" % (mode, self.size, self.digest)


class Part(Struct, array_like=True, frozen=True, gc=False):
    path: bytes  # As in Entry.
    version: bytes
    listing: bytes  # Addresses its entries, parents first.
    copy_bytes: int  # An estimate of the disk space for its copy.
    large_file_count: int
    has_outer_links: bool

    @property
    def key(self) -> bytes:
        """Return a prefix of version that suffices to compare hosts."""
        return self.version[:8]


class Manifest(Struct, array_like=True, frozen=True):
    parts: tuple[Part, ...]  # Outer ones first.
    links: tuple[tuple[str, str], ...] = ()  # Of SYSTEM: the symbolic links in the root directory, and their targets.
    architecture: str = ""  # Of SYSTEM.


_LISTING_FORMAT = StoredFormat("tree-listing", 1, list[Entry])
_MANIFEST_FORMAT = StoredFormat("tree-manifest", 1, Manifest)


def encode_entries(entries: list[Entry]) -> bytes:
    return zlib.compress(_LISTING_FORMAT.encode(entries), 1)


def decode_entries(data: bytes) -> list[Entry]:
    return _LISTING_FORMAT.decode(zlib.decompress(data))


def encode_manifest(manifest: Manifest) -> bytes:
    return _MANIFEST_FORMAT.encode(manifest)


def decode_manifest(data: bytes) -> Manifest:
    return _MANIFEST_FORMAT.decode(data)


def get_parent(path: bytes) -> bytes:
    return path.rpartition(b"/")[0]


def is_below(path: bytes, directory: bytes) -> bool:
    """Return whether path is directory or lies in it."""
    return (path + b"/").startswith(directory + b"/")


def is_git_reference(path: bytes) -> bool:
    """Return whether a version covers the file at path, although it lies in a cache."""
    return bool(_GIT_REFERENCE.search(path))


def is_in_git_directory(path: bytes) -> bool:
    return b"/.git/" in path + b"/"


def is_outer_link(entry: Entry) -> bool:
    """Return whether entry is a symbolic link that may lead out of its tree."""
    return stat.S_ISLNK(entry.mode) and not entry.is_cache and (entry.digest.startswith(b"/") or b".." in entry.digest)


def split_parts(entries: Sequence[Entry], roots: Collection[bytes]) -> dict[bytes, list[Entry]]:
    """Return the entries of each part by its path, outer ones first. entries has parents first, starting from roots.

    The split depends only on what a version covers, so equal trees have equal parts.
    """
    part_paths = _choose_part_paths(entries, roots)
    parts: dict[bytes, list[Entry]] = {path: [] for path in sorted(part_paths)}
    listings = dict(parts)  # By directory.
    for entry in entries:
        if entry.path in part_paths:
            if entry.path not in roots:
                listings[get_parent(entry.path)].append(Entry(entry.path, stat.S_IFDIR | 0o755, 0, 0, PART_ROOT))
            parts[entry.path].append(entry)
        else:
            (listing := listings[get_parent(entry.path)]).append(entry)
            if stat.S_ISDIR(entry.mode):
                listings[entry.path] = listing
    return parts


def _choose_part_paths(entries: Sequence[Entry], roots: Collection[bytes]) -> set[bytes]:
    part_paths, weights = set(roots), Counter[bytes]()
    subdirectories = defaultdict[bytes, list[tuple[int, bytes]]](list)
    for entry in reversed(entries):
        if entry.is_cache:
            continue
        weight = _LARGE_FILE_WEIGHT if entry.is_large else _ENTRY_WEIGHT + entry.size
        if stat.S_ISDIR(entry.mode):
            weight += weights.pop(entry.path, 0)
            for inner_weight, inner_path in sorted(subdirectories.pop(entry.path, ()), reverse=True):
                if weight > MAX_PART_WEIGHT and inner_weight >= MAX_PART_WEIGHT // _MIN_PART_SHARE:
                    part_paths.add(inner_path)
                    weight -= inner_weight
            subdirectories[get_parent(entry.path)].append((weight, entry.path))
        weights[get_parent(entry.path)] += weight
    return part_paths


def describe_part(entries: list[Entry], listing: bytes) -> Part:
    """listing is the digest of encode_entries(entries)."""
    return Part(
        path=entries[0].path,
        version=_hash_versions(entries),
        listing=listing,
        copy_bytes=sum(ENTRY_BYTES + entry.size for entry in entries if not entry.is_large),
        large_file_count=sum(entry.is_large for entry in entries),
        has_outer_links=any(map(is_outer_link, entries)),
    )


def compute_version(manifest: Manifest) -> bytes:
    versions = [part.version for part in manifest.parts if part.version != _hash_versions(())]  # Not only caches.
    return _hash_value((versions, manifest.links, manifest.architecture))


def compute_system_reuse_digest(entries: Iterable[Entry], manifest: Manifest) -> bytes:
    files = (entry for entry in entries if not (stat.S_ISDIR(entry.mode) or _UNCOMPARED_SYSTEM_PATH.match(entry.path)))
    return _hash_value((_hash_versions(files), manifest.links, manifest.architecture))


def compute_mount_reuse_digest(entries: Sequence[Entry]) -> bytes:
    """Of directories it covers only the order by age, which `ls -td` shows."""
    files, directories = list[tuple[bytes, int, int]](), list[tuple[bytes, int, bytes]]()
    for entry in entries:
        if stat.S_ISDIR(entry.mode) and not entry.is_cache:
            directories.append((get_parent(entry.path), entry.mtime_ns * bool(entry.path), entry.path))
        elif not (entry.is_cache or is_git_reference(entry.path)):
            files.append((entry.path, entry.mode, entry.mtime_ns))
    return _hash_value((_hash_versions(entries), files, [path for _, _, path in sorted(directories)]))


def _hash_versions(entries: Iterable[Entry]) -> bytes:
    return _hash_value([(entry.path, entry.encode_version()) for entry in entries if not entry.is_cache])


def _hash_value(value: object) -> bytes:
    return sha256(msgpack.encode(value)).digest()
