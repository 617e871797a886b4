"""Runs the forerun command, whose flushes block while a file exists: python -m THIS_MODULE PATH ARGUMENTS..."""

import os
import sys
import time
from pathlib import Path

from forerun.cli.main import main
from forerun.store.disk.index import BlobIndex


def build_stalled_module(stall_path):
    """Return the LaunchOptions.module. A flush that blocks creates the file get_blocked_path(stall_path)."""
    return __name__, stall_path


def get_blocked_path(stall_path):
    return stall_path.with_suffix(".blocked")


def get_index_stall_path(stall_path):
    """Return the path whose existence blocks the index of the blobs, as one write to a frozen file system does."""
    return stall_path.with_suffix(".index")


def stall_function(flush, stall_path):
    def wait_and_flush(descriptor):
        while stall_path.exists():
            get_blocked_path(stall_path).touch()
            time.sleep(0.05)
        return flush(descriptor)

    return wait_and_flush


if __name__ == "__main__":
    path = Path(sys.argv.pop(1))
    os.fsync, os.fdatasync = stall_function(os.fsync, path), stall_function(os.fdatasync, path)
    BlobIndex._open_transaction = stall_function(BlobIndex._open_transaction, get_index_stall_path(path))
    main()
