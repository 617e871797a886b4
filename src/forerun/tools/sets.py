"""The tools that one execution saw."""

import struct
import zlib
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache

from msgspec import Struct, msgpack

from forerun.tools.names import ABSENT, PIN_KEY_BYTES, VERSION_BYTES
from forerun.trees.versions import TreeId

_PACKED_ABSENT = bytes(VERSION_BYTES)


class Program(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """A host program as the ledger shows it."""

    path: str
    sha256: str
    package: str | None = None
    version: str | None = None  # Of package.

    def describe_version(self) -> str:
        return f"{self.path}: SHA-256 {self.sha256}" + (f" ({self.package} {self.version})" if self.package else "")


class ToolSet(Struct, array_like=True, frozen=True):
    versions: dict[str, bytes] = {}  # Of the large mounted files that were opened. An earlier release has more tools.
    programs: dict[str, Program] = {}  # Those that were executed, by name.
    trees: dict[str, TreeId] = {}  # By name: the pinned trees that the execution saw. Empty in an earlier release.
    audit_trees: dict[str, TreeId] = {}  # Only in a reused result: those of its audit, in the job that executed it.


def encode_tool_set(tool_set: ToolSet) -> bytes:
    """Equal sets have equal encodings, which a scheduler then checks and logs only once."""
    return _compress_bytes(msgpack.encode(tool_set, order="deterministic")) if tool_set != ToolSet() else b""


@lru_cache(256)
def decode_tool_set(data: bytes) -> ToolSet:
    return msgpack.decode(zlib.decompress(data), type=ToolSet) if data else ToolSet()


def pack_pins(pins: dict[bytes, bytes]) -> bytes:
    """Encode PinSet.pins. pins are by compute_pin_key. A long version takes several entries with the same key."""
    return b"".join(
        key + (version[offset : offset + VERSION_BYTES] or _PACKED_ABSENT)
        for key, version in sorted(pins.items())
        for offset in range(0, len(version) or 1, VERSION_BYTES)
    )


def unpack_pins(packed_sets: Iterable[bytes | None]) -> dict[bytes, bytes]:
    """Undo pack_pins for each of packed_sets, and merge the results."""
    pins = {}
    for data in filter(None, packed_sets):
        versions = defaultdict[bytes, bytes](bytes)
        for key, part in struct.iter_unpack(f"{PIN_KEY_BYTES}s{VERSION_BYTES}s", data):
            versions[key] += part
        pins.update({key: ABSENT if version == _PACKED_ABSENT else version for key, version in versions.items()})
    return pins


_compress_bytes = lru_cache(64)(zlib.compress)
