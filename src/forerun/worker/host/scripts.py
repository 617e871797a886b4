"""Finds the words of a command, including those of the scripts that it names among its external files and mounts."""

import os
import stat
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from forerun.job.format.spec import ExternalFile
from forerun.lru import LruCache
from forerun.tools.words import list_words, may_be_script
from forerun.worker.mounts.layout import is_inside, normalize_mount
from forerun.worker.mounts.threads import DaemonThreadPool

_MAX_CACHED_WORD_COUNT = 200_000

ReadFile = Callable[[ExternalFile], Awaitable[bytes]]


class ScriptWords:
    """Reads each version of a script once."""

    def __init__(self, threads: DaemonThreadPool) -> None:
        self._threads = threads
        self._words = LruCache[Hashable, set[str]](_MAX_CACHED_WORD_COUNT, lambda words: len(words) + 1)

    async def expand_words(
        self, words: set[str], scripts: Iterable[ExternalFile], read_file: ReadFile, mounts: dict[str, bytes]
    ) -> set[str]:
        """A word names one of scripts by its base name, or a mounted file by its path. mounts has the fingerprints."""
        scripts_by_name = defaultdict(list)
        for file in scripts:
            scripts_by_name[file.name.rpartition("/")[2]].append(file)
        words, pending = words.copy(), list(words) if scripts_by_name or mounts else []
        roots, fingerprints = list(map(normalize_mount, mounts)), tuple(mounts.values())
        for word in pending:
            readers: dict[Hashable, Callable[[], Awaitable[bytes]]] = {
                file.digest: partial(read_file, file) for file in scripts_by_name.pop(word.rpartition("/")[2], ())
            }
            if word[0] == "/" and is_inside(path := os.path.normpath(word), *roots):
                readers[path, fingerprints] = partial(self._threads.start_call, partial(_read_mounted_script, path))
            for key, read_script in readers.items():
                if (script_words := self._words.get(key)) is None:
                    text = (await read_script()).decode(errors="replace")
                    script_words = set() if "\0" in text else list_words(text)
                    if isinstance(key, tuple):
                        script_words |= _list_adjacent_scripts(path, script_words)
                    self._words[key] = script_words
                pending += script_words - words
                words |= script_words
        return words


def _list_adjacent_scripts(path: str, words: set[str]) -> set[str]:
    """Return the paths that a word such as "$HERE/lib/steps.sh" may stand for in the script at path."""
    names = (word.partition("/")[2] or word for word in words if may_be_script(word, size=1, is_executable=False))
    return {f"{os.path.dirname(path)}/{name}" for name in names}


def _read_mounted_script(path: str) -> bytes:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        status = os.stat(path)
        if stat.S_ISREG(status.st_mode) and may_be_script(path, status.st_size, bool(status.st_mode & stat.S_IXUSR)):
            return Path(path).read_bytes()
    return b""
