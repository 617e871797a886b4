"""Decides which large files an execution copies instead of sharing them. See journal/shared-inputs.md."""

import os
from collections.abc import Iterable
from dataclasses import dataclass, field


@dataclass
class CopyPolicy:
    """It lasts over the repetitions of one script. Paths are those in the sandbox.

    A file that the script has changed must be copied. One that it is only expected to change is an *optional* copy.
    """

    # Of the shared files that commands of the step have changed on this worker. Names differ between their tasks.
    step_suffixes: set[str]
    expects_every_change: bool = False
    allows_optional_copies: bool = True
    has_optional_copies: bool = False  # In the last staging.
    changed_paths: set[str] = field(default_factory=set)
    disk_share: float = 0  # As in DiskClaim. Copies leave this part of the disk free, or wait for those of others.

    def expects_change(self, path: str) -> bool:
        return self.allows_optional_copies and (self.expects_every_change or _get_suffix(path) in self.step_suffixes)

    def set_disk_share(self, disk_share: float) -> None:
        self.disk_share = disk_share

    def set_optional_copies(self, has_optional_copies: bool) -> None:
        self.has_optional_copies = has_optional_copies

    def disable_optional_copies(self) -> None:
        self.allows_optional_copies = False

    def record_changes(self, paths: Iterable[str]) -> None:
        self.expects_every_change |= bool(self.changed_paths)  # The script may change each input in turn.
        self.changed_paths.update(paths)
        self.step_suffixes.update(map(_get_suffix, self.changed_paths))

    def record_deletions(self, paths: Iterable[str]) -> bool:
        """Take the shared files deleted beside a failed process. Returns whether a repetition would copy one."""
        paths = [path for path in paths if not self.expects_change(path)]
        self.step_suffixes.update(map(_get_suffix, paths))
        return bool(paths) and self.allows_optional_copies


def _get_suffix(path: str) -> str:
    """A suffix with a digit may be a sample's name."""
    return suffix if (suffix := os.path.splitext(path)[1][1:]).isalpha() else ""
