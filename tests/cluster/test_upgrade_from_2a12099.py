"""What the release 2a12099 stored opens whole. fixtures/write_2a12099_stores.py describes it."""

import pytest

from forerun.job.format.schema import UNCONFINED_REMEDY
from tests.cluster.fixtures.write_2a12099_stores import STORED_JOBS, write_chain
from tests.cluster.fixtures.write_903259a_stores import export_job
from tests.cluster.upgrade_harness import (
    SOURCES,
    check_finished_job,
    open_stores,
    start_schedulers_and_workers,
    verify_export,
    wait_for_job,
)
from tests.harness.support import run_forerun

# The archive has no worker's directory, so the only copies of the dated output are gone.
FAILURE_CAUSES = {"unconfined-running": UNCONFINED_REMEDY, "dated": "'first' was lost and cannot be recomputed"}


def read_lines(directory):
    return sorted((directory / "ledger").read_bytes().splitlines())


@pytest.mark.parametrize("source", SOURCES)
def test_jobs_export_the_same_bytes_and_continue(tmp_path, monkeypatch, source):
    with open_stores("2a12099", source, STORED_JOBS, tmp_path) as (cluster, client):
        for job_id in STORED_JOBS:
            assert read_lines(tmp_path / "opened" / job_id) == read_lines(tmp_path / "stored" / job_id)
        assert client.get_logs("reused", "a/call").stderr == "calling\n"
        explanation = run_forerun("explain", "unconfined", "last", "--cluster", cluster.config_directory).stdout
        assert "not confined" in explanation and "host programs" in explanation
        client.export_group("reused", "a", ro_crate=tmp_path / "crate")

        monkeypatch.chdir(tmp_path)
        (reason,) = client.preview_reuse(write_chain({}, "echo host", 1), "unconfined").reasons
        assert (reason.task_count, reason.reason) == (2, "sandbox") and "another release" in reason.description

        start_schedulers_and_workers(cluster)
        client.retry("cancelled")
        for job_id in STORED_JOBS.keys() - FAILURE_CAUSES.keys():
            check_finished_job(client, job_id, tmp_path)
        for job_id, cause in FAILURE_CAUSES.items():
            (failure,) = wait_for_job(client, job_id).failures
            assert failure.id == "last" and cause in failure.message
            export_job(client, job_id, tmp_path / "finished" / job_id)
        for job_id in STORED_JOBS:
            assert set(read_lines(tmp_path / "stored" / job_id)) <= set(read_lines(tmp_path / "finished" / job_id))
            verify_export(tmp_path / "finished" / job_id)
