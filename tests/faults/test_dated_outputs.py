"""A lost output that holds the time of its execution is recomputed under the clock of that time."""

import os
import time

import pytest

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import SubmittedJob, create_command
from tests.faults.test_evicted_outputs import OUTPUT_BYTES, delete_stored_outputs
from tests.faults.test_lost_outputs import disable_checkpoints
from tests.harness.support import write_job_file

DAY_S = 15


def test_output_with_a_date_is_recomputed_on_a_later_day(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        disable_checkpoints(cluster)
        started_at = int(time.time())
        stamp = f"{{ echo $((($(date +%s) - {started_at}) / {DAY_S})); seq 20000; }} > output"
        tasks = [
            create_command("stamp", stamp),
            create_command("consumer", "head -1 inputs/stamp/output > output", inputs=["stamp"], cpus=2 * SLOT_COUNT),
        ]
        job = SubmittedJob(cluster, tasks)
        job.wait_for_commits(1)
        day = int(time.time() - started_at) // DAY_S
        with cluster.keep_killed(*cluster.schedulers):
            cluster.kill_nodes(*cluster.workers)
        time.sleep(max(started_at + (day + 1) * DAY_S - time.time(), 0))

        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)

        assert job.run_to_end().recomputed_count == 1
        assert int(job.read_outputs()["consumer"]) <= day


def test_reused_output_with_its_inputs_modification_time_is_recomputed(open_cluster):
    check_recomputation_of_reused_time(open_cluster, "inputs/source/output", is_touched=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the external file has its present time")
def test_reused_output_with_a_touched_files_time_is_recomputed(open_cluster):
    check_recomputation_of_reused_time(open_cluster, "external", is_touched=True)


def check_recomputation_of_reused_time(open_cluster, path, is_touched):
    with open_cluster(worker_count=2) as cluster:
        disable_checkpoints(cluster)
        stamp = f"stat -c %y {path} > output; truncate -s {OUTPUT_BYTES} output"
        (external_path := cluster.directory / "external").touch()
        tasks = [
            create_command("source", "echo > output"),
            create_command("stamp", stamp, inputs=["source"], files={"external": str(external_path)}),
        ]
        job = SubmittedJob(cluster, [*tasks, create_command("consumer", "echo > output", inputs=["stamp"])])
        job.run_to_end()
        if is_touched:
            os.utime(external_path)
        tasks.append(create_command("consumer", "echo 2 > output", inputs=["stamp"], cpus=2 * SLOT_COUNT))
        job.id = cluster.observer.submit(write_job_file(cluster.directory / "next.jsonl", tasks), reuse=[job.id])
        job.wait_for_commits(2)
        with cluster.keep_killed(*cluster.schedulers):
            cluster.kill_nodes(*cluster.workers)
            delete_stored_outputs(cluster)

        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)

        assert job.run_to_end().recomputed_count == 1
