"""Tells whether any entry of the system tree has changed, several times faster than a walk in Python. Blocks.

Every job starts with that question, so `find` lists the parts concurrently and without this process's GIL.
"""

import os
import re
import subprocess
from collections.abc import Collection, Sequence
from hashlib import sha256

from forerun.worker.trees.calls import map_in_threads, report_progress

_MAX_PROCESS_COUNT = 16
_READ_BYTES = 1 << 16
_NEWER = b"!"
_PATTERN_SYNTAX = re.compile(rb"[][*?\\]")
_SNAPSHOT_TESTS = (b"-name", b".zfs", b"-o", b"-name", b".snapshot", b"-o", b"-name", b".snapshots")


def hash_change_times(sources: Sequence[bytes], excluded_paths: Collection[bytes], max_ctime: float) -> bytes:
    """Return a digest of the inode and ctime of every entry at or below sources.

    It is b"" if `find` cannot list them, or if one has a later ctime than max_ctime.
    """
    actions = b"-newerct", b"@%f" % max_ctime, b"-printf", _NEWER, b"-quit", b"-o", b"-printf", b"%D %i %C@\n"

    def hash_source(source: bytes) -> bytes:
        report_progress()
        inner_paths = (path for path in (*sources, *excluded_paths) if path.startswith(source + b"/"))
        tests = [word for path in inner_paths for word in (b"-o", b"-path", _PATTERN_SYNTAX.sub(rb"\\\g<0>", path))]
        command = [b"find", source, b"(", *_SNAPSHOT_TESTS, *tests, b")", b"-prune", b"-o", *actions]
        hasher, tail, null = sha256(), b"", subprocess.DEVNULL
        with subprocess.Popen(
            command, env={"PATH": os.defpath}, stdin=null, stdout=subprocess.PIPE, stderr=null
        ) as find:
            while find.stdout and (chunk := find.stdout.read(_READ_BYTES)):
                hasher.update(chunk)
                tail = chunk[-1:]
                report_progress()
        return hasher.digest() if tail == b"\n" and find.returncode in (0, 1) else b""  # 1 follows an unreadable entry.

    digests = map_in_threads(hash_source, sources, min(len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT))
    return sha256(b"".join(digests)).digest() if all(digests) else b""
