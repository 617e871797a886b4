"""The messages between a worker and a supervisor.

The worker passes one end of a socket pair to the launcher, which forks a supervisor for it.

| The worker sends | The supervisor | and answers |
| A Launch | stages the files, enters the sandbox and loads the shell, | END, or a ProcessResult if it cannot |
| CONTINUE, once a slot is free | runs the script until its last process has ended, | A ProcessResult |
| CONTINUE, after "search-path" | continues the script, | A ProcessResult |
| CONTINUE, after a success | hashes the outputs, | A ProcessResult with the files |
| END, instead of any of these or after them | deletes the files and unmounts the sandbox, | END |

It then takes the next Launch, unless it has exited instead of answering. End of file from the worker, which its death
also causes, interrupts any step, kills the command's processes and ends the supervisor.
"""

import marshal
from typing import Any, Literal, NamedTuple

READY_MESSAGE = b"ready"
END, CONTINUE = (), (True,)
LENGTH_BYTES = 8

SANDBOX_USER_NAME = "forerun"
SANDBOX_USER_ID = 1000
SANDBOX_HOST_NAME = "forerun"
SHELL = "/bin/bash"
DEFAULT_SEARCH_PATH = "/usr/local/bin:/usr/bin:/bin"

_ACCOUNTS = {SANDBOX_USER_NAME: SANDBOX_USER_ID, "root": 0, "nobody": 65534}
GENERATED_CONFIGURATION = {
    "passwd": "".join(f"{name}:x:{number}:{number}::/tmp:{SHELL}\n" for name, number in _ACCOUNTS.items()),
    "group": "".join(f"{name}:x:{number}:\n" for name, number in _ACCOUNTS.items()),
    "hosts": f"127.0.0.1 localhost {SANDBOX_HOST_NAME}\n",
    "hostname": f"{SANDBOX_HOST_NAME}\n",
    "resolv.conf": "",
    "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
}

ROOT_NAME = "root"  # In an execution's directory, the subdirectory that holds everything that the command writes.
TEMPORARY_DIRECTORIES = ("tmp", "var/tmp")  # Below ROOT_NAME.

Mount = tuple[str, str]  # A read-only bind: (source on the host, destination in the sandbox).
SearchDirectory = tuple[str, str]  # The name of a variable such as PATH, and one of its absolute directories.
# A dangling link for the supervisor to create, the directory whose stubs lead to it, and whether a search lists that.
# The link is empty for a directory with only programs.
StubLink = tuple[str, str, bool]
# A file, link or directory to create: (relative path, st_mode, content, mtime_ns or None for the present). The content
# is a file's bytes, the path of a file that has them, or a link's target. Below the working directory, such a path
# ends in the content's digest.
Entry = tuple[str, int, bytes | str, int | None]
# The fields of an OutputFile. Content that is not inline is in the execution's directory, named by its digest.
CollectedFile = tuple[str, bytes, int, bool, bytes | None]

Outcome = Literal[
    "exited",  # The script has exited, and so has every other process unless the script failed.
    "cancelled",
    "timeout",
    "memory",
    "disk-full",  # The disk was full or nearly so while the command ran, whatever its exit status.
    "directory-full",  # Likewise for the filesystem of the directory in detail, such as /dev/shm.
    "shared-write",  # The command changed one of its shared_paths, whatever its exit status.
    "search-path",  # The script is paused, because a program is about to search the missing search_directories.
    "signalled",  # A process got the signal whose number is in detail from outside, whatever the exit status.
    "idle",  # The script succeeded, but left processes that made no progress.
    "invalid-outputs",
    "io-error",  # On the worker's disk.
    "no-sandbox",  # The host does not allow confinement or supervision.
    "not-started",
    "lost",  # The supervisor itself was killed.
]


class Launch(NamedTuple):
    arguments: list[str]
    environment: dict[str, str]
    working_directory: str
    timeout_s: float | None
    cpus: int
    memory_mb: int  # 0 means no limit.
    idle_timeout_s: float  # For the processes that outlive the script.
    mounts: list[Mount]  # In order, after system_mounts.
    directory: str  # On the host, and equal for all executions of a supervisor, which creates it.
    entries: list[Entry]  # Below ROOT_NAME, parents first.
    layers: list[str]  # Of an overlay, from the top, relative to the parent of directory. If empty, there is none.
    outputs: list[tuple[str, bool, bool]] = []  # noqa: RUF012  # The fields of each OutputRule.
    link_names: tuple[str, ...] = ()  # Of the task's `links`, which are collected like those that the command makes.
    inline_bytes: int = 0
    shared_paths: tuple[str, ...] = ()  # In the sandbox: the staged files that lie in layers.
    copied_root: str = ""  # On the host: an image that is no layer. It is copied wherever entries have nothing.
    inodes: tuple[tuple[str, int], ...] = ()  # As in Root.
    system_mounts: tuple[Mount, ...] = ()  # The first Root.system_bind_count binds.
    system_key: tuple[int, ...] = ()  # As in Root.
    directory_order: int = 0  # Listings are by name (1), the reverse (-1), or in the filesystem's order.
    devices: tuple[str, ...] = ()  # Of the host. They are added to /dev under their base names.
    digests: tuple[tuple[str, bytes], ...] = ()  # By path in the sandbox. The script starts only if these files match.
    has_host_system: bool = False  # Otherwise it has an image, and no search is expected to find a file of the host.
    stub_links: tuple[StubLink, ...] = ()
    temporary_directories: tuple[SearchDirectory, ...] = ()  # Those of the declared search paths that it may create.


class ProcessResult(NamedTuple):
    outcome: Outcome
    detail: str = ""  # The remaining processes, or the cause of the outcome.
    exit_status: int | None = None  # Of the script; 128 + n after signal n.
    stdout_tail: bytes = b""
    stderr_tail: bytes = b""
    duration_s: float = 0.0
    cpu_s: float = 0.0
    peak_memory_mb: float = 0.0
    files: tuple[CollectedFile, ...] = ()  # In path order.
    programs: tuple[str, ...] = ()  # The absolute paths that were executed, and their interpreters, in order.
    followed_links: tuple[str, ...] = ()  # Of Launch.stub_links, and those of their directories that were listed.
    search_directories: tuple[SearchDirectory, ...] = ()  # For "search-path".
    freed_bytes: int = 0  # After "disk-full": in deleted files that the command or its supervisor had open.
    refused_bytes: int = 0  # After "disk-full": the length of a failed fallocate.
    is_over_quota: bool = False  # After "disk-full": a write failed although the disk reported free space.
    written_paths: tuple[str, ...] = ()  # For "shared-write", a subset of Launch.shared_paths.
    deleted_paths: tuple[str, ...] = ()  # If any process has failed: the deleted or replaced Launch.shared_paths.

    @property
    def stdout_text(self) -> str:
        return self.stdout_tail.decode(errors="replace")

    @property
    def stderr_text(self) -> str:
        return self.stderr_tail.decode(errors="replace")


def encode_message(message: tuple[Any, ...]) -> bytes:
    """Return the length of what marshal.loads decodes to the fields of message, and then that."""
    data = marshal.dumps(tuple(message))
    return len(data).to_bytes(LENGTH_BYTES) + data
