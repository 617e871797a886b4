"""Configuration files, port reservations, default sizes, logs and metrics."""

import asyncio
import json
import logging
import ssl
from pathlib import Path

import aiohttp
import pytest

from forerun.cluster import local, logs, options
from forerun.cluster.options import ClusterOptions
from forerun.cluster.ports import reserve_ports
from forerun.cluster.provision import TLS_SERVER_NAME, create_cluster_files
from forerun.cluster.state import read_state
from forerun.config import load_cluster_config
from forerun.errors import InvalidInputError
from forerun.metrics import Sample, serve_metrics
from forerun.net.tls import Role, create_context

STORES = ["a.invalid", "b.invalid:9000", "[::1]"]


@pytest.fixture
def directory(tmp_path):
    create_cluster_files(tmp_path / "cluster", STORES, ["a.invalid", "a.invalid"])
    return tmp_path / "cluster"


def test_members_get_distinct_default_ports(directory):
    config = load_cluster_config(directory)
    assert [member.address for member in config.stores] == ["a.invalid:7400", "b.invalid:9000", "[::1]:7406"]
    assert [member.address for member in config.schedulers] == ["a.invalid:7420", "a.invalid:7421"]
    assert config.stores[2].etcd_peer_address == "[::1]:7407"


def test_only_the_owner_can_read_the_files(directory):
    assert {path.stat().st_mode & 0o777 for path in [directory, *directory.rglob("*")]} == {0o600, 0o700}


def test_each_role_file_holds_one_key_and_etcd_has_its_own_authority(directory):
    for role in Role:
        assert (directory / f"{role}.json").read_text().count("BEGIN PRIVATE KEY") == 1
    config = load_cluster_config(directory, Role.STORE)
    assert config.etcd_credentials.ca_file.read_text() != config.credentials.ca_certificate


def test_existing_files_are_never_overwritten(directory):
    expected = load_cluster_config(directory)
    with pytest.raises(InvalidInputError, match="not empty"):
        create_cluster_files(directory, STORES, ["a.invalid"])
    assert load_cluster_config(directory) == expected


@pytest.mark.parametrize(
    ("stores", "schedulers", "message"),
    [
        (STORES[:2], ["a.invalid"], "3 or 5 stores, got 2"),
        (STORES, [], "1 to 64 schedulers, got 0"),
        (STORES, ["a b"], "invalid address 'a b'"),
        (STORES, ["a.invalid:0"], "port 0"),
        (STORES, ["b.invalid:9002"], "store-1 and scheduler-0 both need port 9002"),
    ],
)
def test_invalid_members_are_refused_before_anything_is_written(tmp_path, stores, schedulers, message):
    with pytest.raises(InvalidInputError, match=message):
        create_cluster_files(tmp_path / "cluster", stores, schedulers)
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    ("content", "message"),
    [('{"format_version": 2}', "has format_version 2"), ('{"format_version": 1}', "cluster_id"), ("{", "invalid")],
)
def test_invalid_connection_file_is_refused(tmp_path, content, message):
    (tmp_path / "client.json").write_text(content)
    with pytest.raises(InvalidInputError, match=message):
        load_cluster_config(tmp_path / "client.json")


