"""Scrapes a store and a scheduler as Prometheus does with the documented configuration."""

import os
import signal
import socket
import ssl
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from forerun import Client
from forerun.cluster.ports import LOOPBACK_HOST, reserve_ports
from forerun.cluster.processes import stop_nodes
from forerun.cluster.provision import TLS_SERVER_NAME
from tests.harness.support import TIMEOUT_S, start_forerun, wait_until, write_job_file

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "monitoring.md"


def scrape_samples(port, context):
    with closing(HTTPConnection(LOOPBACK_HOST, port)) as connection:
        plain_socket = socket.create_connection((LOOPBACK_HOST, port), TIMEOUT_S)
        connection.sock = context.wrap_socket(plain_socket, server_hostname=TLS_SERVER_NAME)
        connection.request("GET", "/metrics")
        families = list(text_string_to_metric_families(connection.getresponse().read().decode()))
    assert all(family.documentation for family in families)
    return [sample for family in families for sample in family.samples]


def restart_with_metrics(stack, cluster, node, port):
    """Replace a node of the local cluster by a foreground process that serves metrics on port."""
    stop_nodes([node])
    arguments = ["--config", cluster.directory, "--name", node.name, "--data-dir", node.data_dir]
    arguments += ["--listen-host", LOOPBACK_HOST, "--metrics-address", f"{LOOPBACK_HOST}:{port}"]
    process = stack.enter_context(
        start_forerun(node.role, *arguments, "--log-file", node.log_file, start_new_session=True)
    )
    stack.callback(os.killpg, process.pid, signal.SIGKILL)


def test_metrics_follow_a_job(start_cluster, tmp_path):
    cluster = start_cluster(schedulers=1)
    nodes = [*cluster.list_nodes("store"), *cluster.list_nodes("scheduler")]
    ports = reserve_ports(tmp_path, len(nodes))
    anonymous, context = (ssl.create_default_context(cafile=cluster.directory / "metrics/ca.pem") for _ in range(2))
    context.load_cert_chain(cluster.directory / "metrics/certificate.pem", cluster.directory / "metrics/key.pem")
    tasks = [
        {"id": "corrupt", "synthetic": {}, "corrupt_attempts": 1},
        {"id": "unverified", "synthetic": {}, "audit_delay_ms": 3_600_000},
    ]

    def scrape_nodes():
        return [sample for port in ports for sample in scrape_samples(port, context)]

    def sum_metric(name, **labels):
        samples = [sample for sample in scrape_nodes() if sample.name == f"forerun_{name}"]
        return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())

    with ExitStack() as stack, Client(cluster.directory) as client:
        for node, port in zip(nodes, ports, strict=True):
            restart_with_metrics(stack, cluster, node, port)
        wait_until(lambda: all(store.state == "ready" for store in client.get_status().stores))
        job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))
        wait_until(lambda: client.get_report(job_id).committed_count == 1)

        wait_until(lambda: sum_metric("tasks", job_id=job_id, state="committed") == 1)
        wait_until(lambda: sum_metric("tasks", job_id=job_id, state="unverified") == 1)
        wait_until(lambda: sum_metric("workers") == 3)
        wait_until(lambda: sum_metric("store_ready") == 3)
        assert sum_metric("audit_failures_total", job_id=job_id) == 1
        assert sum_metric("executions_total", job_id=job_id) == client.get_report(job_id).execution_count
        assert sum_metric("store_appends_total") >= 1
        names = {sample.name for sample in scrape_nodes()}
        assert {"process_resident_memory_bytes", "process_open_fds"} <= names
        manual = MANUAL_PATH.read_text()
        assert [name for name in names if name.startswith("forerun_") and f"`{name}`" not in manual] == []
        for port in ports:
            with pytest.raises((ssl.SSLError, ConnectionError)):
                scrape_samples(port, anonymous)

        client.cancel(job_id)
        client.delete(job_id)
        wait_until(lambda: not any("job_id" in sample.labels for sample in scrape_nodes()))
        wait_until(lambda: sum_metric("store_collected_blobs_total") > 0)
