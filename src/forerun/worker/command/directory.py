"""Creates and deletes scratch directories."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

from forerun.worker.command.launcher.trees import remove_directory


def create_scratch_root(path: Path) -> None:
    """Create an empty directory that passes neither a group nor an ACL on to the files below it."""
    remove_tree(path)
    with suppress(OSError):  # A worker with a full disk still serves its blobs.
        path.mkdir()
        path.chmod(0o700)
        os.removexattr(path, "system.posix_acl_default")


def remove_tree(*paths: Path) -> None:
    """Delete paths, whatever permissions and nesting depth a command left in them. Symbolic links are not followed."""
    for path in paths:
        try:
            remove_directory(str(path))
        except (OSError, RecursionError):
            for arguments in (["chmod", "-Rf", "u+rwX"], ["rm", "-rf"]) if os.path.lexists(path) else ():
                subprocess.run([*arguments, "--", path], check=False)
