"""The layout of one execution's scratch directory."""

import shutil
import subprocess
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from forerun.worker.command.files import create_directory


@dataclass(frozen=True)
class ExecutionDirectory:
    """Paths below root. A confined command sees the same layout below a fixed root."""

    root: Path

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
        for path in (str(self.work), *self.map_temporary_directories().values()):
            create_directory(path)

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
