"""What the release 903259a stored opens whole. fixtures/write_903259a_stores.py describes it."""

import json
import shutil
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from forerun import Client
from forerun.sink.backup_directory import BackupDirectory
from forerun.tools.sets import unpack_pins
from tests.cluster.fixtures.write_903259a_stores import (
    STORED_JOBS,
    WIDE_TASK_CPUS,
    create_tool_directory,
    export_job,
)
from tests.harness.cluster import ProcessCluster
from tests.harness.network import LoopbackNetwork
from tests.harness.support import read_ledger, run_forerun, wait_until

REPORT_FIELDS = ["name", "state", "priority", "submitted_at", "failures"]
REPORT_FIELDS += [f"{name}_count" for name in ("task", "committed", "failed", "blocked", "reused", "released_group")]


def extract_archive(directory):
    with tarfile.open(Path(__file__).with_name("fixtures") / "903259a-stores.tar.xz") as archive:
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


def check_stored_job(client, job_id, directory):
    export_job(client, job_id, directory / "opened" / job_id)
    expected, actual = (read_export(directory / name / job_id) for name in ("stored", "opened"))
    assert (expected[0]["state"], len(expected[1])) == STORED_JOBS[job_id]
    for actual_part, expected_part in zip(actual, expected, strict=True):
        assert actual_part.keys() == expected_part.keys()
        assert project_fields(actual_part, expected_part) == expected_part


def check_finished_job(client, job_id, directory):
    report = client.wait(job_id, timeout_s=120)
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


@pytest.mark.parametrize("source", ["data directories", "backup"])
def test_jobs_open_whole_and_finish_with_the_same_results(tmp_path, source):
    create_tool_directory()
    extract_archive(tmp_path)
    if source == "backup":
        shutil.rmtree(tmp_path / "data")
    with (
        closing(ProcessCluster(tmp_path, LoopbackNetwork(), 3, 1)) as cluster,
        Client(cluster.config_directory) as client,
    ):
        cluster_option = f"--cluster={cluster.config_directory}"
        cluster.start_nodes(*cluster.stores, bootstrap=source == "backup")
        wait_until(lambda: all(store.state == "ready" for store in client.get_status().stores))
        if source == "backup":
            run_forerun("restore", tmp_path / "backup", cluster_option)
        assert {report.job_id for report in client.get_status().jobs} == STORED_JOBS.keys()
        for job_id in STORED_JOBS:
            check_stored_job(client, job_id, tmp_path)
        assert client.get_logs("reused", "a/call").stderr == "calling\n"
        assert "reverse inputs" in run_forerun("explain", "omitted", "cohort", cluster_option).stdout
        assert "backup 2 with 7 jobs" in run_forerun("backup", tmp_path / "backup", cluster_option).stdout

        cluster.start_nodes(*cluster.schedulers)
        for name in ("worker-0", "worker-1"):
            cluster.start_nodes(name, options=["--port=0", f"--slots={WIDE_TASK_CPUS}", f"--failure-domain={name}"])
        client.retry("cancelled")
        for job_id in STORED_JOBS:
            check_finished_job(client, job_id, tmp_path)
        for name in ("final/omitted", "final/reused", "finished/omitted", "finished/reusing"):
            verify_export(tmp_path / name)
        assert not any("damage" in store.detail for store in client.get_status().stores)
        cluster.check_logs()


def test_salvage_of_damaged_data_directories_equals_the_backup(tmp_path):
    def list_pins(image):
        return unpack_pins(each.pins for each in image.pin_sets.values())

    def load_job(backup, digest):
        """A segment is compared by its entries, because it is written in the current format."""
        (job, blobs), (_, logs) = backup.load_job(digest), backup.load_logs(digest)
        other_digests = blobs.keys() - {segment.digest for segments in job.segments for segment in segments}
        return job.image.assignment.job, list_pins(job.image), logs, other_digests

    def load_jobs(name):
        backup = BackupDirectory(tmp_path / name)
        return [load_job(backup, digest) for _, digest in backup.read_index(backup.list_numbers()[-1])]

    extract_archive(tmp_path)
    copy, *others = sorted((tmp_path / "data").iterdir())
    for path in copy.glob("blobs/groups/*/*"):
        path.write_bytes(path.read_bytes().replace(b"reads of a", b"reads of A"))
    arguments = "salvage", copy, tmp_path / "salvaged"
    assert "no job with the id 'deleted'" in run_forerun(*arguments, "--job=deleted", expected_status=2).stderr
    assert "no file named records" in run_forerun("salvage", tmp_path, expected_status=2).stderr
    assert "--blobs-from" in run_forerun(*arguments, expected_status=2).stderr
    run_forerun(*arguments, *(f"--blobs-from={other}" for other in others))
    assert load_jobs("salvaged") == load_jobs("backup")
