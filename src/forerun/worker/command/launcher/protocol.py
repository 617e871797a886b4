"""The messages between a worker and a supervisor.

The worker passes one end of a socket pair to the launcher, which forks a supervisor for it. The worker sends one
Launch, and START_MESSAGE once a slot is free. The supervisor answers with one ProcessResult after every process of the
command has ended. End of file from the worker, which its death also causes, makes the supervisor kill them.
"""

import marshal
from enum import IntEnum
from typing import Literal, NamedTuple

READY_MESSAGE = b"ready"
INTERCEPTING_MESSAGE = b"intercepting"  # Replaces READY_MESSAGE if the supervisors intercept system calls.
START_MESSAGE = b"s"
# The worker sends one of these with the descriptors. After the second, the launcher compares its /etc with the host's.
FORK_MESSAGE, REFRESH_AND_FORK_MESSAGE = b"f", b"r"

SANDBOX_USER_NAME = "forerun"
SANDBOX_USER_ID = 1000
SANDBOX_HOST_NAME = "forerun"
SHELL = "/bin/bash"

_ACCOUNTS = {SANDBOX_USER_NAME: SANDBOX_USER_ID, "root": 0, "nobody": 65534}
GENERATED_CONFIGURATION = {
    "passwd": "".join(f"{name}:x:{number}:{number}::/tmp:{SHELL}\n" for name, number in _ACCOUNTS.items()),
    "group": "".join(f"{name}:x:{number}:\n" for name, number in _ACCOUNTS.items()),
    "hosts": f"127.0.0.1 localhost {SANDBOX_HOST_NAME}\n",
    "hostname": f"{SANDBOX_HOST_NAME}\n",
    "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
}

# (kind, source on the host, destination in the sandbox). The source of a "symlink" is its target, and that of a "text"
# is the content of a new file. A "mask" has none.
Mount = tuple[Literal["read-only", "writable", "mask", "symlink", "text"], str, str]

FileIdentity = tuple[int, int]  # Device and inode.
UNKNOWN_FILE = (0, 0)

Outcome = Literal[
    "exited",  # The script has exited, and so has every other process unless the script failed.
    "cancelled",
    "timeout",
    "memory",
    "idle",  # The script succeeded, but left processes that made no progress.
    "blocked",  # The command was about to change a mounted input.
    "interrupted",  # A signal may have made an intercepted call fail.
    "no-sandbox",  # The host does not allow confinement.
    "not-started",
    "lost",  # The supervisor itself was killed.
]


class InterceptionLevel(IntEnum):
    """The most that is mounted in the working directory."""

    NONE = 0
    FILES = 1
    DIRECTORIES = 2


class Launch(NamedTuple):
    arguments: list[str]
    environment: dict[str, str]
    working_directory: str
    timeout_s: float | None
    cpus: int
    memory_mb: int  # 0 means no limit.
    idle_timeout_s: float  # For the processes that outlive the script.
    mounts: list[Mount]  # In order. Empty for an unconfined command.
    interception_level: int  # The value of a InterceptionLevel.


class ProcessResult(NamedTuple):
    outcome: Outcome
    detail: str = ""  # The remaining processes, or why the command was not started.
    exit_status: int | None = None  # Of the script; 128 + n after signal n.
    stdout_tail: bytes = b""
    stderr_tail: bytes = b""
    blocked_file: FileIdentity = UNKNOWN_FILE
    duration_s: float = 0.0
    cpu_s: float = 0.0
    peak_memory_mb: float = 0.0

    @property
    def stdout_text(self) -> str:
        return self.stdout_tail.decode(errors="replace")

    @property
    def stderr_text(self) -> str:
        return self.stderr_tail.decode(errors="replace")


def encode_message(message: Launch | ProcessResult) -> bytes:
    """Return what marshal.load decodes to the fields of message."""
    return marshal.dumps(tuple(message))
