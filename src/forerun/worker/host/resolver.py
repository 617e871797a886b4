"""Finds the programs that a script names. Once they are known, that takes one stat call for each of their files."""

import asyncio
import os
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from forerun.job.format.spec import JobSettings
from forerun.lru import LruCache
from forerun.tools.sets import Program, ToolSet
from forerun.tools.words import SearchPath, get_search_path
from forerun.worker.command.files import is_recently_changed
from forerun.worker.host.programs import Identity, add_packages, describe_program, read_identity
from forerun.worker.mounts.layout import is_inside
from forerun.worker.mounts.threads import DaemonThreadPool


class _Context(NamedTuple):
    """What decides the programs of a word, besides the host's own files."""

    search_path: SearchPath
    library_path: str
    is_confined: bool
    mounts: tuple[tuple[str, bytes], ...]  # The real path and the fingerprint of each.

    def is_mounted(self, real_path: str) -> bool:
        return is_inside(real_path, *(root for root, _ in self.mounts if root))


class _Entry(NamedTuple):
    """Valid while its identities are. Those omit mounted files, which fingerprints cover and a stat could hang on."""

    identities: dict[str, Identity | None]  # None if the file has changed too recently to be recognized.
    names: frozenset[str] = frozenset()
    tools: ToolSet = ToolSet()

    def is_current(self) -> bool:
        return list(map(read_identity, self.identities)) == list(self.identities.values())


class Resolution(NamedTuple):
    versions: dict[str, bytes]
    programs: asyncio.Future[dict[str, Program]]  # Shared between executions. Both are as in ToolSet.


class ProgramResolver:
    def __init__(self, threads: DaemonThreadPool) -> None:
        self._threads = threads
        self._listings = LruCache[_Context, _Entry](16)
        self._resolutions = LruCache[tuple[_Context, frozenset[str]], tuple[_Entry, Resolution]](1024)

    async def resolve_words(self, words: set[str], settings: JobSettings, mounts: dict[str, bytes]) -> Resolution:
        """mounts has the current fingerprint of each of the task's mounts, by its real path. Raises OSError."""
        search_path = get_search_path(settings.environment, settings.mounts, settings.confined)
        library_path = settings.environment.get("LD_LIBRARY_PATH", "").partition("\0")[0]
        context = _Context(search_path, library_path, settings.confined, tuple(mounts.items()))
        if (listing := self._listings.get(context)) is None or not listing.is_current():
            listing = self._listings[context] = await self._threads.start_call(partial(_list_directories, context))
        paths = [word for word in words if word[0] == "/" and search_path.list_candidates(word)]
        key = context, listing.names.intersection(words).union(paths)
        cached = self._resolutions.get(key)
        if cached is None or cached[0].names is not listing.names or not cached[0].is_current():
            entry = await self._threads.start_call(partial(_resolve_words, *key, listing.names))
            programs = self._threads.start_call(partial(add_packages, entry.tools.programs))
            cached = self._resolutions[key] = entry, Resolution(entry.tools.versions, programs)
        return cached[1]

    def clear_cache(self) -> None:
        self._resolutions.clear()


def _list_directories(context: _Context) -> _Entry:
    identities: dict[str, Identity | None] = {}
    names = []
    for path in context.search_path.directories:
        if not context.is_mounted(os.path.realpath(path)):
            identity = read_identity(path)
            identities[path] = None if identity and is_recently_changed(identity[-1]) else identity
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            names += os.listdir(path)
    return _Entry(identities, frozenset(names))


def _resolve_words(context: _Context, words: Iterable[str], names: frozenset[str]) -> _Entry:
    """names are those in the directories of PATH."""
    entry, pending_words = _Entry({}, names, ToolSet()), sorted(words)
    for word in pending_words:
        versions = {}
        for path in context.search_path.list_candidates(word):
            files = describe_program(path, context.library_path)
            versions.update(files.versions)
            for each, identity in files.identities.items():
                if not context.is_mounted(files.real_paths[each]) or not context.is_mounted(_resolve_parent(each)):
                    entry.identities.setdefault(each, identity if files.is_cacheable else None)
            real_path = files.real_paths[path]
            is_visible = context.search_path.is_visible(real_path) or context.is_mounted(real_path)
            if files.program:
                entry.tools.versions.update(versions)
            if files.program and (is_visible or not context.is_confined):  # Or else the link dangles in the sandbox.
                entry.tools.programs[word] = files.program
                new_words = sorted(set(files.command_words).difference(pending_words))
                pending_words += [each for each in new_words if each in names or each[0] == "/"]
                break
    return entry


def _resolve_parent(path: str) -> str:
    return os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path))
