"""Compares this host with the pins of an unfinished job of release 2a12099, before that job pins trees. Blocks.

The digests are defined as in that release, so none of this may follow a change of the trees' own.
"""

import os
import re
import stat
from collections import Counter, deque
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from urllib.parse import unquote_to_bytes

from forerun.concurrency import split_batches
from forerun.tools.names import ABSENT, EARLIER_FILE, VERSION_BYTES, describe_tool
from forerun.trees.versions import SYSTEM
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.content import hash_file, hash_large_file, read_file

_IGNORED_NAME = re.compile(
    rb"__pycache__|conda-meta|\.git|lost\+found|\.snapshots?|\.zfs|\.DS_Store"
    rb"|\.nfs[0-9a-f]+|\.fuse_hidden[0-9a-f]+|\..+\.sw[op]"
)
_PROGRAM_NAME = re.compile(rb"\.(so[.0-9]*|jar|class|py|pl|pm|R|rdb|rb|sh|awk|js|jl|lua|sif)\Z")
_FILES_PER_BATCH = 64
_MIN_BLOCK_DIGEST_BYTES = 64 << 20

_Batch = list[tuple[bytes, os.stat_result]]  # Each path is a suffix for the mount's real path.


def find_changed_trees(pins: Mapping[str, bytes], private_paths: list[Path]) -> dict[str, str]:
    """pins is by a mount's path or a host file's name. Return an error for each tree that contradicts one."""
    errors, excluded_paths = dict[str, str](), {os.fsencode(os.path.realpath(path)) for path in private_paths}
    for tool, version in sorted(pins.items(), key=lambda item: "bin/" not in item[0]):
        report_progress()
        name, has_version = SYSTEM if not tool.startswith("/") else tool, False
        with suppress(OSError):
            if tool.startswith(EARLIER_FILE):
                path = os.fsdecode(unquote_to_bytes(tool.removeprefix(EARLIER_FILE)))
                has_version = name in errors or version in _list_file_versions(path)
            elif name != SYSTEM:
                has_version = version == _compute_fingerprint(os.fsencode(os.path.realpath(tool)), excluded_paths)
        if not has_version:
            errors.setdefault(
                name,
                f"The {describe_tool(tool)} differs from the version that the job pinned under an earlier release. "
                "Restore it and run `forerun retry`, or run `forerun retry --accept-changed-mounts`.",
            )
    return errors


def _list_file_versions(path: str) -> list[bytes]:
    """Return each version that the file may have had, depending on what that release's sandbox showed of it."""
    if not os.path.exists(path):
        return [ABSENT]
    status, content = os.stat(real_path := os.path.realpath(path)), ABSENT
    if not stat.S_ISREG(status.st_mode):
        content = _hash_values(real_path, stat.S_IFMT(status.st_mode))
    elif os.access(path, os.R_OK):
        source, is_large = os.fsencode(real_path), status.st_size >= _MIN_BLOCK_DIGEST_BYTES
        digest = hash_large_file(source, b"", False) if is_large else hash_file(source)[0]
        content = _hash_values(real_path, status.st_size, digest, bool(status.st_mode & stat.S_IXUSR))
    denials = [(os.X_OK, content), (os.R_OK, b""), (os.R_OK | os.X_OK, b"")]
    hidden = [ABSENT] if real_path.startswith("/etc/") or not content else []
    return [content, _hash_values(real_path), *(_hash_values(real_path, *each) for each in denials), *hidden]


def _hash_values(*values: object) -> bytes:
    return sha256(ascii(values).encode()).digest()[:VERSION_BYTES]


def _compute_fingerprint(root: bytes, private_paths: Collection[bytes]) -> bytes:
    batches, byte_counts = list(_list_batches(root, private_paths)), Counter[tuple[bool, int]]()
    for path, status in (file for batch in batches for file in batch):
        byte_counts[_classify_file(path, status)] += status.st_size
    remaining_bytes, large_classes = {True: 8 << 30, False: 2 << 30}, set()
    for size_class, byte_count in sorted(byte_counts.items()):
        remaining_bytes[size_class[0]] -= byte_count
        large_classes.update([size_class] if remaining_bytes[size_class[0]] < 0 else [])

    def hash_entry(path: bytes, status: os.stat_result) -> bytes:
        if stat.S_ISLNK(status.st_mode):
            return sha256(b"link\0" + os.readlink(root + path)).digest()
        hasher = sha256(b"file %d %d\0" % (status.st_size, bool(status.st_mode & stat.S_IXUSR)))
        for chunk in () if _classify_file(path, status) in large_classes else read_file(root + path):
            hasher.update(chunk)
        return hasher.digest()

    entries = (
        b"".join(path + b"\0" + hash_entry(path, status) for path, status in batch) for batch in batches if batch
    )
    return sha256(b"".join(sha256(each).digest() for each in entries)).digest()


def _classify_file(path: bytes, status: os.stat_result) -> tuple[bool, int]:
    return bool(status.st_mode & stat.S_IXUSR or _PROGRAM_NAME.search(path)), status.st_size.bit_length()


def _list_batches(root: bytes, private_paths: Collection[bytes]) -> Iterator[_Batch]:
    """Yield the regular files and links of each directory, breadth first."""
    if not os.path.isdir(root):
        yield [(b"", os.lstat(root))]
        return
    pending = deque([b""])
    while pending:
        report_progress()
        names, files = set(os.listdir(root + (directory := pending.popleft()))), []
        for name in () if b".forerun-cache" in names else sorted(names):
            path = directory + b"/" + name
            is_cache = (name.endswith(b".pyc") and name[:-1] in names) or path.endswith(b"cache/fontconfig")
            if is_cache or _IGNORED_NAME.fullmatch(name) or root + path in private_paths:
                continue
            if stat.S_ISDIR((status := os.lstat(root + path)).st_mode):
                pending.append(path)
            else:
                files.append((path, status))
        for batch in split_batches(files, _FILES_PER_BATCH):
            yield [file for file in batch if stat.S_IFMT(file[1].st_mode) in (stat.S_IFREG, stat.S_IFLNK)]
