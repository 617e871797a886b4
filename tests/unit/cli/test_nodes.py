from pathlib import Path

import pytest

from forerun.cli import nodes
from forerun.cluster.provision import create_cluster_files
from forerun.errors import InvalidInputError


@pytest.fixture
def configure_worker(tmp_path, monkeypatch):
    create_cluster_files(tmp_path / "cluster", ["127.0.0.1"] * 3, ["127.0.0.1"])

    def get_node_config(hostname, **options):
        started = []
        monkeypatch.setattr(nodes, "run_node", lambda config, node, log_file: started.append(node))
        monkeypatch.setattr("socket.gethostname", lambda: hostname)
        nodes.run_worker(tmp_path / "cluster", tmp_path / "data", advertise_host="127.0.0.1", **options)
        return started[0]

    return get_node_config


def test_containers_on_one_kernel_report_one_kernel_id(configure_worker):
    first, second = configure_worker("container-1"), configure_worker("container-2")
    assert (first.host, second.host) == ("container-1", "container-2")
    assert first.kernel_id == second.kernel_id == Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def test_explicit_failure_domain_replaces_the_kernel_id(configure_worker):
    node = configure_worker("container-1", failure_domain="rack-7")
    assert (node.host, node.kernel_id) == ("rack-7", "")


def test_worker_without_a_boot_id_needs_an_explicit_failure_domain(configure_worker, monkeypatch, tmp_path):
    monkeypatch.setattr(nodes, "_BOOT_ID_PATH", tmp_path / "absent")
    with pytest.raises(InvalidInputError, match="pass --failure-domain"):
        configure_worker("container-1")
