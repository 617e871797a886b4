"""Steps that pass their audits by chance."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    add_wide_workers,
    finish_job,
    finish_on_new_workers,
    make_stamped,
    make_wide_consumer,
    make_workers,
    start_cluster,
)


def make_aligned(index, duration_s=0.1, differing_attempt_count=0, **fields):
    program = Program(duration_s=duration_s, output_bytes=BLOB_BYTES, differing_attempt_count=differing_attempt_count)
    return make_command(f"s{index}/align", [], program, group=f"s{index}", **fields)


def list_unreproducible_steps(job):
    return sorted({name for summary in job.summaries for name in summary.counters.unreproducible_steps})


@pytest.mark.parametrize("is_first", [False, True])
def test_audit_on_two_faulty_machines_is_outweighed_by_audits_on_one(is_first):
    cluster = start_cluster(make_workers(4, slots=4), tick_interval_s=0.1)
    lines = [make_aligned(0, 0.1 if is_first else 5, differing_attempt_count=1)]
    lines += [make_aligned(index, 2, corrupt_attempts=1) for index in (1, 2)]
    lines += [make_aligned(index, 15) for index in (3, 4)]
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines))])
    cluster.run_for(30)
    cluster.restart_node("scheduler-0")
    add_wide_workers(cluster)

    finish_job(cluster, job)

    assert list_unreproducible_steps(job) == []


@pytest.mark.parametrize("partitions", [None, [0, 1, 0, 1]])
def test_step_is_named_and_its_outputs_outlive_the_workers(partitions):
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1, checkpoint_capacities=(0, 0, 0))
    lines = [make_aligned(1, differing_attempt_count=7), make_stamped("s2/align", group="s2")]
    lines.append(make_command("corrupted", [], Program(output_bytes=BLOB_BYTES), corrupt_attempts=3))
    job = cluster.submit_job([*lines, make_wide_consumer(*(line["id"] for line in lines))], partitions=partitions)
    cluster.run_for(15)
    assert list_unreproducible_steps(job) == ["align"]

    finish_on_new_workers(cluster, job)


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
