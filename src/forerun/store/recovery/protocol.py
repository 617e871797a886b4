"""The requests of `forerun recover`, which a store answers in every state, and those of a store that has moved."""

import os

from msgspec import Struct, field

from forerun.store.ordering.position import Head
from forerun.store.ordering.startup import MemberReport


class DescribeCopy(Struct, tag=True):
    """Answered by CopySummary, unless the store's disk hangs."""


class CopySummary(Struct, frozen=True):
    report: MemberReport  # As if the store's member had stopped.
    content: str  # The jobs and results in the copy, for the operator.


class OverrideStart(Struct, tag=True):
    """Sets the arguments excluded and chosen of decide_start, for the present outage only."""

    excluded_stores: list[str]
    chosen_head: Head | None = None
    missing_stores: list[str] = []  # Those whose disks are absent, empty or damaged.
    request_id: str = field(default_factory=lambda: os.urandom(16).hex())


class CheckHistory(Struct, tag=True):
    """Answered by whether the history of the stores' majority has every change of the copy with head."""

    head: Head


class ReportSetAsideCopy(Struct, tag=True):
    """Answered once the store has durably noted a copy that a moved store has set aside."""

    location: str  # HOST:PATH
