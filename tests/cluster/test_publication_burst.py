"""One late audit releases thousands of results that are too large to travel inline."""

from hashlib import shake_256

from forerun import Client, Job
from forerun.outputs import MAX_INLINE_BYTES
from tests.harness.support import wait_until

RESULT_COUNT = 4000
RESULT_BYTES = MAX_INLINE_BYTES + 1024


def test_burst_of_results_commits_while_the_cluster_answers(start_cluster, tmp_path):
    job = Job("burst")
    reference = job.add_synthetic("reference", audit_delay_ms=10_000)
    for index in range(RESULT_COUNT):
        job.add_synthetic(f"report-{index}", [reference], output_bytes=RESULT_BYTES)
    other_job = Job("other")
    other_job.add_synthetic("task", sleep_ms=600_000)

    with Client(start_cluster(workers=4, slots=8).directory) as client:
        job_id = client.submit(job)

        def use_cluster():
            """Each of these calls raises ClusterUnavailableError unless the stores answer."""
            assert client.cancel(client.submit(other_job)) == "cancelled"
            client.get_status()
            return client.get_report(job_id).state == "succeeded"

        wait_until(use_cluster)
        client.export_results(job_id, output_directory=tmp_path / "results")

    reference_output = shake_256(b"reference\0").digest(32)
    for index in range(RESULT_COUNT):
        expected = shake_256(b"report-%d\0" % index + reference_output).digest(RESULT_BYTES)
        assert (tmp_path / f"results/report-{index}/output").read_bytes() == expected
