"""Skips the tests that need a program which only .ci/run installs. With CI=true, tests/conftest.py fails them."""

import shutil

import pytest

SYSTEM_PATH = "/usr/local/bin:/usr/bin:/bin"  # The PATH of a command task.


def find_missing_programs(names):
    return sorted(name for name in names if shutil.which(name, path=SYSTEM_PATH) is None)


def require_programs(*names):
    """Return a mark that skips a test unless every one of names is on SYSTEM_PATH."""
    missing = find_missing_programs(names)
    return pytest.mark.skipif(bool(missing), reason=f"not installed: {', '.join(missing)}")
