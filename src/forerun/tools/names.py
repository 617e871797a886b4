"""The names of what a job pins besides its trees: the large mounted files, whose *versions* are short digests."""

from collections.abc import Mapping
from hashlib import sha256
from urllib.parse import quote, unquote, unquote_to_bytes

from forerun.trees.versions import SYSTEM

ABSENT = b""  # The version of a file that is missing or unreadable.
VERSION_BYTES = 8
SOURCE_SET_NAME = "sources"  # Of the pin set that outlasts `retry --accept-changed-mounts`.
PIN_KEY_BYTES = 8

LARGE_FILE = "mounted file "
EARLIER_FILE = "file "  # Before the quoted path of a host's file, which release 2a12099 pinned.


def name_large_file(mount: str, suffix: bytes) -> str:
    """suffix is empty or starts with a slash."""
    return f"{LARGE_FILE}{mount}\0{quote(suffix)}"


def split_large_file(tool: str) -> tuple[str, bytes]:
    mount, _, suffix = tool.removeprefix(LARGE_FILE).partition("\0")
    return mount, unquote_to_bytes(suffix)


def name_proxy(mount: str, suffix: bytes, target: str) -> str:
    """A *proxy* has the version and the pin of target: another mount's large file, which lies at suffix in mount."""
    return f"{name_large_file(mount, suffix)}\0{target}"


def resolve_proxy(tool: str) -> str:
    """Return the target of a proxy, and any other tool as it is."""
    return tool.split("\0", 2)[2] if tool.startswith(LARGE_FILE) and tool.count("\0") > 1 else tool


def get_requirement(tool: str) -> str:
    """Return the mount through which a task opens a large file, and any other tool as it is."""
    return (tool.startswith(LARGE_FILE) and split_large_file(tool)[0]) or tool


def describe_tool(tool: str) -> str:
    name, _, suffix = tool.partition("\0")
    return f"mount {tool}" if tool.startswith("/") else name + unquote(suffix.partition("\0")[0])


def describe_tree(name: str) -> str:
    return "the system tree" if name == SYSTEM else f"mount {name!r}"


def compute_pin_key(tool: str, mount_fingerprints: Mapping[str, bytes] = {}) -> bytes:
    """Return the key under which the sink holds the pin of tool. Only an earlier release's job has fingerprints."""
    if not (tool := resolve_proxy(tool)).startswith(LARGE_FILE):
        return sha256(tool.encode()).digest()[:PIN_KEY_BYTES]
    mount, suffix = split_large_file(tool)
    return sha256(mount_fingerprints.get(mount, b"") + mount.encode() + b"\0" + suffix).digest()[:PIN_KEY_BYTES]
