"""Steps that pass their audits by chance."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import finish_job, lose_all_blobs, start_cluster, sum_counter


@pytest.mark.parametrize("partitions", [None, [0, 1, 0, 1, 1]])
def test_step_is_named_and_its_outputs_outlive_the_workers(partitions):
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_command("s1/qc", [], Program(output_bytes=BLOB_BYTES, differing_attempt_count=7), group="s1"),
        make_command("s2/qc", [], Program(Behavior.DIFFERS_WHEN_RECOMPUTED, output_bytes=BLOB_BYTES), group="s2"),
        make_command("corrupted", [], Program(output_bytes=BLOB_BYTES), corrupt_attempts=3),
        make_synthetic("slow", sleep_ms=20_000),
    ]
    job = cluster.submit_job([*lines, make_synthetic("join", [each["id"] for each in lines])], partitions=partitions)
    cluster.run_for(15)
    assert {name for summary in job.summaries for name in summary.counters.unreproducible_steps} == {"qc"}
    lose_all_blobs(cluster)

    finish_job(cluster, job)

    assert sum_counter(job, "recomputed_count") == 1


def test_task_that_never_passes_in_such_a_step_is_not_omitted():
    cluster = start_cluster()
    lines = [
        make_command("s1/qc", [], Program(differing_attempt_count=2)),
        make_command("s2/qc", [], Program(Behavior.NEVER_AGREES)),
        make_synthetic("cohort", ["s1/qc", "s2/qc"], max_failed_inputs=1),
    ]
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    assert job.get_failures().keys() == {"s2/qc", "cohort"}
