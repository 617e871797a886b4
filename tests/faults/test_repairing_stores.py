"""A store that may have missed blobs is not ready until its next repair, but it serves meanwhile."""

import time

from tests.faults.jobs import SubmittedJob, create_command
from tests.harness.faulty_store import build_faulty_module
from tests.harness.support import wait_until

PAUSE_S = 3.5  # Longer than the gap between two probes that a store tolerates.


def test_majority_that_repairs_is_no_outage_and_is_not_down(open_cluster):
    with open_cluster(scheduler_count=1, worker_count=2) as cluster:
        names = cluster.stores[:2]
        for name in names:
            cluster.launch_options[name].module = build_faulty_module("delay_repairs")
        with cluster.keep_killed(*names):
            pass

        def get_serving_status():
            status = cluster.get_status()
            return status.jobs is not None and all(store.answers_requests for store in status.stores) and status

        def pause_stores():
            """A store that had to restart its etcd member has repaired, and is ready again."""
            wait_until(get_serving_status)
            with cluster.keep_paused(*names):
                time.sleep(PAUSE_S)
            status = wait_until(get_serving_status)
            return all(store.state == "catching up" for store in status.stores[:2]) and status

        assert {notice.kind for notice in wait_until(pause_stores).notices}.isdisjoint({"outage", "store"})
        SubmittedJob(cluster, [create_command("task", "echo 1 > output")]).run_to_end()
