"""Opens an archive of an earlier release's stores, and compares its jobs with that release's exports."""

import json
import re
import shutil
import tarfile
from contextlib import closing, contextmanager
from pathlib import Path

from forerun import Client
from tests.cluster.fixtures.write_903259a_stores import WIDE_TASK_CPUS, create_tool_directory, export_job
from tests.harness.cluster import ProcessCluster
from tests.harness.network import LoopbackNetwork
from tests.harness.support import TIMEOUT_S, read_ledger, run_forerun, wait_until

SOURCES = ["data directories", "backup"]
REPORT_FIELDS = ["name", "state", "priority", "submitted_at", "failures"]
REPORT_FIELDS += [f"{name}_count" for name in ("task", "committed", "failed", "blocked", "reused", "released_group")]


def extract_archive(release, directory):
    with tarfile.open(Path(__file__).with_name("fixtures") / f"{release}-stores.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        archive.extractall(directory)


def project_fields(actual, expected):
    """Return actual without the fields that later releases have added."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: project_fields(actual[key], value) for key, value in expected.items() if key in actual}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(project_fields, actual, expected))
    return actual


def read_export(directory):
    report = json.loads((directory / "report").read_bytes())
    ledger = {line["id"]: line for line in read_ledger(directory / "ledger")}
    paths = (directory / "outputs").rglob("*")
    files = {str(path.relative_to(directory)): path.is_file() and path.read_bytes() for path in paths}
    return {field: report[field] for field in REPORT_FIELDS}, ledger, files


def verify_export(directory):
    run_forerun("verify", "--partial", "--ledger", directory / "ledger", "--output-dir", directory / "outputs")


def check_stored_job(client, job_id, state_and_count, directory):
    export_job(client, job_id, directory / "opened" / job_id)
    expected, actual = (read_export(directory / name / job_id) for name in ("stored", "opened"))
    assert (expected[0]["state"], len(expected[1])) == state_and_count
    for actual_part, expected_part in zip(actual, expected, strict=True):
        assert actual_part.keys() == expected_part.keys()
        assert project_fields(actual_part, expected_part) == expected_part


def wait_for_job(client, job_id):
    """A stored job has pinned the programs of the machine that wrote it, which this one need not have."""
    report = client.wait(job_id, timeout_s=TIMEOUT_S)
    if any(re.match(r"The file /.* under an earlier release", each.message) for each in report.failures):
        client.retry(job_id, accept_changed_mounts=True)
        return client.wait(job_id, timeout_s=TIMEOUT_S)
    return report


def check_finished_job(client, job_id, directory):
    report = wait_for_job(client, job_id)
    expected_report, expected_ledger, expected_files = read_export(directory / "final" / job_id)
    assert report.state == expected_report["state"], (job_id, report.wait_reasons, report.failures)
    export_job(client, job_id, directory / "finished" / job_id)
    _, ledger, files = read_export(directory / "finished" / job_id)
    assert files == expected_files
    assert {key: line["digest"] for key, line in ledger.items()} == {
        key: line["digest"] for key, line in expected_ledger.items()
    }
    stored_ledger = read_export(directory / "stored" / job_id)[1]
    assert project_fields(ledger, stored_ledger) == stored_ledger


@contextmanager
def open_stores(release, source, stored_jobs, directory):
    """Yield a cluster of which only the stores run, and its client, once each of stored_jobs has been checked."""
    create_tool_directory()
    extract_archive(release, directory)
    if source == "backup":
        shutil.rmtree(directory / "data")
    with (
        closing(ProcessCluster(directory, LoopbackNetwork(), 3, 1)) as cluster,
        Client(cluster.config_directory) as client,
    ):
        cluster.start_nodes(*cluster.stores, bootstrap=source == "backup")
        wait_until(lambda: all(store.state == "ready" for store in client.get_status().stores))
        if source == "backup":
            run_forerun("restore", directory / "backup", "--cluster", cluster.config_directory)
        assert {report.job_id for report in client.get_status().jobs} == stored_jobs.keys()
        for job_id, state_and_count in stored_jobs.items():
            check_stored_job(client, job_id, state_and_count, directory)
        yield cluster, client
        assert not any("damage" in store.detail for store in client.get_status().stores)
        cluster.check_logs()


def start_schedulers_and_workers(cluster):
    cluster.start_nodes(*cluster.schedulers)
    for name in ("worker-0", "worker-1"):
        cluster.start_nodes(name, options=["--port=0", f"--slots={WIDE_TASK_CPUS}", f"--failure-domain={name}"])
