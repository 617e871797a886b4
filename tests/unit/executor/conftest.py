import asyncio
import os

import pytest
import uvloop

from forerun.sandbox import launcher as process
from forerun.worker.command import runner, sandbox, staging
from forerun.worker.command.staging import StagingMethod
from forerun.worker.command.trial import METHOD_VARIABLE
from forerun.worker.mounts import layout
from tests.unit.executor.harness import Harness


@pytest.fixture
def harness(tmp_path):
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        harness = Harness(runner, tmp_path)
        yield harness
        harness.close()


@pytest.fixture
def worker(harness):
    return harness.start_worker()


@pytest.fixture
def peer(harness):
    return harness.start_worker()


@pytest.fixture(params=[True, False], ids=["confined", "unconfined"])
def confined(request):
    return request.param


@pytest.fixture
def restrict_launcher(monkeypatch):
    """Returns a function that decides whether unconfined commands may get a seccomp filter, for any user."""

    def set_privileges(allows_filter):
        root_options = ["--bounding-set=-sys_admin"] * (os.geteuid() == 0)
        prefix = ["setpriv", *(["--no-new-privs"] * (not root_options) if allows_filter else root_options)]
        monkeypatch.setattr(runner, "build_launcher_command", lambda: prefix + process.build_launcher_command(False))

    return set_privileges


@pytest.fixture(params=list(StagingMethod))
def method(request, monkeypatch):
    """Where the filesystem has no reflinks, that method copies."""
    monkeypatch.setenv(METHOD_VARIABLE, request.param)
    return request.param


@pytest.fixture
def share_large_files(monkeypatch):
    """Under the method `overlay`, stage files as if the disk had no space for optional copies."""
    monkeypatch.setattr(staging, "MAX_COPY_FRACTION", 0)


@pytest.fixture
def system_root(tmp_path, monkeypatch):
    """A directory that the worker treats like /usr/local."""
    (root := tmp_path / "local" / "bin").mkdir(parents=True)
    monkeypatch.setattr(sandbox, "PROGRAM_ROOTS", (*layout.PROGRAM_ROOTS, str(root.parent)))
    for module in layout, sandbox:
        monkeypatch.setattr(module, "SYSTEM_DIRECTORIES", (*module.SYSTEM_DIRECTORIES, str(root.parent)))
    return root.parent
