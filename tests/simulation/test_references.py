"""Where large shared inputs go. Durations are in simulated seconds."""

from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import finish_job, make_workers, start_cluster

REFERENCE_BYTES = 100_000_000


def make_consumers(reference, count):
    return [make_synthetic(f"{reference}-{index}", [reference], 100) for index in range(count)]


def list_workers(job, prefix):
    attempts = [task.committed_attempt for task in job.tasks if task.id.startswith(prefix)]
    return [each.worker.name for attempt in attempts for each in attempt.latest_progress.executions.values()]


def test_first_of_two_references_does_not_go_to_every_worker():
    cluster = start_cluster(make_workers(16, slots=1), scheduler_count=2)
    lines = []
    for reference, sleep_ms in ("early", 500), ("late", 1500):
        lines += [
            make_synthetic(reference, [], sleep_ms, output_bytes=REFERENCE_BYTES),
            *make_consumers(reference, 100),
        ]
    job = cluster.submit_job(lines, partition_count=2)

    finish_job(cluster, job)

    assert len(set(list_workers(job, "early-"))) <= 10
