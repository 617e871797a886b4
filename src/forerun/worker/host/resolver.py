"""Finds the programs that a command names, directly or through the scripts that it names.

Once a word is known, that takes one stat call for each of its files. Mounted files get none, because it could hang and
fingerprints cover them.
"""

import os
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from forerun.job.format.spec import ExternalFile, JobSettings
from forerun.lru import LruCache
from forerun.tools.names import ABSENT, PROGRAM
from forerun.tools.sets import Program
from forerun.tools.words import (
    Script,
    list_candidates,
    list_path_directories,
    list_words,
    may_be_script,
    parse_command,
    parse_script,
)
from forerun.worker.host.programs import Identities, are_current, describe_program, is_executable, read_identities
from forerun.worker.mounts.calls import BlockingCalls
from forerun.worker.mounts.layout import build_view, is_inside, normalize_mount

ReadFile = Callable[[ExternalFile], Awaitable[bytes]]

_MAX_CACHED_WORD_COUNT = 400_000
_MAX_KEY_SIZE = 1000  # Bounds the memory of the cached resolutions.
_ENTRY_WORD_COUNT = 40  # An entry without words takes as much memory as these.


class _Context(NamedTuple):
    """What decides the program of a word, besides the host's own files."""

    directories: tuple[str, ...] | None  # Of PATH. None for an image.
    library_path: str
    is_confined: bool
    mounts: tuple[str, ...]
    mount_roots: tuple[str, ...]  # Their paths, as declared and as resolved.
    fingerprints: tuple[bytes, ...]


class _Entry(Struct):
    """What a word or a directory stands for. Valid while its identities are."""

    identities: Identities
    script: Script = Script()  # A directory's words are its names.
    versions: dict[str, bytes] = {}
    program: Program | None = None


class Resolution(NamedTuple):
    versions: dict[str, bytes]  # Both are as in ToolSet.
    programs: dict[str, Program]
    identities: Identities  # They hold while these do.
    names_rsync: bool = False


class ProgramResolver:
    def __init__(self, calls: BlockingCalls) -> None:
        self._calls = calls
        self._entries = LruCache[Hashable, _Entry](
            _MAX_CACHED_WORD_COUNT, lambda entry: len(entry.script.words) + _ENTRY_WORD_COUNT
        )
        self._resolutions = LruCache[Hashable, Resolution](256)

    def clear_cache(self) -> None:
        self._entries.clear()
        self._resolutions.clear()

    async def resolve_script(
        self, text: str, settings: JobSettings, mounts: dict[str, bytes], files: list[ExternalFile], read_file: ReadFile
    ) -> Resolution:
        """A word names one of files by its base name. mounts has the fingerprints by real path. Raises OSError."""
        if not text:
            return Resolution({}, {}, {})
        roots = tuple(filter(None, [*map(normalize_mount, settings.mounts), *mounts]))
        library_path = settings.environment.get("LD_LIBRARY_PATH", "").partition("\0")[0]
        directories = None if settings.image else list_path_directories(settings.environment)
        context = _Context(
            directories, library_path, settings.confined, tuple(settings.mounts), roots, tuple(mounts.values())
        )
        command, identities = parse_command(text, settings.environment), Identities()
        names = (await self._get_entry(identities, _list_directories, context, directories or ())).script.words
        # The tasks of a step differ only in words that name nothing.
        file_keys = frozenset((file.name.rpartition("/")[2], file.digest) for file in files)
        words = command.words & names | {word for word in command.words if word[0] == "/"}
        if file_names := {name for name, _ in file_keys}:
            words |= {word for word in command.words if word.rpartition("/")[2] in file_names}
        key = context, names, file_keys, replace(command, words=words, subcommands=command.subcommands & words)
        resolution = self._resolutions.get(key)
        if resolution is None or not _are_still_current(resolution.identities, identities):
            resolution, is_shared = await self._follow_words(command, context, names, identities, files, read_file)
            if is_shared and len(words) + len(file_keys) < _MAX_KEY_SIZE:
                self._resolutions[key] = resolution
        return resolution

    async def _follow_words(
        self,
        command: Script,
        context: _Context,
        names: frozenset[str],
        identities: Identities,
        files: list[ExternalFile],
        read_file: ReadFile,
    ) -> tuple[Resolution, bool]:
        """names are those on PATH. Also return whether only the words among them, and paths, have had an effect."""
        files_by_name = defaultdict(list)
        for file in files:
            files_by_name[file.name.rpartition("/")[2]].append(file)
        versions, programs, uses_host = dict[str, bytes](), dict[str, Program](), context.directories is not None
        pending, scripts, directories = [(command, True)], {command}, set[str]()
        for script, is_listed in pending:
            is_listed &= not script.changes_path  # Its children inherit the change.
            directories |= script.path_directories if uses_host else set()
            paths, children = {word for word in script.words if word[0] == "/"}, []
            for directory in directories:
                entries = (await self._get_entry(identities, _list_directories, context, (directory,))).script.words
                words = {word for other in scripts for word in other.words & entries | other.commands}
                paths.update(f"{directory}/{word}" for word in words if "/" not in word)
            for word in sorted(script.words & names | script.commands | paths) if uses_host else ():
                is_added = word[0] == "/" and word not in script.words
                if is_added or "/" not in word or list_candidates(word, ()) or is_inside(word, *context.mount_roots):
                    is_command = is_added or word in script.commands
                    entry = await self._get_entry(identities, _inspect_word, context, word, is_command)
                    versions.update(entry.versions)
                    is_certain = not is_added and (is_listed or word[0] == "/") and word not in script.subcommands
                    if entry.program and is_certain:
                        programs[word] = entry.program
                    children.append(entry.script)
            for file in (each for word in script.words for each in files_by_name.get(word.rpartition("/")[2], ())):
                if (cached := self._entries.get(key := (file.digest, file.name))) is None:
                    text = (await read_file(file)).decode(errors="replace")
                    cached = self._entries[key] = _Entry({}, parse_script(text, file.name))
                children.append(cached.script)
            children = [child for child in children if child.words]  # Nothing is known of a file that was not read.
            pending += {(child, is_listed) for child in children}.difference(pending)
            scripts.update(children)
        harmless_names = {each.name for each in scripts} - {each.name for each in scripts if each.changes_path}
        if not all(each.sourced_names <= harmless_names for each in scripts):
            programs = {word: each for word, each in programs.items() if word[0] == "/"}
        return Resolution(versions, programs, identities, any(each.names_rsync for each in scripts)), not directories

    async def _get_entry(
        self, identities: Identities, read_entry: Callable[..., _Entry], *arguments: Hashable
    ) -> _Entry:
        """identities are those that this resolution has checked, and get the entry's."""
        entry = self._entries.get(key := (read_entry, *arguments))
        if entry is None or not _are_still_current(entry.identities, identities):
            entry = self._entries[key] = await self._calls.run_call(read_entry, *arguments)
        for path, identity in entry.identities.items() - identities.items():
            identities[path] = None if path in identities else identity
        return entry


