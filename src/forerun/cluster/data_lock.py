"""Keeps a node the only user of its data directory, also if that directory is replaced while the node runs."""

import logging
import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from forerun.errors import InvalidInputError
from forerun.locks import hold_lock_file, is_file_at

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S = 0.25


@contextmanager
def lock_data_directory(data_dir: Path) -> Iterator[None]:
    """Lock data_dir and each directory that replaces it.

    The process exits if data_dir is deleted, or if another node has locked its replacement first.
    """
    path, conflict_message = data_dir / "node.lock", f"data directory {data_dir} is in use by another node"
    is_released = threading.Event()

    def renew_lock() -> None:
        file = first_file
        with ExitStack() as stack:
            while not is_released.wait(_CHECK_INTERVAL_S):
                try:
                    if not (is_file_at(file, path) or is_file_at(first_file, path)):
                        # A mount leaves the directory its links, and a copy of a node's disk has a lock file.
                        if not (os.fstat(descriptor).st_nlink or path.exists()):
                            raise InvalidInputError(f"data directory {data_dir} was deleted")
                        file = first_file
                        stack.close()
                        file = stack.enter_context(hold_lock_file(path, conflict_message, keeps_file=True))
                except OSError:  # The directory is absent or its disk has failed. The node's own writes report that.
                    continue
                except InvalidInputError as error:
                    logger.error("exiting: %s", error)
                    os._exit(1)  # An orderly shutdown would write to the other node's files.

    with hold_lock_file(path, conflict_message, keeps_file=True) as first_file:
        descriptor = os.open(data_dir, os.O_RDONLY | os.O_DIRECTORY)
        thread = threading.Thread(target=renew_lock, name="data-lock", daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_released.set()
            thread.join(_CHECK_INTERVAL_S)
            os.close(descriptor)
