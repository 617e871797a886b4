from types import SimpleNamespace

from forerun.partition.failures.original_times import OriginalTimes
from forerun.partition.failures.retries import TaskHistory
from forerun.sink.records import CommitBatch

INPUT_TIME = 1_500_000_000.0


def test_every_clock_is_tried_with_the_present_input_time_before_the_original_one():
    """A command may fail with the original one, and an error does not advance to the next candidate."""
    tasks = SimpleNamespace(task_count=2, first_task=0, get_inputs=lambda _: [7])
    batch = CommitBatch(
        1, tasks=[0, 1], start_times=[INPUT_TIME + 100] * 2, reused_from={"old": [1]}, input_times={"old": INPUT_TIME}
    )
    times = OriginalTimes([batch], tasks)

    def list_candidates(vertex):
        history, candidates = TaskHistory(), []
        for mismatch_count in range(times.count_candidates(vertex)):
            history.mismatch_count = mismatch_count
            candidates.append(times.select_times(vertex, history, "worker"))
        return candidates

    executed = list_candidates(0)
    assert {input_time for _, input_time in executed} == {0}
    assert list_candidates(1) == executed + [(start_time, INPUT_TIME) for start_time, _ in executed]
