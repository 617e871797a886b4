"""An owner that has not learned of its replacement, but still reaches the stores' checkpoints."""

import pytest

from tests.simulation.scenarios import (
    add_wide_workers,
    drain_all,
    finish_job,
    get_owner_name,
    list_checkpoints,
    list_replaced,
    make_stamped,
    make_wide_consumer,
    start_cluster,
    wait_for_rows,
)

pytestmark = pytest.mark.usefixtures("keep_unplaced_inputs_revocable")


def test_replaced_owner_drops_no_checkpoint_of_its_successor():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.25)
    tasks = [make_stamped("first"), make_stamped("second", duration_s=30), make_wide_consumer("first", "second")]
    job = cluster.submit_job(tasks)
    wait_for_rows(cluster, [job["first"]])
    cluster.restart_node(get_owner_name(job, "first"))  # An owner that loads a row polls the stores.
    cluster.run_for(10)
    (previous,) = [each for each in cluster.list_schedulers() if each.name == get_owner_name(job, "first")]
    previous._is_reading_assignments = True  # Its watch hangs, as on a store that is cut off from the others.
    previous._timers[1].close()  # So do its heartbeats and its appends.
    previous.append_delay_s = 1e6
    wait_for_rows(cluster, [job["second"]], timeout_s=100)
    assert get_owner_name(job, "first") != previous.name

    drain_all(cluster)
    cluster.run_for(5)

    assert set(list_checkpoints(cluster, job)) == {"first", "second"}
    cluster.restart_node(previous.name)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert list_replaced(job) == []