def _are_still_current(identities: Identities, checked: Identities) -> bool:
    return None not in identities.values() and are_current(dict(identities.items() - checked.items()))


def _list_directories(context: _Context, directories: tuple[str, ...]) -> _Entry:
    identities, names = _remove_mounted(context, read_identities(directories)), []
    for path in directories:
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            names += os.listdir(path)
    return _Entry(identities, Script(frozenset(names)))


def _inspect_word(context: _Context, word: str, is_command: bool) -> _Entry:
    """Raises ExecutionError if the command would run something else than its host."""
    is_path = word[0] == "/"
    if is_path and not is_command and is_inside(word, *context.mount_roots):  # Its fingerprint is enough for data.
        return _Entry({}, _read_script(word, is_wrapper=False))
    candidates = [word] if is_path else list_candidates(word, context.directories or ())
    identities = read_identities(map(os.path.dirname, candidates))  # They show the other candidates' creation.
    identities |= read_identities(filter(os.path.lexists, candidates))
    paths = list(filter(os.path.isfile if is_path else is_executable, candidates))
    view = build_view(context.mounts, None) if context.is_confined else None
    if view and not (is_command or is_path or any(view.find_host_path(view.resolve_path(each)) for each in paths)):
        paths = []  # Probably an argument. Otherwise the command fails, because no other program has that name.
    if not paths:
        is_version = not os.path.isdir(word) if is_path else is_command
        versions = {PROGRAM + path: ABSENT for path in candidates if is_version and not os.path.isfile(path)}
        return _Entry(_remove_mounted(context, identities), versions=versions)
    files = describe_program(path := paths[0], context.library_path)
    for kind, _, each in (tool.partition(" ") for tool in sorted(files.versions, reverse=True)):
        # The loader names a mounted program's libraries by the real path of the mount, which may have another name.
        if view and (each == path or not is_inside(each, *context.mount_roots)):
            view.check_path(each, f"the {kind}")
    script = _read_script(path, not is_path or (is_executable(path) and not is_inside(path, *context.mount_roots)))
    if env_command := {files.env_command} - {""}:
        script = replace(script, words=script.words | env_command, commands=script.commands | env_command)
    versions = {PROGRAM + each: ABSENT for each in candidates[: candidates.index(path)] if not os.path.isfile(each)}
    identities = _remove_mounted(context, files.identities | identities)
    return _Entry(identities, script, versions | files.versions, files.program)


def _read_script(path: str, is_wrapper: bool) -> Script:
    """A word such as "$HERE/lib/tool.jar" in it stands for a file beside it too."""
    text = ""
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        if os.path.isfile(path) and may_be_script(path, os.path.getsize(path), is_executable(path)):
            text = Path(path).read_text(errors="replace")
    if "\0" in text:
        return Script()
    script = parse_script(text, path, is_wrapper)
    directory = os.fsencode(os.path.dirname(os.path.realpath(path))).decode(errors="replace")
    adjacent = {f"{directory}/{word.partition('/')[2] or word}" for word in list_words(text) if "." in word}
    return replace(script, words=script.words.union(map(os.path.normpath, filter(os.path.isfile, adjacent))))


def _remove_mounted(context: _Context, identities: Identities) -> Identities:
    paths = (path for path in identities if is_inside(path, *context.mount_roots))
    mounted_paths = {path for path in paths if is_inside(os.path.realpath(path), *context.mount_roots)}
    return {path: identity for path, identity in identities.items() if path not in mounted_paths}
