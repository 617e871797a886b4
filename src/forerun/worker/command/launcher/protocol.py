"""The messages between a worker and a supervisor.

The worker passes one end of a socket pair to the launcher, which forks a supervisor for it. The worker sends one
Launch. The supervisor answers with one ProcessResult after every process of the command has ended. End of file from the
worker, which its death also causes, makes the supervisor kill them.
"""

import marshal
from typing import Literal, NamedTuple

READY_MESSAGE = b"ready"

SANDBOX_USER_NAME = "forerun"
SANDBOX_USER_ID = 1000
SANDBOX_HOST_NAME = "forerun"
SHELL = "/bin/bash"

# (kind, source on the host, destination in the sandbox). The source of a "symlink" is its target; a "mask" has none.
Mount = tuple[Literal["read-only", "writable", "mask", "symlink"], str, str]

Outcome = Literal[
    "exited",  # The script has exited, and so has every other process unless the script failed.
    "cancelled",
    "timeout",
    "memory",
    "idle",  # The script succeeded, but left processes that made no progress.
    "aborted",  # The command printed one of abort_messages.
    "no-sandbox",  # The host does not allow confinement.
    "not-started",
    "lost",  # The supervisor itself was killed.
]


class Launch(NamedTuple):
    arguments: list[str]
    environment: dict[str, str]
    working_directory: str
    timeout_s: float | None
    memory_mb: int  # 0 means no limit.
    idle_timeout_s: float  # For the processes that outlive the script.
    mounts: list[Mount]  # In order. Empty for an unconfined command.
    has_removable_mounts: bool  # The command may rename and delete the mount points in its writable directories.
    abort_messages: list[str]  # The command is killed when one of them appears on stdout or stderr.


class ProcessResult(NamedTuple):
    outcome: Outcome
    detail: str = ""  # The remaining processes, the abort message, or why the command was not started.
    exit_status: int | None = None  # Of the script; 128 + n after signal n.
    stdout_tail: str = ""
    stderr_tail: str = ""
    read_only_errors: tuple[str, ...] = ()  # The first distinct lines of stdout and stderr that report EROFS.


def encode_message(message: Launch | ProcessResult) -> bytes:
    """Return what marshal.load decodes to the fields of message."""
    return marshal.dumps(tuple(message))
