"""The warning before certificates expire, and their renewal before and after that."""

import shutil
import ssl
import time
from contextlib import closing
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

import pytest

from forerun import Client
from forerun.cluster import certificates, provision
from forerun.cluster.local import LocalCluster
from forerun.cluster.provision import PORTS_PER_STORE, issue_certificates
from forerun.net.tls import RENEWAL_POLL_INTERVAL_S, Role
from tests.harness.cluster import ProcessCluster
from tests.harness.network import LoopbackNetwork
from tests.harness.support import TIMEOUT_S, run_forerun, wait_until, write_job_file

WORKERS = "worker-0", "worker-1"


def start_nodes(cluster):
    for name in cluster.stores + cluster.schedulers:
        cluster.launch_options[name].options = [f"--metrics-address=127.0.0.1:{cluster.ports[name] + PORTS_PER_STORE}"]
    for name in WORKERS:
        cluster.launch_options[name].options += ("--port=0", "--slots=1", "--failure-domain", name)
    cluster.start_nodes(*cluster.stores, *cluster.schedulers, *WORKERS, bootstrap=True)
    wait_until_ready(cluster)


def get_status(cluster):
    with Client(cluster.config_directory) as client:
        return client.get_status()


def wait_until_ready(cluster):
    wait_until(lambda: all(store.state == "ready" for store in get_status(cluster).stores))
    wait_until(lambda: len(get_status(cluster).workers) == len(WORKERS))


def list_expiring_nodes(cluster):
    return {name for notice in get_status(cluster).notices if notice.kind == "certificate" for name in notice.nodes}


def scrape_remaining_days(cluster, name):
    directory = cluster.config_directory / "metrics"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    context.check_hostname = False
    opener = build_opener(ProxyHandler({}), HTTPSHandler(context=context))
    with opener.open(f"https://127.0.0.1:{cluster.ports[name] + PORTS_PER_STORE}/metrics") as response:
        (line,) = (line for line in response if line.startswith(b"forerun_certificate_expiry_timestamp_seconds"))
    return round((float(line.split()[1]) - time.time()) / 86400)


@pytest.fixture
def cluster(tmp_path):
    with closing(ProcessCluster(tmp_path, LoopbackNetwork(), store_count=3, scheduler_count=1)) as cluster:
        yield cluster
        cluster.check_logs()


def test_warning_names_the_nodes_that_use_an_expiring_certificate(cluster, tmp_path):
    issue_certificates(cluster.config_directory, 59)
    separate_file = shutil.copy(cluster.config_directory / "worker.json", tmp_path)
    cluster.launch_options["worker-1"].options = "--config", separate_file
    start_nodes(cluster)
    wait_until(lambda: list_expiring_nodes(cluster) == cluster.processes.keys())
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "task", "synthetic": {}}])
    assert "expires in 58 days" in run_forerun("status", "--cluster", cluster.config_directory).stdout
    assert "expires in 58 days" in run_forerun("submit", job_file, "--cluster", cluster.config_directory).stderr

    run_forerun("cluster", "renew", cluster.config_directory, "--valid-days=61")
    wait_until(lambda: list_expiring_nodes(cluster) == {"worker-1"})
    assert [scrape_remaining_days(cluster, name) for name in ("store-0", "scheduler-0")] == [61, 59]
    shutil.copy(cluster.config_directory / "worker.json", separate_file)
    wait_until(lambda: not list_expiring_nodes(cluster))


def test_running_client_loads_its_renewed_certificate(cluster, tmp_path):
    path = cluster.config_directory / "client.json"
    valid_content = path.read_bytes()
    with provision.lock_definition(cluster.config_directory) as definition:
        provision.write_json_file(path, definition.create_config(Role.CLIENT, validity_days=-0.5))
    cluster.start_nodes(*cluster.stores, bootstrap=True)
    with Client(path) as client:
        wait_until(lambda: all("expired" in store.detail for store in client.get_status().stores))
        path.unlink()
        path.symlink_to("x" * 300)  # Its stat fails, as on a mount that is disconnected.
        time.sleep(2 * RENEWAL_POLL_INTERVAL_S)
        path.unlink()
        path.write_bytes(valid_content)
        wait_until(lambda: all(store.state == "ready" for store in client.get_status().stores))


@pytest.mark.parametrize("has_expired_authority", [False, True], ids=["certificates", "authorities"])
def test_rolling_renewal_after_the_expiry(cluster, tmp_path, monkeypatch, has_expired_authority):
    validity_days = 0.0
    start_nodes(cluster)
    with monkeypatch.context() as patch:
        if has_expired_authority:
            validity_days = 10 / 86400
            patch.setattr(certificates, "AUTHORITY_VALIDITY_DAYS", validity_days)
            patch.setattr(provision, "extend_authority", lambda each, _: certificates.extend_authority(each, 10_000))
        with cluster.keep_killed(*cluster.processes if has_expired_authority else ()):  # They forget the first CAs.
            issue_certificates(cluster.config_directory, validity_days)
    wait_until(
        lambda: all("expired; run `forerun cluster renew`" in each.detail for each in get_status(cluster).stores)
    )

    run_forerun("cluster", "renew", cluster.config_directory)
    with cluster.keep_killed("store-0", "worker-0"):  # The other nodes never restart.
        pass
    wait_until_ready(cluster)
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "task", "synthetic": {"output_bytes": 100_000}}])
    with Client(cluster.config_directory) as client:
        assert client.wait(client.submit(job_file), timeout_s=TIMEOUT_S).state == "succeeded"
    assert scrape_remaining_days(cluster, "store-1") == certificates.DEFAULT_VALIDITY_DAYS


def test_local_cluster_with_expired_certificates_says_so_at_once(tmp_path):
    LocalCluster(tmp_path / "cluster").create()
    issue_certificates(tmp_path / "cluster", -0.5)
    assert "cluster renew" in run_forerun("cluster", "up", tmp_path / "cluster", expected_status=2).stderr
