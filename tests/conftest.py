import pytest

from forerun.machine import get_core_count

MAX_TEST_PROCESSES = 12


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """A cluster test starts about 10 processes but mostly waits for them, so 2 cores still suit 2 test processes."""
    return max(2, min(get_core_count() // 3, MAX_TEST_PROCESSES))
