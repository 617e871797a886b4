"""A *tool* is a mount, a large mounted file, or something that a command uses of its host. Its *version* is a digest.

A mount's name is its path, and its version is its fingerprint. The other names start with their kind.
"""

import os
from collections.abc import Iterable, Mapping
from hashlib import sha256
from urllib.parse import quote, unquote, unquote_to_bytes

from forerun.tools.generated import is_generated_path
from forerun.trees.versions import SYSTEM

ABSENT = b""  # The version of a tool that is missing or unreadable.
VERSION_BYTES = 8  # Except for mounts.
PIN_KEY_BYTES = 8

LARGE_FILE = "mounted file "
EARLIER_FILE = "file "  # Before the quoted path of a host's file, which release 2a12099 pinned.

# Each of these precedes a quoted path, or name, on the host.
FILE = "file "  # What the path leads to. It may be a directory, or nothing.
LINK = "dangling link "  # Its target. Only for calls that do not follow it; to the others, the FILE is absent.
DIRECTORY = "listing of "  # The names in a directory.
SEARCH_DIRECTORY = "modules in "  # The names that Python can import from a directory. See modules.py.
MODULE_NAME = "module "  # The entries with the base name and any suffix, and such modules where .pth files lead.
LIBRARY_NAME = "location of "  # The path that ld.so.cache gives for a library's name.
PROGRAM_DIRECTORY = "content of "  # The files in a directory on the PATH of an unconfined command.
PROGRAM_FILE = "program file "  # Like FILE, anywhere on the host: such a command's program or library.
# These two are in a mount whose fingerprint lacks their content. Like it, they do not cover the real path.
UNLISTED_FILE = "unlisted file "
UNREADABLE_PROGRAM = "size or modification time of the unreadable program "
HOST_KINDS = (
    *(FILE, LINK, DIRECTORY, SEARCH_DIRECTORY, MODULE_NAME, LIBRARY_NAME),
    *(PROGRAM_DIRECTORY, PROGRAM_FILE, UNLISTED_FILE, UNREADABLE_PROGRAM),
)

INSTALLATION = "installation in /usr and /etc"  # The host's fingerprint, for an execution without a complete trace.
# Those two ways to pin a host cannot be compared, so a job uses either the workers that trace or the others.
TRACING = "permission to trace commands"
TRACING_VERSION = b"ptrace".ljust(VERSION_BYTES)

# Workers answer these like the names of tools, but they decide only reuse.
HOST_PROGRAMS = "host programs"
STAMP = "stamp of "  # Before a mount: the digest of its modes and times.
CHANGE = "change of "  # Before one of those two, a NUL and earlier answers in hexadecimal: a path that has changed.

# Before a mount, and asked only together with it: the paths to which symbolic links rewrite its path. It has no pin.
ALIASES = "aliases of "


def encode_aliases(paths: Iterable[str]) -> bytes:
    return b"\0".join(map(os.fsencode, sorted(paths)))


def decode_aliases(version: bytes) -> list[str]:
    """Bytes that are not UTF-8 are replaced, because a tool's name cannot hold them."""
    return version.decode(errors="replace").split("\0") if version else []


def is_mount(tool: str) -> bool:
    return tool.startswith("/")


def name_host_tool(kind: str, path: str) -> str:
    return kind + quote(os.fsencode(path), safe="/+@")


def split_host_tool(tool: str) -> tuple[str, str]:
    """Undo name_host_tool. What follows a NUL does not concern the host."""
    kind, space, path = tool.partition("\0")[0].rpartition(" ")
    return kind + space, os.fsdecode(unquote_to_bytes(path))


def is_generated(tool: str) -> bool:
    return " /var/" in tool and tool.startswith(HOST_KINDS) and is_generated_path(split_host_tool(tool)[1])


def name_pin(tool: str, worker: str) -> str:
    """Return the name of the pin with which worker's version of tool is compared."""
    return f"{tool}\0{quote(f' on {worker}')}" if is_generated(tool) else tool


def name_large_file(mount: str, suffix: bytes) -> str:
    """suffix is empty or starts with a slash."""
    return f"{LARGE_FILE}{mount}\0{quote(suffix)}"


def split_large_file(tool: str) -> tuple[str, bytes]:
    mount, _, suffix = tool.removeprefix(LARGE_FILE).partition("\0")
    return mount, unquote_to_bytes(suffix)


def name_proxy(mount: str, suffix: bytes, target: str) -> str:
    """A *proxy* has the version and the pin of target: another mount or its large file, which lies at suffix in mount.

    A task requires it under the name of mount, or under its own if mount is empty and suffix a path of the host.
    That of a mount sorts before those of its large files.
    """
    return f"{name_large_file(mount, suffix)}\0{target}"


def resolve_proxy(tool: str) -> str:
    """Return the target of a proxy, and any other tool as it is."""
    return tool.split("\0", 2)[2] if tool.startswith(LARGE_FILE) and tool.count("\0") > 1 else tool


def get_requirement(tool: str) -> str:
    """Return the name under which a task requires tool. Which large files it will open is unknown."""
    return (tool.startswith(LARGE_FILE) and split_large_file(tool)[0]) or tool


def describe_tool(tool: str) -> str:
    name, _, suffix = tool.partition("\0")
    return f"mount {tool}" if is_mount(tool) else name + unquote(suffix.partition("\0")[0])


def describe_tree(name: str) -> str:
    return "the system's files" if name == SYSTEM else f"the mount {name}"


def compute_pin_key(tool: str, mount_fingerprints: Mapping[str, bytes] = {}) -> bytes:
    """Return the key under which the sink holds the pin of tool, which is no mount."""
    if not (tool := resolve_proxy(tool)).startswith(LARGE_FILE):
        return sha256(tool.encode()).digest()[:PIN_KEY_BYTES]
    mount, suffix = split_large_file(tool)
    return sha256(mount_fingerprints.get(mount, b"") + mount.encode() + b"\0" + suffix).digest()[:PIN_KEY_BYTES]
