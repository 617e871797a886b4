from unittest.mock import Mock

import pytest

from forerun.messages.worker import DropHolds, PartitionKey
from forerun.placement.replicas import ReplicaIndex

KEY = PartitionKey(1, 0)
DIGEST, OTHER_DIGEST = b"1" * 32, b"2" * 32


@pytest.fixture
def outbox():
    return Mock()


@pytest.fixture
def index(outbox):
    return ReplicaIndex(KEY, Mock(), outbox, lambda: 0)


@pytest.mark.parametrize("worker_count", range(1, 8))
def test_outputs_with_the_same_holders_change_separately(index, worker_count):
    workers = list("abcdefg"[:worker_count])
    for task in range(3):
        for worker in workers:
            index.add_hold(task, DIGEST, worker, is_complete=True)
    index.add_hold(0, DIGEST, "new", is_complete=False)
    index.drop_worker_holds("a", [(1, DIGEST)])
    assert [list(index.get_workers(task, DIGEST)) for task in range(3)] == [[*workers, "new"], workers[1:], workers]
    assert index.list_holds("a") == [(0, DIGEST), (2, DIGEST)]


def test_release_covers_every_output_of_a_task_and_only_own_holds(index, outbox):
    index.add_hold(0, DIGEST, "a", is_complete=True)
    index.add_hold(0, OTHER_DIGEST, "a", is_complete=True)
    index.add_holders(0, DIGEST, ["b"])
    index.drop_holds([0])
    outbox.defer_message.assert_called_once_with("a", DropHolds(KEY, [(0, OTHER_DIGEST), (0, DIGEST)]))


def test_holds_are_listed_once_after_many_releases(index):
    for task in range(5000):
        for _ in range(2):
            index.drop_holds([task])
            index.add_hold(task, DIGEST, "a", is_complete=True)
        index.drop_holds([task] if task % 1000 else [])
    assert len(index._held_tasks["a"]) < 2000
    assert index.list_holds("a") == [(task, DIGEST) for task in range(0, 5000, 1000)]


def test_report_of_a_reader_does_not_restore_a_copy_that_was_dropped_meanwhile():
    workers = {name: Mock(is_responsive=True) for name in "ab"}
    index = ReplicaIndex(KEY, Mock(workers=workers), Mock(), lambda: 0)
    for name, worker in workers.items():
        worker.name = name
        index.add_hold(0, DIGEST, name, is_complete=False)
    index.drop_worker_holds("a", [(0, DIGEST)])
    for name in workers:
        index.confirm_hold(0, DIGEST, name)
    assert index.list_holders(0, DIGEST) == ["b"]
    assert index.list_holds("a") == [(0, DIGEST)]
