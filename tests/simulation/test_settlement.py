"""A failed partition leaves its revocable rows alone while the job's other partitions run."""

from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    finish_job,
    lose_all_blobs,
    make_stamped,
    make_workers,
    start_cluster,
    wait_for_rows,
)


def test_settlement_ends_the_recomputations_for_a_task_that_is_now_blocked():
    cluster = start_cluster(make_workers(4, slots=4), tick_interval_s=0.25)
    cluster.longest_execution_s = 500
    lines = [
        make_stamped("trim", duration_s=100),
        make_stamped("align", ["trim"]),
        make_synthetic("delay", sleep_ms=105_000),
        make_command("check", ["delay"], Program(Behavior.NEVER_AGREES), audit_delay_ms=1000),
        make_stamped("report", ["align", "check"]),
        make_synthetic("other", sleep_ms=500_000),
    ]
    job = cluster.submit_job(lines, partitions=[0, 0, 0, 0, 0, 1])
    wait_for_rows(cluster, [job["align"]])
    lose_all_blobs(cluster)

    finish_job(cluster, job, "failed")

    assert job["trim"].recomputation_count == 1
    assert job.summaries[0].verified_count == 2
