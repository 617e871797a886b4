"""Which workers read a shared source, and whose copies the others get."""

import pytest

from forerun.messages.sources import FindSource, SourceReport
from forerun.messages.worker import Hello
from forerun.partition.failures.retries import Site
from forerun.placement.registry import Worker
from forerun.scheduler.sources import SourceTracker

TIMEOUT_S = 10


class Fleet:
    """A worker's name starts with its failure domain."""

    def __init__(self):
        self.workers, self.advice, self.now = {}, {}, 0
        self._tracker = SourceTracker(self.advice.__setitem__)

    def find_source(self, name):
        worker = self.workers.setdefault(name, Worker(Hello(name, name[0], 1, 1, name), Site(name, name[0], name[0])))
        worker.is_responsive = True
        self._tracker.receive_message(worker, FindSource(1, b"key", TIMEOUT_S), self.now)
        return self.advice[name]

    def report_digest(self, name, digest, has_read=True):
        self._tracker.receive_message(self.workers[name], SourceReport(1, b"key", digest, has_read), self.now)

    def list_readers(self):
        return [name for name, advice in self.advice.items() if advice.may_read]


def test_six_hundred_workers_copy_from_the_two_that_have_read():
    fleet = Fleet()
    names = ["a", "b", *(f"c{index}" for index in range(598))]
    for name in names:
        fleet.find_source(name)
    fleet.report_digest("a", b"right")
    assert not any(advice.holders or advice.digest for advice in fleet.advice.values())
    fleet.report_digest("b", b"right")
    assert fleet.list_readers() == ["a", "b"]
    assert {(fleet.advice[name].digest, *fleet.advice[name].holders) for name in names[2:]} == {(b"right", "b", "a")}


@pytest.mark.parametrize(("second_name", "second_digest"), [("a2", b"wrong"), ("b", b"right"), ("b", b"")])
def test_copy_is_offered_only_once_two_domains_have_read_its_digest(second_name, second_digest):
    fleet = Fleet()
    for name in "a1", second_name, "c", "d", "e":
        fleet.find_source(name)
    fleet.report_digest("a1", b"wrong")
    fleet.report_digest(second_name, second_digest)
    assert fleet.list_readers() == ["a1", second_name, "c"] and not fleet.advice["e"].digest
    fleet.report_digest("c", b"right")
    if fleet.advice["d"].may_read:
        fleet.report_digest("d", b"right")
    assert fleet.advice["e"].digest == b"right" and "a1" not in fleet.advice["e"].holders


def test_copy_from_another_worker_confirms_nothing():
    fleet = Fleet()
    for name, has_read in ("a", True), ("b", False):
        fleet.find_source(name)
        fleet.report_digest(name, b"wrong", has_read)
    assert fleet.find_source("c").may_read


@pytest.mark.parametrize("fault", ["slow", "absent"])
def test_reader_that_does_not_report_is_replaced(fault):
    fleet = Fleet()
    assert [fleet.find_source(name).may_read for name in "abc"] == [True, True, False]
    fleet.now += TIMEOUT_S * (fault == "slow")
    fleet.workers["a"].is_responsive = fault == "slow"
    assert fleet.find_source("c").may_read
