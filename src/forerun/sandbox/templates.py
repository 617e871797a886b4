"""Trees of mounts that a supervisor builds once, and that each of its executions binds with one call."""

import itertools
import os
from collections.abc import Callable, Hashable

from forerun.sandbox import linux

_MAX_TEMPLATE_COUNT = 8


class Templates:
    """They lie below directory, in the supervisor's own mount namespace. No command can write to one."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._paths: dict[Hashable, str] = {}  # The least recently used one first.
        self._numbers = itertools.count()

    def get_path(self, key: Hashable, build: Callable[[str], None]) -> str:
        """Return the directory of key. build fills a new one, which is an empty tmpfs."""
        if (path := self._paths.pop(key, None)) is None:
            if len(self._paths) == _MAX_TEMPLATE_COUNT:
                linux.detach_tree(unused_path := self._paths.pop(next(iter(self._paths))))
                os.rmdir(unused_path)
            os.mkdir(path := f"{self._directory}/{next(self._numbers)}")
            linux.mount_filesystem("tmpfs", path, "mode=755")
            build(path)
        self._paths[key] = path
        return path
