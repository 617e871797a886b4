"""A value in a command has no edge, so the job must not commit another result for its source."""

import time

import pytest

from forerun import Client
from tests.harness.support import find_paths, wait_until

STAMP_INTERVAL_S = 4
WORKFLOW = f"""
  task trim {{
    command <<< echo $(($(date +%s) / {STAMP_INTERVAL_S})) > stamp; cat stamp <(head -c 100000 /dev/zero) > reads >>>
    output {{ File reads = "reads"  File stamp = "stamp" }} }}
  task measure {{ input {{ File reads }} command <<< head -n 1 ~{{reads}} >>>
    output {{ String stamp = read_string(stdout()) }} }}
  task report {{ input {{ File reads  String stamp }}
    command <<< head -n 1 ~{{reads}} > report; echo ~{{stamp}} >> report >>>
    output {{ File report = "report" }} }}
  workflow w {{ scatter (s in ["s1"]) {{
      call trim  call measure {{ reads = trim.reads }}  call report {{ reads = trim.reads, stamp = STAMP }} }}
    output {{ Array[File] reports = report.report }} }}"""


@pytest.mark.parametrize("stamp", ["read_string(trim.stamp)", "measure.stamp"], ids=["source", "ancestor"])
def test_value_is_not_committed_beside_a_replacement_of_its_source(run_source, start_cluster, tmp_path, stamp):
    cluster, ended_ids = start_cluster(workers=2, schedulers=1), []

    def submit_after_loss(job, **options):
        """The outputs are lost once the value has been read, and before its consumer is appended."""
        if (job_id := options.get("append")) and not ended_ids:
            ended_ids.append(job_id)
            digests = {each.hex() for each in client.list_outputs(job_id)["s1/trim"].list_blob_digests()}
            paths = [
                path
                for worker in cluster.list_nodes("worker")
                for path in find_paths(worker.data_dir, "executor/blobs/*")
                if any(path.name[-32:] == digest[-32:] for digest in digests)
            ]
            assert len(paths) == 2
            for path in paths:
                path.unlink()
            interval = time.time() // STAMP_INTERVAL_S
            wait_until(lambda: time.time() // STAMP_INTERVAL_S > interval)
        return Client.submit(client, job, **options)

    with Client(cluster.directory) as client:
        client.submit = submit_after_loss
        result = run_source(WORKFLOW.replace("STAMP", stamp), client=client)
        assert list(client.iterate_released_groups(result.job_ids[0])) == ["s1"]

    assert ended_ids
    reports = [path.read_text().split() for path in tmp_path.glob("*/**/s1/report/_work/report")]
    assert reports and all(file_stamp == value for file_stamp, value in reports)
