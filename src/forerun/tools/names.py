"""A *tool* is a mount, a large mounted file, a host program or one of its libraries. Its *version* is a digest.

A mount's name is its path, and its version is its fingerprint. The other names start with their kind.
"""

from hashlib import sha256
from urllib.parse import quote, unquote, unquote_to_bytes

ABSENT = b""  # The version of a tool that is missing or unreadable.
VERSION_BYTES = 8  # Except for mounts.
PIN_KEY_BYTES = 8

PROGRAM = "program "
LIBRARY = "library "  # Also the interpreter of a script.
LARGE_FILE = "mounted file "
FILE = "file "  # A path of the host that an execution accessed or looked up.
MODULE_NAME = "module "  # Before a directory and a name: its entries with that name and any suffix.
LIBRARY_NAME = "location of "  # Before a library's base name: its paths in ld.so.cache.
TRACED_KINDS = (FILE, MODULE_NAME, LIBRARY_NAME)
INSTALLATION = "content of /usr and /etc"  # Replaces those for an execution without a complete trace.

# Workers answer these like the names of tools, but they decide only reuse.
HOST_PROGRAMS = "host programs"
STAMP = "stamp of "  # Before a mount: the digest of its modes and times.
CHANGE = "change of "  # Before one of those two, a NUL and earlier answers in hexadecimal: a path that has changed.


def is_mount(tool: str) -> bool:
    return tool.startswith("/")


def name_large_file(mount: str, suffix: bytes) -> str:
    """suffix is empty or starts with a slash."""
    return f"{LARGE_FILE}{mount}\0{quote(suffix)}"


def split_large_file(tool: str) -> tuple[str, bytes]:
    mount, _, suffix = tool.removeprefix(LARGE_FILE).partition("\0")
    return mount, unquote_to_bytes(suffix)


def get_requirement(tool: str) -> str:
    """Return the name under which a task requires tool. Which large files it will open is unknown."""
    return split_large_file(tool)[0] if tool.startswith(LARGE_FILE) else tool


def describe_tool(tool: str) -> str:
    name, _, suffix = tool.partition("\0")
    return f"mount {tool}" if is_mount(tool) else name + unquote(suffix)


def compute_pin_key(tool: str, mount_fingerprints: dict[str, bytes]) -> bytes:
    """Return the key under which the sink holds the pin of tool, which is no mount."""
    if not tool.startswith(LARGE_FILE):
        return sha256(tool.encode()).digest()[:PIN_KEY_BYTES]
    mount, suffix = split_large_file(tool)
    return sha256(mount_fingerprints.get(mount, b"") + mount.encode() + b"\0" + suffix).digest()[:PIN_KEY_BYTES]
