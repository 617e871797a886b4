"""Keeps a job's pin of INSTALLATION consistent with its pins of single files of that installation.

The sink stores pins under hashes. Until INSTALLATION is pinned, it therefore also appends the names of the *installed*
tools to numbered *pages*, which are pins themselves. A proposal of INSTALLATION must pin the next page as ABSENT, so it
fails if its voters were not compared with every page. Afterwards, a proposal of an installed tool must repeat the
version of INSTALLATION. See journal/bugs/pins-incomplete-trace-mixes-versions.md.
"""

import zlib
from collections.abc import Iterable
from itertools import count, takewhile

from forerun.tools.names import (
    DIRECTORY,
    FILE,
    LIBRARY_NAME,
    LINK,
    MODULE_NAME,
    VERSION_BYTES,
    compute_pin_key,
    is_generated,
)
from forerun.tools.sets import count_packed_entries

_INSTALLED_KINDS = (FILE, LINK, DIRECTORY, MODULE_NAME, LIBRARY_NAME)
_LOST_NAMES = "list of the job's pinned files"  # No worker has this tool.


def is_installed(tool: str) -> bool:
    """Return whether INSTALLATION determines the version of tool, and its pin applies to the whole job."""
    return tool.startswith(_INSTALLED_KINDS) and "\0" not in tool and not is_generated(tool)


def name_page(index: int) -> str:
    return f"page {index} of pinned names"


def encode_page(tools: Iterable[str]) -> bytes:
    """Return the version of a page, in whole multiples of VERSION_BYTES."""
    data = zlib.compress("\n".join(sorted(tools)).encode())
    return data + bytes(-len(data) % VERSION_BYTES)


def decode_page(version: bytes) -> list[str]:
    return zlib.decompress(version).decode().splitlines()


def fit_pages(pins: dict[bytes, bytes], max_entry_count: int) -> dict[bytes, bytes]:
    """pins are by compute_pin_key. If they exceed max_entry_count, replace their pages by one that no host matches."""
    page_keys = list(takewhile(pins.get, (compute_pin_key(name_page(index), {}) for index in count())))
    if not page_keys or count_packed_entries(pins.values()) <= max_entry_count:
        return pins
    replacement = {page_keys[0]: encode_page([_LOST_NAMES]), compute_pin_key(_LOST_NAMES, {}): b"?" * VERSION_BYTES}
    return {key: pins[key] for key in pins.keys() - page_keys} | replacement
