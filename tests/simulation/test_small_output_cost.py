"""What a scheduler does for each execution with small inputs, while a backlog fills every slot."""

from forerun.placement.selection import WorkerSelector
from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import finish_job, make_workers, start_cluster
from tests.simulation.test_affinity import get_workers

CHAIN_COUNT = 600
STEP_COUNT = 5


def test_backlog_is_placed_beside_its_inputs_without_a_search_for_each_execution(monkeypatch):
    choose_worker, requests = WorkerSelector.choose_worker, []

    def record_request(selector, demand, candidates, request):
        requests.append(request)
        return choose_worker(selector, demand, candidates, request)

    monkeypatch.setattr(WorkerSelector, "choose_worker", record_request)
    cluster = start_cluster(make_workers(3, slots=4), scheduler_count=1)
    lines = [
        make_synthetic(f"{chain}-{step}", [f"{chain}-{step - 1}"] * bool(step), sleep_ms=5, output_bytes=16384)
        for chain in range(CHAIN_COUNT)
        for step in range(STEP_COUNT)
    ]
    job = cluster.submit_job(lines, partition_count=1)

    duration_s = finish_job(cluster, job)
    consumers = [task for task in job.tasks if task.inputs]
    moved = [task for task in consumers if get_workers(task) != get_workers(task.inputs[0])]
    search_count = sum(bool(request.inputs) for request in requests)
    assert duration_s < 1.3 * (2 * len(lines) * 0.005 / 12)
    assert len(moved) < len(consumers) / 4
    assert search_count < len(consumers)  # Each has two executions.
