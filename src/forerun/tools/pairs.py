"""Pins a tree that every host has generated for itself. See journal/bugs/pins-generated-files-mix-versions.md.

No two failure domains may have equal bytes in such a tree. Its pin is then a *pair*: two domains, each with its own
version. Every attempt runs in both, so its audit shows that the two versions give the same result.
"""

from hashlib import sha256

from forerun.tools.names import TREE, VERSION_BYTES


def encode_pair(versions: dict[str, bytes]) -> bytes:
    """versions has two failure domains. Equal versions need no pair."""
    if len(set(versions.values())) == 1:
        return next(iter(versions.values()))
    return b"".join(_encode_member(*each) for each in sorted(versions.items()))


def is_in_pair(tool: str, version: bytes, domain: str, pin: bytes) -> bool:
    return tool.startswith(TREE) and _encode_member(domain, version) in pin


def _encode_member(domain: str, version: bytes) -> bytes:
    return sha256(version + domain.encode()).digest()[:VERSION_BYTES]
