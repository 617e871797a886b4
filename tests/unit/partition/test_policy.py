import numpy as np
import pytest

from forerun.costs.estimates import CostEstimates
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph, decode_names
from forerun.lineage.tasks import TaskTable
from forerun.outputs import MAX_INLINE_BYTES
from forerun.partition.commit.segments import SegmentTable
from forerun.partition.launch.paths import MAX_ANALYZED_HEIGHTS
from forerun.partition.launch.policy import ReadyQueue
from forerun.partition.launch.throttle import ExposureEstimator
from forerun.partition.state.attempts import Attempt


class QueueDriver:
    """Runs the ReadyQueue of one partition by task id. Tasks whose id starts with "remote" are in another."""

    def __init__(
        self, inputs_by_id, speculation=True, get_fields=lambda _: {"step": "step"}, durations_s=None, order="makespan"
    ):
        tasks = [
            {"id": task_id, "inputs": inputs} | (fields if "command" in fields else {"synthetic": {}} | fields)
            for task_id, inputs in inputs_by_id.items()
            for fields in [get_fields(task_id)]
        ]
        partitions = [int(task_id.startswith("remote")) for task_id in inputs_by_id]
        job = compile_tasks(tasks, header={"order": order}, partitions=partitions)
        graph = decode_graph(job.blobs[job.manifest.graph_digests[0]])
        self.ids = decode_names(job.blobs[job.manifest.names_digests[0]]).ids
        self.vertices = {task_id: vertex for vertex, task_id in enumerate(self.ids)}
        vertex_count = graph.task_count + len(graph.remote_tasks)
        self.remote_vertices = range(graph.task_count, vertex_count)
        self.tasks = TaskTable(graph, np.zeros(vertex_count, np.bool_), np.zeros(vertex_count, np.int64))
        self.estimator = ExposureEstimator(self.tasks)
        self.costs = CostEstimates(graph, job.manifest.step_names, b"", b"")
        self.record_durations(durations_s or {self.ids[0]: 0.001})
        self.queue = ReadyQueue(
            graph, self.tasks, self.estimator, self.costs, SegmentTable(graph, self.tasks), speculation
        )
        self.now = 0.0
        self.launched = {}  # Attempts by task id.

    def record_durations(self, durations_s, output=b""):
        vertices = list(map(self.vertices.get, durations_s))
        self.costs.record_outputs(vertices, list(durations_s.values()), [output] * len(vertices))
        self.costs.record_verdicts(vertices, [8.0] * len(vertices))
        self.costs.refresh_estimates()

    def run_tasks(self, audit=False, duration_s=0.0):
        """Launch and produce one task at a time until none may launch. Returns their ids in order."""
        launched_ids = []
        while True:
            self.queue.offer_tasks(self.tasks.take_runnable())
            vertices = self.queue.launch_tasks(1, self.now)
            if not vertices:
                return launched_ids
            launched_ids.append(self.ids[vertices[0]])
            self.launched[launched_ids[-1]] = Attempt(vertices[0], 0, (1, 0), launched_at=self.now)
            self.now += duration_s
            self.tasks.mark_produced(vertices)
            if audit:
                self.pass_audits(launched_ids[-1:])

    def pass_audits(self, task_ids):
        vertices = [self.vertices[task_id] for task_id in task_ids]
        self.tasks.mark_audited(vertices)
        self.queue.estimates.record_verdicts([self.launched[task_id] for task_id in task_ids], [], self.now)
        self.tasks.advance_frontier(vertices, list)

    def roll_back_task(self, task_id):
        self.tasks.reopen_tasks(self.tasks.roll_back([self.vertices[task_id]]), 0)

    def fail_task(self, task_id):
        self.queue.require_verified_inputs(self.vertices[task_id])
        self.roll_back_task(task_id)

    def record_unrelated_verdicts(self, passed_count, failed_count, turnaround_s=0.0):
        attempt = Attempt(0, 0, (1, 0), launched_at=self.now - turnaround_s)
        self.queue.estimates.record_verdicts([attempt] * passed_count, [attempt] * failed_count, self.now)


def create_join(input_count, prefix="input", inputs=()):
    sources = {f"{prefix}{index}": list(inputs) for index in range(input_count)}
    return sources | {"join": list(sources)}


def create_chain(name, length):
    return {f"{name}-{step}": [f"{name}-{step - 1}"] if step else [] for step in range(length)}


def create_chains(chain_count, length):
    return {key: value for index in range(chain_count) for key, value in create_chain(f"s{index}", length).items()}


def test_longest_remaining_path_launches_first():
    assert QueueDriver(create_chain("short", 1) | create_chain("long", 3)).run_tasks()[:2] == ["long-0", "long-1"]


