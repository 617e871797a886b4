"""The layout of one execution's scratch directory."""

import os
import shutil
import stat
import subprocess
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from forerun.worker.command.files import FileVersion, create_directory, get_version, read_version


@dataclass(frozen=True)
class ExecutionDirectory:
    """Paths below root. A confined command sees the same layout below a fixed root."""

    root: Path
    _unused_versions: dict[str, FileVersion | None] = field(default_factory=dict)  # Of the temporary directories.

    @cached_property
    def work(self) -> Path:
        """The command's working directory."""
        return self.root / "work"

    @cached_property
    def temporary(self) -> Path:
        return self.root / "tmp"

    @cached_property
    def script(self) -> Path:
        return self.root / "command.sh"

    @cached_property
    def input_list(self) -> Path:
        """A file that lists the directory of each input, in order, one per line."""
        return self.root / "inputs.txt"

    def map_temporary_directories(self) -> dict[str, str]:
        """Return the directories that a confined command may write besides work, by their paths in the sandbox."""
        return {"/tmp": str(self.temporary), "/var/tmp": f"{self.root}/var-tmp", "/dev/shm": f"{self.root}/shm"}

    def create_directories(self) -> None:
        self.root.mkdir(parents=True, exist_ok=True)
        create_directory(str(self.work))
        for path in self.map_temporary_directories().values():
            with suppress(FileExistsError):
                create_directory(path)
                self._unused_versions[path] = read_version(path)

    def clear_for_reuse(self) -> bool:
        """Delete all but the temporary directories that no command has touched, and return whether that succeeded."""
        with suppress(OSError):
            kept_count = 0
            for entry in list(os.scandir(self.root)):
                if not entry.is_dir(follow_symlinks=False):
                    os.unlink(entry)
                elif self._is_unused(entry):
                    kept_count += 1
                else:
                    remove_tree(Path(entry))
            return len(os.listdir(self.root)) == kept_count
        return False

    def _is_unused(self, entry: os.DirEntry[str]) -> bool:
        if entry.path not in self._unused_versions or self._unused_versions[entry.path] != get_version(entry.stat()):
            return False
        # A change within one clock tick of the creation may leave the version equal.
        return stat.S_IMODE(entry.stat().st_mode) == 0o755 and not os.listdir(entry)

    def get_output_path(self, digest: bytes) -> Path:
        """Return where a collected blob waits to be moved to the cache."""
        return self.root / f"output-{digest.hex()}"


def remove_tree(path: Path) -> None:
    """Delete path, whatever permissions and nesting depth a command left in it. Symbolic links are not followed."""
    try:
        shutil.rmtree(path)
    except FileNotFoundError:
        pass
    except (OSError, RecursionError):
        subprocess.run(["chmod", "-R", "u+rwX", "--", path], check=False)
        subprocess.run(["rm", "-rf", "--", path], check=False)
