"""What the release 903259a stored opens whole. fixtures/write_903259a_stores.py describes it."""

import asyncio

import pytest

from forerun.tools.sets import unpack_pins
from tests.cluster.fixtures.write_903259a_stores import STORED_JOBS
from tests.cluster.upgrade_harness import (
    SOURCES,
    check_finished_job,
    extract_archive,
    open_stores,
    start_schedulers_and_workers,
    verify_export,
)
from tests.harness.backups import load_saved_jobs
from tests.harness.support import run_forerun


@pytest.mark.parametrize("source", SOURCES)
def test_jobs_open_whole_and_finish_with_the_same_results(tmp_path, source):
    with open_stores("903259a", source, STORED_JOBS, tmp_path) as (cluster, client):
        cluster_option = f"--cluster={cluster.config_directory}"
        assert client.get_logs("reused", "a/call").stderr == "calling\n"
        assert "reverse inputs" in run_forerun("explain", "omitted", "cohort", cluster_option).stdout
        assert "backup 2 with 7 jobs" in run_forerun("backup", tmp_path / "backup", cluster_option).stdout

        start_schedulers_and_workers(cluster)
        client.retry("cancelled")
        for job_id in STORED_JOBS:
            check_finished_job(client, job_id, tmp_path)
        for name in ("final/omitted", "final/reused", "finished/omitted", "finished/reusing"):
            verify_export(tmp_path / name)


def test_salvage_of_damaged_data_directories_equals_the_backup(tmp_path):
    def list_pins(image):
        return unpack_pins(each.pins for each in image.pin_sets.values())

    def load_jobs(name):
        """A segment is compared by its entries, because it is written in the current format."""
        jobs = asyncio.run(load_saved_jobs(tmp_path / name))
        return [(job.image.assignment.job, list_pins(job.image), logs, digests) for job, logs, digests in jobs]

    extract_archive("903259a", tmp_path)
    copy, *others = sorted((tmp_path / "data").iterdir())
    for path in copy.glob("blobs/groups/*/*"):
        path.write_bytes(path.read_bytes().replace(b"reads of a", b"reads of A"))
    arguments = "salvage", copy, tmp_path / "salvaged"
    assert "no job with the id 'deleted'" in run_forerun(*arguments, "--job=deleted", expected_status=2).stderr
    assert "no file named records" in run_forerun("salvage", tmp_path, expected_status=2).stderr
    assert "--blobs-from" in run_forerun(*arguments, expected_status=2).stderr
    run_forerun(*arguments, *(f"--blobs-from={other}" for other in others))
    assert load_jobs("salvaged") == load_jobs("backup")
