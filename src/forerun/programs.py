"""Locates the external programs that nodes run, installing them from conda-forge if necessary."""

import asyncio
import fcntl
import logging
import os
import shutil
import subprocess
import sys
from pathlib import Path

from platformdirs import user_cache_path

from forerun.atomic import sync_paths
from forerun.errors import ForerunError

logger = logging.getLogger(__name__)

_INSTALL_TIMEOUT_S = 600


def find_program(program: str, package: str) -> Path:
    """Return the path of program from PATH, or else from the conda-forge match spec package in the user's cache.

    The first use downloads the package and blocks meanwhile. Concurrent callers share one installation.
    """
    if found := shutil.which(program):
        return Path(found)
    prefix = user_cache_path("forerun") / "programs" / program
    try:
        if not _is_installed(program, prefix):
            _install_program(program, package, prefix)
    except (OSError, subprocess.SubprocessError) as error:
        detail = getattr(error, "stderr", None) or str(error)
        raise ForerunError(
            f"{program} is not on PATH, and installing {package!r} from conda-forge into {prefix} failed: "
            f"{str(detail).strip().splitlines()[-1]}. Install {program} with the system's package manager."
        ) from error
    return prefix / "bin" / program


def _is_installed(program: str, prefix: Path) -> bool:
    return (prefix / ".installed").exists() and (prefix / "bin" / program).exists()


def _install_program(program: str, package: str, prefix: Path) -> None:
    prefix.parent.mkdir(parents=True, exist_ok=True)
    with open(prefix.with_name(f"{program}.lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if _is_installed(program, prefix):
            return
        logger.info("installing %s from conda-forge into %s", package, prefix)
        shutil.rmtree(prefix, ignore_errors=True)
        # A child process keeps rattler's memory and threads out of the node. It inherits the lock, so that
        # no second installation starts while an orphaned one is still writing.
        subprocess.run(
            [sys.executable, "-P", "-m", __name__, package, str(prefix)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=_INSTALL_TIMEOUT_S,
            pass_fds=[lock.fileno()],
            check=True,
        )
        if not (prefix / "bin" / program).exists():
            raise FileNotFoundError(f"the package has no bin/{program}")
        # The marker must not reach the disk before the files.
        sync_paths(path for path in (prefix, *prefix.rglob("*")) if not path.is_symlink())
        (prefix / ".installed").touch()


async def _install_package(package: str, prefix: Path) -> None:
    import rattler

    records = await rattler.solve(["conda-forge"], [package], virtual_packages=rattler.VirtualPackage.detect())
    await rattler.install(records, target_prefix=prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(_install_package(sys.argv[1], Path(sys.argv[2])))
    os._exit(0)  # rattler's native threads can abort the interpreter during finalization.
