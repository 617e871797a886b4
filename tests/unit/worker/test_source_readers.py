"""Executions that wait for their sources do not keep others from the slots."""

from forerun.job.format.spec import CommandSpec, Source
from forerun.worker.slots.queue import EXTRA_PREPARING_COUNT
from tests.unit.worker.test_slots import WorkerHarness

PLAIN_SPEC = CommandSpec("task", 0, 0, "true", [], [], None)
READER_SPEC = CommandSpec("task", 0, 0, "true", [], [], None, sources=[Source("reads", b"key", [])])


def list_preparations(worker):
    return [call.args[0] for call in worker.effects.prepare_request.call_args_list]


def measure_space(worker):
    return worker.slots._grants.measure_space(worker.now)


def test_execution_without_sources_passes_readers_that_cannot_begin():
    worker, reader_limit = WorkerHarness(), 1 + EXTRA_PREPARING_COUNT
    for execution_id in range(reader_limit + 2):
        worker.dispatch_execution(execution_id, spec=READER_SPEC)
    worker.dispatch_execution(100, spec=PLAIN_SPEC)
    assert worker.list_called("prepare_request") == [*range(reader_limit), 100]

    first, *_, last = list_preparations(worker)
    worker.slots.end_preparation(last)
    assert worker.list_called("run_prepared") == [100]
    worker.slots.end_preparation(first)
    assert worker.list_called("prepare_request") == [*range(reader_limit), 100, reader_limit]


def test_grant_says_whether_readers_for_a_quarter_of_the_slots_are_preparing():
    worker = WorkerHarness(slots=8)
    for execution_id, spec in enumerate([READER_SPEC, PLAIN_SPEC, PLAIN_SPEC]):
        worker.dispatch_execution(execution_id, spec=spec)
    assert not measure_space(worker).awaits_sources
    worker.dispatch_execution(3, spec=READER_SPEC)
    assert measure_space(worker).awaits_sources
    worker.slots.end_preparation(list_preparations(worker)[0])
    assert not measure_space(worker).awaits_sources


def test_reader_leaves_its_slot_to_others_until_it_stalls():
    worker = WorkerHarness()
    worker.dispatch_execution(1, spec=READER_SPEC, duration_s=0.5, horizon_s=1)
    worker.run_until(2)
    list_preparations(worker)[0].record_download_progress(2)
    assert measure_space(worker).slots == 1
    worker.run_until(3.5)
    assert measure_space(worker).slots == 0
