"""Each sample may have a mount of its own."""

from forerun.messages.trees import HoldTrees
from forerun.scheduler.tool_shortages import MIN_REDO_S
from forerun.trees.versions import TreeReport
from tests.simulation.jobs import Program, make_command, make_synthetic
from tests.simulation.line_counts import count_executed_lines
from tests.simulation.lineage_checks import LineageChecker
from tests.simulation.scenarios import finish_job, make_workers, start_cluster
from tests.simulation.trees import MISSING_VERSION, REFERENCE_VERSION, HostTrees


def make_samples(count, duration_s):
    return [make_command(f"s{n}", [], Program(duration_s=duration_s), mounts=[f"/samples/{n}"]) for n in range(count)]


def count_lines_for_trees(mount_count):
    """Return the lines that are executed to pin the mounts, and to describe the job once."""
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    job = cluster.submit_job(make_samples(mount_count, 100))
    with count_executed_lines("placement/donors.py", "placement/tree_holders.py") as counter:
        cluster.run_for(0.3)
        cluster.list_schedulers()[0].get_status()
    assert len(job.trees) == mount_count + 1
    return counter.total_count


def test_work_for_trees_grows_linearly_with_their_number():
    assert count_lines_for_trees(160) < 4.5 * count_lines_for_trees(40)


def count_lines_for_dispatch(mount_count):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    job = cluster.submit_job(make_samples(mount_count, 1))
    cluster.run_for(1.5)
    with count_executed_lines("placement/dispatcher.py", "scheduler/tool_shortages.py") as counter:
        cluster.run_for(2)
    assert any(task.committed_attempt for task in job.tasks)
    return counter.total_count


def test_work_of_dispatch_is_independent_of_the_number_of_mounts():
    assert count_lines_for_dispatch(160) < 1.5 * count_lines_for_dispatch(20)


def test_workers_get_the_trees_of_several_requests_for_pins_together(monkeypatch):
    monkeypatch.setattr("forerun.placement.tools.MAX_PROPOSED_TREE_COUNT", 8)
    answer_message, tree_counts = HostTrees.answer_message, set()

    def record_message(trees, message):
        if isinstance(message, HoldTrees):
            tree_counts.add(len(message.trees))
        return answer_message(trees, message)

    monkeypatch.setattr(HostTrees, "answer_message", record_message)
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    finish_job(cluster, cluster.submit_job(make_samples(40, 0.01)))
    assert min(tree_counts) >= 40


def test_each_task_runs_only_on_the_workers_that_have_its_own_mount():
    cluster = start_cluster(make_workers(4), tick_interval_s=0.1)
    for index, worker in enumerate(cluster.list_workers()):
        own_names = {"/samples/" + str(n) for n in range(index // 2, 20, 2)}
        trees = worker.executor.trees
        trees.has_space = False
        trees.get_own_version = lambda name, own_names=own_names: (
            REFERENCE_VERSION if name in own_names or not name.startswith("/samples") else MISSING_VERSION
        )
    job = cluster.submit_job(make_samples(20, 0.1))
    finish_job(cluster, job)
    assert len(cluster.executions) == 40


def test_refused_mounts_fail_only_their_own_tasks_and_name_their_own_paths(monkeypatch):
    report_tree = HostTrees._report_tree

    def refuse_tree(trees, job_key, name):
        if name in ("/samples/3", "/samples/5"):
            return TreeReport(error=f"{name} is refused", is_refused=True)
        return TreeReport(error=f"{name} is missing") if name == "/samples/0" else report_tree(trees, job_key, name)

    monkeypatch.setattr(HostTrees, "_report_tree", refuse_tree)
    monkeypatch.setattr(LineageChecker, "_check_failure", lambda *_: None)  # Its model of trees has no refusals.
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    job = cluster.submit_job(make_samples(8, 0.1))
    cluster.run_for(5)
    assert sorted(each.message for each in job.list_failures()) == ["/samples/3 is refused", "/samples/5 is refused"]
    assert [task.id for task in job.tasks if not task.committed_attempt] == ["s0", "s3", "s5"]


def test_each_mount_has_its_own_timeout_for_a_shortage():
    def record_request(scheduler, message):
        hold_requests.extend([(scheduler, message)] * isinstance(message, HoldTrees))
        handle_message(scheduler, message)

    def set_missing_mounts(*indices):
        names = {f"/samples/{index}" for index in indices}
        worker.executor.trees.get_own_version = lambda name: MISSING_VERSION if name in names else REFERENCE_VERSION
        handle_message(*hold_requests[-1])  # A simulated worker reports its trees only on request.

    cluster, hold_requests = start_cluster(make_workers(2), tick_interval_s=0.1), []
    worker = cluster.nodes["worker-1"]
    worker.executor.trees.has_space, handle_message = False, worker.handle_cache_message
    worker.handle_cache_message = record_request
    lines = []
    for index, delay_s in enumerate([5, 100, 100, 100]):
        lines.append(make_synthetic(f"delay{index}", sleep_ms=1000 * delay_s, publish=True))
        lines.append(make_command(f"s{index}", [], Program(), after=[f"delay{index}"], mounts=[f"/samples/{index}"]))
    job = cluster.submit_job(lines)
    cluster.run_for(3)
    set_missing_mounts(0)
    cluster.run_until(job.get_failures)

    set_missing_mounts(0, 1, 2, 3)
    cluster.run_until(lambda: all(job[f"delay{index}"].committed_attempt for index in range(4)), 1000)
    cluster.run_for(MIN_REDO_S / 2)
    assert list(job.get_failures()) == ["s0"]
    set_missing_mounts(0, 1, 2)
    cluster.run_until(lambda: not job.is_running, 1000)
    assert sorted(job.get_failures()) == ["s0", "s1", "s2"] and job["s3"].committed_attempt
