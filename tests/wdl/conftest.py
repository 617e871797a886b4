import pytest

from forerun.wdl import run_wdl
from tests.cluster.conftest import client, shared_cluster, start_cluster, state_directory

__all__ = ["client", "shared_cluster", "start_cluster", "state_directory"]


@pytest.fixture
def run_source(client, tmp_path):
    """A function that runs WDL 1.2 text in tmp_path/runs, by default on the shared cluster."""

    def run_text(text, inputs=None, **options):
        (tmp_path / "source").mkdir(exist_ok=True)
        (path := tmp_path / "source/main.wdl").write_text(f"version 1.2\n{text}")
        return run_wdl(path, inputs, tmp_path / "runs", **{"client": client} | options)

    return run_text