def test_ports_of_stopped_clusters_do_not_overlap_or_use_the_ephemeral_range(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("forerun.cluster.ports.is_port_free", lambda port: True)
    monkeypatch.setattr(Path, "read_text", lambda path: "32768 60999")
    ports = [port for _ in range(20) for port in reserve_ports(tmp_path, 300)]
    assert len(set(ports)) == 6000
    assert not any(32768 <= port <= 60999 for port in ports)


@pytest.mark.parametrize(
    ("core_count", "workers", "expected"),
    [(1, None, (2, 1, 1)), (2, None, (2, 1, 2)), (32, None, (8, 4, 8)), (32, 600, (600, 1, 8))],
)
def test_default_size_fits_the_machine(monkeypatch, core_count, workers, expected):
    monkeypatch.setattr(options, "get_core_count", lambda: core_count)
    size = ClusterOptions(workers=workers).resolve_defaults()
    assert (size.workers, size.slots, size.schedulers) == expected


@pytest.mark.parametrize(
    ("values", "cpus", "memory_mb", "expected"),
    [
        ({}, 1, 0, (8, 2, 4000)),
        ({}, 4, 0, (4, 4, 8000)),
        ({}, 1, 10_000, (3, 5, 10_666)),
        ({}, 1000, 1_000_000, (2, 16, 16_000)),
        ({"workers": 8}, 4, 0, (8, 4, 4000)),
        ({"workers": 8, "slots": 1}, 4, 0, (8, 1, 4000)),
    ],
)
def test_default_size_fits_a_large_task(monkeypatch, values, cpus, memory_mb, expected):
    monkeypatch.setattr(options, "get_core_count", lambda: 16)
    monkeypatch.setattr(options, "get_task_memory_mb", lambda: 32_000)
    size = ClusterOptions(**values).fit_task(cpus, memory_mb).resolve_defaults()
    assert (size.workers, size.slots, size.memory_mb) == expected


@pytest.mark.parametrize(
    "values",
    [
        {"workers": 1},
        {"slots": 0},
        {"schedulers": 0},
        {"stores": 4},
        {"corrupt_rates": {"worker-99": 0.5}},
        {"slowdowns": {"worker-0": float("nan")}},
    ],
)
def test_option_out_of_range_is_refused(values):
    with pytest.raises(InvalidInputError):
        ClusterOptions(**values).resolve_defaults()


def test_log_is_json_lines_of_bounded_size(tmp_path, monkeypatch):
    monkeypatch.setattr(logs, "MAX_FILE_BYTES", 1000)
    handler = logs.create_log_handler("worker-0", tmp_path / "log")
    for index in range(100):
        handler.handle(logging.makeLogRecord({"msg": "two\nlines \udcff", "levelname": "INFO", "index": index}))
    handler.close()
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= 1000 * (logs.BACKUP_COUNT + 1)
    entry = json.loads((tmp_path / "log").read_text().splitlines()[-1])
    assert (entry["node"], entry["message"], entry["index"]) == ("worker-0", "two\nlines \udcff", 99)


def test_metrics_are_served_only_to_a_peer_with_a_certificate(directory):
    address = f"127.0.0.1:{reserve_ports(directory, 1)[0]}"
    credentials = load_cluster_config(directory, Role.SCHEDULER).credentials

    async def scrape_metrics(context):
        async with (
            serve_metrics(address, credentials, lambda: [Sample("tasks_total", "Tasks.", 3, {"job": 'a"b'})]),
            aiohttp.ClientSession() as session,
            session.get(f"https://{address}/metrics", ssl=context, server_hostname=TLS_SERVER_NAME) as response,
        ):
            return await response.text()

    context = ssl.create_default_context(cafile=directory / "metrics/ca.pem")
    with pytest.raises(aiohttp.ClientError):
        asyncio.run(scrape_metrics(context))
    context.load_cert_chain(directory / "metrics/certificate.pem", directory / "metrics/key.pem")
    text = asyncio.run(scrape_metrics(context))
    assert '# TYPE forerun_tasks_total counter\nforerun_tasks_total{job="a\\"b"} 3.0' in text
    worker_context = create_context(load_cluster_config(directory, Role.WORKER).credentials, False)
    assert asyncio.run(scrape_metrics(worker_context)) == "role worker may not send a metrics request"


def test_one_local_worker_scans_the_host_while_the_cluster_starts(tmp_path):
    local.LocalCluster(tmp_path).create(ClusterOptions(workers=3))
    state = read_state(tmp_path)
    configs = [local._create_node_config(state, node) for node in state.nodes]
    assert [config.role for config in configs if config.scans_host_at_start] == [Role.WORKER]
