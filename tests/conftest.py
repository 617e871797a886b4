import os
import shutil
import subprocess

import pytest

from forerun.machine import get_core_count
from tests.harness.registry import crane, image_cache, push_image  # noqa: F401
from tests.harness.s3 import isolate_from_aws, s3_bucket, s3_proxy, s3_server  # noqa: F401

MAX_TEST_PROCESSES = 12


def pytest_addoption(parser):
    parser.addoption("--with-bucket", action="store_true", help="give the clusters of tests/faults an S3 bucket")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """A cluster test starts about 10 processes but mostly waits for them, so 2 cores still suit 2 test processes."""
    return max(2, min(get_core_count() // 3, MAX_TEST_PROCESSES))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """With CI=true, a skipped test fails, because .ci/run provides every program and privilege that tests need."""
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI") == "true":
        report.outcome, report.longrepr = "failed", f"CI=true forbids skipping a test: {report.longrepr}"
    return report


@pytest.fixture
def require_mount_namespaces(tmp_path):
    command = ["unshare", "--map-root-user", "--mount", "--uts", "mount", "-t", "tmpfs", "tmpfs", tmp_path]
    if not shutil.which("unshare") or subprocess.run(command, check=False).returncode:
        pytest.skip("this user cannot mount a filesystem in a namespace")
