"""Fixtures for tests on real processes. tests/harness/support.py has the plain functions."""

import os
from contextlib import ExitStack
from itertools import count

import pytest

from forerun import Client
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions

DEFAULT_OPTIONS = {"workers": 3, "slots": 4, "schedulers": 2}


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A LocalCluster that all tests of one pytest process share. They must not stop, pause or corrupt its nodes."""
    with run_local_cluster(tmp_path_factory.mktemp("shared-cluster"), ClusterOptions(**DEFAULT_OPTIONS)) as cluster:
        yield cluster


@pytest.fixture
def client(shared_cluster):
    """A Client of shared_cluster. Jobs that the test leaves running are cancelled."""
    with Client(shared_cluster.directory) as client:
        yield client
        for report in client.get_status(ended_job_limit=0).jobs:
            client.cancel(report.job_id)


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts a private LocalCluster from the keywords of ClusterOptions."""
    indices = count()
    with ExitStack() as stack:

        def start(**options):
            directory = tmp_path / f"cluster-{next(indices)}"
            return stack.enter_context(run_local_cluster(directory, ClusterOptions(**DEFAULT_OPTIONS | options)))

        yield start


@pytest.fixture(autouse=True)
def state_directory(tmp_path, monkeypatch):
    """The directory in which `forerun run` keeps cluster data, instead of the user's."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.delenv("FORERUN_CLUSTER", raising=False)
    return tmp_path / "state" / "forerun" / "runs"


@pytest.fixture
def flushed_inodes(monkeypatch):
    """The inode numbers that this process passes to fsync, which is the only flush that FUSE honors."""
    inodes, fsync = set(), os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        inodes.add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", record_fsync)
    return inodes
