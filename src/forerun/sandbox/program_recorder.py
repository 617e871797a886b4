"""Collects the programs, libraries and generated files that an unconfined command uses. Any other may be its data."""

import os
import stat
from contextlib import suppress
from typing import NamedTuple

from forerun.sandbox.earlier_mounts import EarlierMounts
from forerun.sandbox.path_recorder import (
    MAX_INTERPRETER_DEPTH,
    is_kernel_path,
    list_executed_files,
    normalize_path,
    read_identity,
    read_interpreter,
)
from forerun.tools.generated import is_generated_path

_PROGRAM_SIGNATURES = (b"\x7fELF", b"#!")
_CHANGED_IDENTITY = (0, 0)  # Replaces that of a path whose uses found different files. No file has it.


class ProgramTrace(NamedTuple):
    """Its paths are absolute. A program has the one that the command named, and its real path."""

    identities: dict[str, tuple[int, ...]]  # By path: read_identity at its first use.
    missing_paths: set[str]  # Generated ones, and those with the base name of a program, as on a search path.
    is_complete: bool = True  # False if a process has run unobserved.


class ProgramRecorder:
    def __init__(self) -> None:
        self._identities: dict[str, tuple[int, ...]] = {}
        self._missing_paths: set[str] = set()
        self._written_paths: set[str] = set()

    def build_trace(self) -> ProgramTrace:
        """A file that the command has written is no tool."""
        identities = {
            path: identity
            for path, identity in self._identities.items()
            if not (self._is_own_path(path) or self._is_own_path(os.path.realpath(path)))
        }
        names = set(map(os.path.basename, identities))
        missing_paths = self._missing_paths - identities.keys()
        paths = (path for path in missing_paths if os.path.basename(path) in names or is_generated_path(path))
        return ProgramTrace(identities, set(filter(_is_missing_or_program, paths)) - self._written_paths)

    def record_lookup(self, path: str, open_flags: int | None) -> None:
        """path is absolute. open_flags is None unless the call opens it."""
        path = normalize_path(path)
        if open_flags is not None and open_flags & os.O_ACCMODE != os.O_RDONLY:
            self._written_paths.update(() if os.path.isdir(path) else (path, os.path.realpath(path)))
        elif not read_identity(path):
            self._missing_paths.add(path)
        elif open_flags is not None and (
            path in self._identities or is_generated_path(path) or _has_program_signature(path)
        ):
            self._record_file(path)

    def record_program(self, path: str) -> None:
        self.record_lookup(path, None)
        for each in filter(os.path.isfile, list_executed_files(path)):
            self._record_file(normalize_path(each))

    def record_state(self, path: str, mounts: EarlierMounts, is_opened: bool, is_executed: bool) -> None:
        """Record the present state of path, whose lookup is deferred, unless it leaves mounts. Raises OSError."""
        for _ in range(MAX_INTERPRETER_DEPTH):
            try:
                with mounts.open_path(path := normalize_path(path)) as (real_path, link):
                    if not ((is_opened or is_executed) and os.path.isfile(link)):
                        return
                    if is_executed or path in self._identities or is_generated_path(path) or _starts_as_program(link):
                        for each in (path, real_path):
                            self._record_identity(each, read_identity(link))
                    if not (is_executed and os.access(link, os.X_OK) and (path := read_interpreter(link))[:1] == "/"):
                        return
            except FileNotFoundError:
                self._missing_paths.add(path)
                return

    def record_write(self, path: str, mounts: EarlierMounts, follows_link: bool) -> None:
        """Like record_state for a file that is written or named, whose links may be gone at the deferred lookup."""
        parent, name = os.path.split(normalize_path(path))
        with mounts.open_path(parent) as (real_parent, _):
            paths = [os.path.join(real_parent, name)]
        with suppress(FileNotFoundError), mounts.open_path(paths[0]) as (real_path, link):
            paths = [] if os.path.isdir(link) else paths + [real_path] * follows_link
        self._written_paths.update(paths)

    def record_new_name(self, path: str) -> None:
        """Call this before the command renames or links a file or a directory to path."""
        if path and not os.path.isdir(path):  # Otherwise the call fails, as the first one of `mv FILE DIRECTORY` does.
            parent, name = os.path.split(path := normalize_path(path))
            self._written_paths.update((path, os.path.join(os.path.realpath(parent), name)))

    def _is_own_path(self, path: str) -> bool:
        return path in self._written_paths or (bool(path) and self._is_own_path(path.rpartition("/")[0]))

    def _record_file(self, path: str) -> None:
        if not is_kernel_path(path):
            for each in (path, os.path.realpath(path)):
                self._record_identity(each, read_identity(each))

    def _record_identity(self, path: str, identity: tuple[int, ...]) -> None:
        if self._identities.setdefault(path, identity)[:-1] != identity[:-1]:
            self._identities[path] = _CHANGED_IDENTITY


def grants_privileges(path: str) -> bool:
    """Return whether executing path gives this user more access, which Linux denies to a tracee."""
    with suppress(OSError):
        status = os.stat(path)
        changes_user = status.st_mode & stat.S_ISUID and status.st_uid != os.geteuid()
        adds_group = status.st_mode & stat.S_ISGID and status.st_gid not in (os.getegid(), *os.getgroups())
        return stat.S_ISREG(status.st_mode) and bool(
            changes_user or adds_group or os.getxattr(path, "security.capability")
        )
    return False


def _is_missing_or_program(path: str) -> bool:
    """No traced call shows that the command itself has created a directory at path, and it may miss a link."""
    return not os.path.exists(path) or (not os.path.islink(path) and _has_program_signature(path))


def _has_program_signature(path: str) -> bool:
    if is_kernel_path(path) or not os.path.isfile(path) or is_kernel_path(os.path.realpath(path)):
        return False
    return _starts_as_program(path)


def _starts_as_program(path: str) -> bool:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.read(max(map(len, _PROGRAM_SIGNATURES))).startswith(_PROGRAM_SIGNATURES)
    return False