def test_inputs_of_a_wide_join_launch_before_a_slightly_longer_path():
    driver = QueueDriver(create_join(40) | create_chain("chain", 5) | {"end": ["join", "chain-4"]})
    assert all(task_id.startswith("input") for task_id in driver.run_tasks()[:40])


def test_wide_join_is_throttled_until_enough_inputs_are_verified():
    driver = QueueDriver(create_join(400))
    input_ids = driver.run_tasks()
    driver.pass_audits(input_ids[:50])
    assert driver.run_tasks() == []
    assert driver.queue.count_throttled() == 1
    driver.pass_audits(input_ids[50:300])
    assert driver.run_tasks() == ["join"]


def test_recheck_releases_a_join_whose_inputs_are_audited_but_not_verified():
    driver = QueueDriver({"root": []} | create_join(400, inputs=["root"]))
    driver.pass_audits(driver.run_tasks()[1:])
    assert driver.run_tasks() == []
    driver.queue.recheck_throttled(now=1)
    assert driver.run_tasks() == ["join"]


def test_throttled_task_launches_after_a_rollback_of_its_input():
    driver = QueueDriver(create_join(400))
    input_ids = driver.run_tasks()
    driver.roll_back_task("input7")
    driver.queue.recheck_throttled(now=1)
    assert driver.run_tasks() == ["input7"]
    driver.pass_audits(input_ids)
    assert driver.run_tasks() == ["join"]


def test_shared_ancestors_are_counted_once():
    inputs_by_id = {"gather0": []}
    for step in range(15):
        branches = {f"scatter{step}-{branch}": [f"gather{step}"] for branch in range(4)}
        inputs_by_id |= branches | {f"gather{step + 1}": list(branches)}
    assert len(QueueDriver(inputs_by_id).run_tasks()) == len(inputs_by_id)


def test_committed_remote_input_shows_that_the_exposure_of_the_others_has_fallen():
    driver = QueueDriver(create_join(16, prefix="remote"))
    for vertex in driver.remote_vertices:
        driver.tasks.adopt_attempt(vertex, vertex, b"")
        driver.tasks.mark_produced([vertex])
        driver.estimator.set_remote_exposure(vertex, 40)
    assert driver.run_tasks() == []
    driver.tasks.advance_frontier([driver.remote_vertices[0]], list)
    assert driver.run_tasks() == ["join"]


@pytest.mark.parametrize(("passed_count", "failed_count", "expected_depth"), [(0, 49, 3), (800, 0, 501)])
def test_speculation_depth_follows_the_observed_failure_rate(passed_count, failed_count, expected_depth):
    driver = QueueDriver(create_chain("chain", 600))
    driver.record_unrelated_verdicts(passed_count, failed_count)
    assert len(driver.run_tasks()) == expected_depth


def test_task_with_verified_inputs_launches_even_if_every_audit_has_failed():
    driver = QueueDriver(create_chain("chain", 2))
    for _ in range(20):
        driver.record_unrelated_verdicts(0, 100)
    assert driver.run_tasks() == ["chain-0"]
    driver.pass_audits(["chain-0"])
    assert driver.run_tasks() == ["chain-1"]


def test_task_waits_for_verified_inputs_without_speculation():
    driver = QueueDriver(create_chain("chain", 2), speculation=False)
    assert driver.run_tasks() == ["chain-0"]
    driver.pass_audits(["chain-0"])
    assert driver.run_tasks() == ["chain-1"]


def test_failed_task_speculates_again_once_its_input_is_superseded():
    driver = QueueDriver(create_chain("chain", 2))
    driver.run_tasks()
    driver.fail_task("chain-1")
    assert driver.run_tasks() == []
    driver.roll_back_task("chain-0")
    assert driver.run_tasks() == ["chain-0", "chain-1"]
    driver.fail_task("chain-1")
    driver.pass_audits(["chain-0"])
    assert driver.run_tasks() == ["chain-1"]


def test_fast_audits_let_the_first_samples_finish_before_the_last_ones_start():
    order = QueueDriver(create_chains(80, 4)).run_tasks(audit=True, duration_s=1)
    assert sum(task_id.endswith("-3") for task_id in order[:40]) == 10


def test_slow_audits_merge_the_waves():
    driver = QueueDriver(create_chains(80, 4))
    driver.record_unrelated_verdicts(1, 0, turnaround_s=100)
    order = driver.run_tasks(audit=True, duration_s=1)
    assert [task_id[-1] for task_id in order] == sorted("0123" * 80)


