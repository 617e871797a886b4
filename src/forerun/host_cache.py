"""Files in the user's cache directory, through which the processes of one host share what they have hashed."""

import fcntl
import os
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from platformdirs import user_cache_path

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat

T = TypeVar("T")

LOCK_TIMEOUT_S = 5.0
_LOCK_POLL_INTERVAL_S = 0.02

_unsaved_values: dict[str, Any] = {}  # By name, while the directory is not writable.


def get_cache_root() -> Path:
    return user_cache_path("forerun") / "hosts"


def update_cached_value(
    name: str,
    stored_format: StoredFormat[T],
    update: Callable[[T | None], T],
    lock_timeout_s: float = LOCK_TIMEOUT_S,
    on_wait: Callable[[], None] = lambda: None,
) -> T:
    """Return and save update(the saved value, if any). Blocks while another worker updates it.

    The lock only saves duplicate work, and its holder may be a stopped process, so update is called in any case.
    """
    try:
        directory = get_cache_root() / os.uname().nodename
        directory.mkdir(parents=True, exist_ok=True)
        file = open(directory / name, "a+b", buffering=0)  # noqa: SIM115
    except OSError:
        value = _unsaved_values[name] = update(_unsaved_values.get(name))
        return value
    with file:
        _wait_for_lock(file, lock_timeout_s, on_wait)
        saved_value = None
        with suppress(InvalidInputError, OSError, zlib.error):
            file.seek(0)
            saved_value = stored_format.decode(zlib.decompress(file.read()))
        if (value := update(saved_value)) is not saved_value:
            with suppress(OSError):
                file.truncate(0)
                file.write(zlib.compress(stored_format.encode(value), 0))  # For its checksum.
        return value


def _wait_for_lock(file: BinaryIO, timeout_s: float, on_wait: Callable[[], None]) -> None:
    deadline = time.monotonic() + timeout_s
    with suppress(OSError):
        while time.monotonic() < deadline:
            with suppress(BlockingIOError):
                return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            on_wait()
            time.sleep(_LOCK_POLL_INTERVAL_S)
