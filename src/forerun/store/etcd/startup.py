"""Decides when a store's etcd member starts and stops. Performs no I/O.

A disk may be old or empty and the store cannot tell, so a member never resumes its previous identity:

- If another store has a quorum, the member joins it as a new learner with an empty directory.
- Otherwise every member stops, and the one with the greatest log position recovers as a cluster of one, which the
  others join. Every acknowledged write is in some intact log, and so in the greatest.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Literal

from msgspec import Struct

from forerun.sink.quorum import compute_majority
from forerun.store.etcd.wal import LogPosition

# Consecutive failed quorum probes, each of about 2 s, after which a member that should have a quorum restarts.
STALLED_PROBE_COUNT = 8

# A recovered log must outrank every log that took no part in the recovery and whose term is unknown: that of a disk
# that returns later, and that of an excluded store, which may have begun recoveries of its own.
RECOVERY_TERM_INCREMENT = 1_000
OVERRIDE_TERM_INCREMENT = 1_000_000_000

MemberPhase = Literal["inspecting", "stopped", "joining", "running"]


class MemberReport(Struct, frozen=True):
    """What a supervisor tells the others about its member."""

    phase: MemberPhase
    nonce: int = 0  # Random for each stop, so equal reports prove that the member did not run between them.
    has_quorum: bool = False
    position: LogPosition | None = None  # Of a stopped member's log; None if it has no voter's log.
    cluster_id: int = 0
    may_bootstrap: bool = False


Reports = Mapping[str, MemberReport | None]  # Every store by name, this one included; None if it did not answer.


@dataclass(frozen=True)
class Join:
    sponsors: list[str]  # Stores that have a quorum.


@dataclass(frozen=True)
class Recover:
    """Restart this member's log as a cluster of one."""

    term_increment: int


@dataclass(frozen=True)
class Bootstrap:
    """Create an empty cluster of one."""


@dataclass(frozen=True)
class Wait:
    reason: str


StartDecision = Join | Recover | Bootstrap | Wait


def decide_start(name: str, reports: Reports, excluded: Collection[str] = ()) -> StartDecision:
    """Decide what the stopped member of store name does. The operator has declared the excluded stores lost.

    Act on Recover or Bootstrap only if a second collection returns equal reports. All members were then stopped at
    one instant, and no other store can reach either decision.
    """
    present = {store: report for store, report in reports.items() if report is not None}
    if sponsors := [store for store, report in present.items() if report.has_quorum]:
        return Join(sponsors)
    if absent := _list_required_absent_stores(reports, excluded):
        return Wait(_describe_absence(absent))
    if active := [store for store, report in present.items() if report.phase != "stopped"]:
        return Wait(f"waiting for {', '.join(active)} to reach a quorum or to report a log position")

    logs = {store: report.position for store, report in present.items() if report.position is not None}
    if len({present[store].cluster_id for store in logs}) > 1:
        return Wait(f"the data directories of {', '.join(logs)} belong to different etcd clusters")
    if logs:
        newest = max(sorted(logs), key=logs.__getitem__)
        increment = RECOVERY_TERM_INCREMENT if len(present) == len(reports) else OVERRIDE_TERM_INCREMENT
        return (
            Recover(increment)
            if newest == name
            else Wait(f"waiting for {newest}, which holds the newest log, to start")
        )
    founders = sorted(store for store, report in present.items() if report.may_bootstrap)
    if not founders:
        return Wait("no store holds a log; check the data directories, or create a new cluster with --bootstrap")
    return Bootstrap() if founders[0] == name else Wait(f"waiting for {founders[0]} to create the cluster")


def should_stop(reports: Reports, excluded: Collection[str], voters: Collection[str], stalled_count: int) -> bool:
    """Decide whether a running member without a quorum stops, so that it can join or recover.

    stalled_count is the number of consecutive failed probes for which can_restart held. Stopping is always safe,
    but a running member regains its quorum sooner and with fewer stores.
    """
    if not can_restart(reports, excluded):
        return False
    active = {store for store, report in reports.items() if report and report.phase in ("joining", "running")}
    is_quorum_possible = len(active.intersection(voters)) >= compute_majority(len(voters))
    return stalled_count >= STALLED_PROBE_COUNT or not (is_quorum_possible or _has_any_quorum(reports))


def can_restart(reports: Reports, excluded: Collection[str]) -> bool:
    """Return whether a member that stopped now could start again with the stores that answer."""
    return _has_any_quorum(reports) or not _list_required_absent_stores(reports, excluded)


def describe_lost_quorum(reports: Reports) -> str:
    if can_restart(reports, ()):
        return "the etcd member has no quorum"
    return _describe_absence(_list_required_absent_stores(reports, ()))


def _describe_absence(stores: list[str]) -> str:
    return (
        f"no quorum; waiting for {', '.join(stores)}, which may hold the newest log "
        "(for a store that is permanently lost, see `forerun recover --help`)"
    )


def _has_any_quorum(reports: Reports) -> bool:
    return any(report and report.has_quorum for report in reports.values())


def _list_required_absent_stores(reports: Reports, excluded: Collection[str]) -> list[str]:
    absent = [store for store, report in reports.items() if report is None]
    if len(reports) - len(absent) < compute_majority(len(reports)):
        return absent  # They could be running as a cluster of their own, whatever the operator believes.
    return [store for store in absent if store not in excluded]
