from itertools import product

import pytest

from forerun.sink.heartbeats import merge_heartbeats
from forerun.sink.records import Heartbeat
from forerun.store.etcd.startup import (
    OVERRIDE_TERM_INCREMENT,
    RECOVERY_TERM_INCREMENT,
    STALLED_PROBE_COUNT,
    Bootstrap,
    Join,
    MemberReport,
    Recover,
    Wait,
    decide_start,
    should_stop,
)
from forerun.store.etcd.wal import LogPosition

EMPTY = MemberReport("stopped")
FOUNDER = MemberReport("stopped", may_bootstrap=True)
ISOLATED = MemberReport("running")
HEALTHY = MemberReport("running", has_quorum=True)


def create_report(term, index, cluster_id=1):
    return MemberReport("stopped", position=LogPosition(term, index), cluster_id=cluster_id)


OLD, NEW = create_report(2, 90), create_report(3, 10)


def name_reports(reports):
    return dict(zip("abcde", reports, strict=False))


@pytest.mark.parametrize(
    ("reports", "excluded", "expected"),
    [
        ((NEW, HEALTHY, None), "", Join(["b"])),
        ((NEW, OLD, EMPTY), "", Recover(RECOVERY_TERM_INCREMENT)),
        ((NEW, OLD, None), "c", Recover(OVERRIDE_TERM_INCREMENT)),
        ((FOUNDER, EMPTY, FOUNDER), "", Bootstrap()),
        ((NEW, OLD, None), "", "waiting for c, which may hold"),
        ((NEW, None, None), "bc", "waiting for b, c, which may hold"),
        ((OLD, OLD, NEW), "c", "waiting for c, which holds"),
        ((FOUNDER, FOUNDER, OLD), "", "waiting for c, which holds"),
        ((FOUNDER, FOUNDER, None), "", "waiting for c, which may hold"),
        ((NEW, OLD, ISOLATED), "", "waiting for c to reach a quorum"),
        ((EMPTY, EMPTY, EMPTY), "", "no store holds a log"),
        ((NEW, OLD, create_report(1, 1, cluster_id=2)), "", "different etcd clusters"),
    ],
)
def test_start_decision(reports, excluded, expected):
    decision = decide_start("a", name_reports(reports), set(excluded))
    assert expected in decision.reason if isinstance(expected, str) else decision == expected


def test_exactly_one_store_starts_a_stopped_cluster():
    for reports in map(name_reports, product([FOUNDER, OLD, NEW], repeat=5)):
        (starter,) = (name for name in reports if not isinstance(decide_start(name, reports), Wait))
        assert reports[starter] == next(report for report in (NEW, OLD, FOUNDER) if report in reports.values())


@pytest.mark.parametrize(
    ("others", "voters", "stalled_count", "expected"),
    [
        ((OLD, OLD), "abc", 1, True),
        ((OLD, ISOLATED), "ab", 1, True),
        ((OLD, ISOLATED), "abc", 1, False),  # An election is in progress.
        ((OLD, ISOLATED), "abc", STALLED_PROBE_COUNT, True),
        ((HEALTHY, None), "abc", 1, False),
        ((HEALTHY, None), "abc", STALLED_PROBE_COUNT, True),
        ((OLD, None), "abc", STALLED_PROBE_COUNT, False),  # Store c may only be cut off.
    ],
)
def test_stop_decision(others, voters, stalled_count, expected):
    assert should_stop(name_reports([ISOLATED, *others]), (), set(voters), stalled_count) == expected


def test_merged_heartbeats_never_go_back_within_an_incarnation():
    delayed_reply = {"a": (Heartbeat(1, 3, 0), 0.0), "b": (Heartbeat(1, 9, 0), 5.0)}
    other_reply = {"a": (Heartbeat(1, 4, 0), 1.0), "b": (Heartbeat(2, 1, 0), 0.1)}
    merged = merge_heartbeats([delayed_reply, other_reply], {"a": Heartbeat(1, 5, 0), "b": Heartbeat(1, 9, 0)})
    assert merged == {"a": Heartbeat(1, 5, 0), "b": Heartbeat(2, 1, 0)}
