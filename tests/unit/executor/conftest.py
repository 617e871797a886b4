import asyncio

import pytest
import uvloop

from forerun import host_cache
from forerun.sandbox.root import Root
from forerun.trees.versions import SYSTEM
from forerun.worker.command import staging
from forerun.worker.command.staging import StagingMethod
from forerun.worker.command.trial import METHOD_VARIABLE, build_trial_root
from forerun.worker.trees import roots
from forerun.worker.trees.layout import RootView
from tests.unit.executor.harness import SYSTEM_TREES, Harness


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
def system_root(harness, tmp_path, monkeypatch):
    """A directory that the worker treats like /usr/local, beside its /etc in `configuration`.

    The two are all of the system tree, which is scanned for each run. Commands get the host's programs from outside it.
    """
    (root := tmp_path / "local" / "bin").mkdir(parents=True)
    (tmp_path / "configuration").mkdir()
    monkeypatch.delitem(SYSTEM_TREES, SYSTEM)
    monkeypatch.setattr(roots, "PROGRAM_ROOTS", (str(root.parent),))
    monkeypatch.setattr(roots, "CONFIGURATION_DIRECTORY", str(tmp_path / "configuration"))
    for name in "GENERATED_ROOTS", "CACHE_ROOTS":
        monkeypatch.setattr(roots, name, ())
    build_root = RootView.build_root

    def add_programs(view):
        binds, _, inodes, *_ = build_root(view)
        return Root(build_trial_root().binds * any(path == "/etc" for _, path in binds) + binds, (), inodes)

    monkeypatch.setattr(RootView, "build_root", add_programs)
    return root.parent


@pytest.fixture
def start_host(harness, system_root, tmp_path_factory, monkeypatch):
    """Returns a function that starts a worker with an empty cache of trees, as on another host."""

    def start_worker():
        directory = tmp_path_factory.mktemp("cache")
        monkeypatch.setattr(host_cache, "user_cache_path", lambda _: directory)
        worker = harness.start_worker()
        worker.cache_directory = directory / "hosts" / "trees"
        return worker

    return start_worker