def test_longest_chain_is_in_the_first_wave():
    assert QueueDriver(create_chains(800, 2) | create_chain("long", 20)).run_tasks(audit=True)[0] == "long-0"


def test_partition_too_deep_for_analysis_is_ranked_by_height():
    order = QueueDriver(create_chain("short", 1) | create_chain("long", MAX_ANALYZED_HEIGHTS + 2)).run_tasks(audit=True)
    assert order.index("short-0") > MAX_ANALYZED_HEIGHTS


def get_chain_step(task_id):
    return {"step": task_id.split("-")[0]}


def get_sample_fields(task_id, last_cpus=1):
    group, step = task_id.split("-")
    return {"group": group, "step": step, "cpus": last_cpus if step == "3" else 1}


def test_short_chain_overtakes_once_its_tasks_prove_long():
    chains = create_chain("bulk", 10) | create_chain("database", 3)
    durations_s = {"bulk-0": 0.1, "database-0": 0.1}
    driver = QueueDriver(chains, get_fields=get_chain_step, durations_s=durations_s)
    driver.record_durations({"database-1": 40})
    driver.queue.update_ranks()
    assert driver.run_tasks()[:3] == ["database-0", "database-1", "database-2"]
    assert QueueDriver(chains, get_fields=get_chain_step, durations_s=durations_s).run_tasks()[0] == "bulk-0"


def test_one_task_of_an_unknown_step_launches_first():
    tasks = create_chain("bulk", 10) | {"new-0": [], "new-1": []}
    order = QueueDriver(tasks, get_fields=get_chain_step, durations_s={"bulk-0": 5}).run_tasks()
    assert order[:2] == ["new-0", "bulk-0"]


def test_unknown_step_is_not_presumed_short():
    tasks = create_chain("known", 3) | create_chain("new", 6)
    order = QueueDriver(tasks, get_fields=get_chain_step, durations_s={"known-0": 100}).run_tasks()
    assert order[:3] == ["new-0", "new-1", "new-2"]


@pytest.mark.parametrize(("last_cpus", "is_overlapping"), [(1, False), (8, True)])
def test_groups_are_staggered_if_their_steps_have_different_needs(last_cpus, is_overlapping):
    driver = QueueDriver(
        create_chains(80, 4),
        get_fields=lambda task_id: get_sample_fields(task_id, last_cpus),
        durations_s=dict.fromkeys(create_chain("s0", 4), 0.1),
    )
    driver.record_unrelated_verdicts(1, 0, turnaround_s=100)
    order = driver.run_tasks(audit=True, duration_s=1)
    assert (order.index("s20-3") < order.index("s79-0")) == is_overlapping


def test_short_branch_that_reads_a_commands_output_launches_with_the_long_one():
    inputs_by_id = {"bam": [], "long0": ["bam"], "long1": ["long0"], "long2": ["long1"], "short": ["bam"]}
    inputs_by_id |= {"long3": ["long2"]}
    partition = QueueDriver(inputs_by_id, get_fields=lambda _: {"step": "step", "command": ":", "outputs": ["output"]})
    assert set(partition.run_tasks(audit=True)[:3]) == {"bam", "long0", "short"}


def order_samples(task_s, output_size=0, **options):
    """Return the launches of 80 samples of 8 tasks, whose verdicts take 8 s and are too slow for waves."""
    durations_s = dict.fromkeys(create_chain("s0", 8), task_s)
    driver = QueueDriver(create_chains(80, 8), get_fields=get_sample_fields, durations_s=durations_s, **options)
    driver.record_durations(durations_s, bytes(output_size))
    driver.queue.update_ranks()
    driver.record_unrelated_verdicts(1, 0, turnaround_s=100)
    return driver.run_tasks(audit=True, duration_s=0.1)


@pytest.mark.parametrize(
    ("task_s", "output_size", "is_overlapping"),
    [(0.1, 1 << 20, True), (0.1, MAX_INLINE_BYTES, False), (5, 1 << 20, False)],
)
def test_groups_of_short_tasks_with_large_outputs_start_apart_and_end_together(task_s, output_size, is_overlapping):
    order = order_samples(task_s, output_size)
    assert (order.index("s1-2") < order.index("s79-0")) == is_overlapping
    assert order.index("s1-7") > order.index("s79-6")


def test_ordered_groups_finish_in_turn_and_leave_time_between_their_tasks():
    order = order_samples(0.1, order="groups")
    assert [task_id for task_id in order if task_id.endswith("-7")] == [f"s{index}-7" for index in range(80)]
    assert order.index("s40-7") < 0.6 * len(order)
    assert order.index("s40-7") - order.index("s40-6") >= 5
