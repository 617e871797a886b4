"""A kept gate that is rolled back or revoked while later appends subscribe to it."""

from random import Random

import pytest

from tests.simulation.jobs import BLOB_BYTES, Program, make_command
from tests.simulation.scenarios import finish_job, lose_all_checkpoints, make_stamped, start_cluster
from tests.simulation.test_skips import list_skipped, make_sample
from tests.simulation.turnover import replace_workers


@pytest.mark.parametrize("seed", range(190, 200))
def test_appends_follow_the_final_output_of_a_kept_gate(seed):
    rng = Random(seed)
    cluster = start_cluster(scheduler_count=3, tick_interval_s=0.1)
    cluster.loop.rng.seed(seed)
    cluster.sink.storage.bytes_per_s = BLOB_BYTES / rng.choice([1, 4])  # Verified outputs stay revocable meanwhile.
    passes = rng.random() < 0.5
    gate, *lines = make_sample(passes, corrupt_attempts=rng.choice([0, 1]), audit_delay_ms=rng.choice([0, 1500]))
    lines = [make_stamped("reads"), gate | {"inputs": ["reads"]}, *lines, make_command("late", ["reads"], Program())]
    job = cluster.submit_job(lines, append_starts=[rng.choice([1, 2]), 3, 5, 6])

    while job.record.append_count < 4:
        cluster.run_for(rng.uniform(0, 1))
        cluster.sink.append_tasks(job)
        cluster.run_for(rng.choice([0, 0.005, 0.02, 0.3]))  # Before, during or after the claim and the subscription.
        if rng.random() < 0.4:
            replace_workers(cluster, cluster.list_workers())
            lose_all_checkpoints(cluster)
        if rng.random() < 0.5:
            cluster.restart_node(rng.choice(cluster.scheduler_names))
    cluster.sink.close_job(job)
    finish_job(cluster, job)

    assert list_skipped(job) == ([] if passes else ["align", "call"])
