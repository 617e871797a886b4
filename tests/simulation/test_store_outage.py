"""The stores are unreachable between the copy of a cut and its log entry, while its workers are replaced."""

import pytest

from tests.simulation.scenarios import (
    add_wide_workers,
    finish_job,
    list_recomputed,
    make_stamped,
    make_wide_consumer,
    start_cluster,
)
from tests.simulation.turnover import replace_workers


@pytest.mark.parametrize("partitions", [None, [0, 1]], ids=["one partition", "two partitions"])
def test_irrevocable_output_waits_for_its_entry_instead_of_a_recomputation(monkeypatch, partitions):
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job([make_stamped("call", group="s0"), make_wide_consumer("call")], partitions=partitions)
    cluster.run_until(lambda: cluster.sink.storage.sizes)

    with monkeypatch.context() as outage:
        outage.setattr(cluster.nodes["scheduler-0"], "append_delay_s", 20)
        outage.setattr(cluster.sink.storage, "has_blob", lambda _: False)
        cluster.run_for(0.3)
        replace_workers(cluster, cluster.list_workers())
        add_wide_workers(cluster)
        cluster.run_for(15)

    finish_job(cluster, job)
    assert list_recomputed(job) == []
