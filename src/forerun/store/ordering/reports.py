"""This store's MemberReport, and the collection of the others'."""

import asyncio
import logging
import os
from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.sink.pool import StorePool
from forerun.store.ordering.position import Head
from forerun.store.ordering.protocol import GetMemberReport
from forerun.store.ordering.startup import MemberReport, Reports
from forerun.store.ordering.watchdog import DiskWatchdog

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.02
_REPORT_TIMEOUT_S = 1.0


class ReportExchange:
    def __init__(
        self, name: str, may_bootstrap: bool, etcd_version: int, pool: StorePool, watchdog: DiskWatchdog
    ) -> None:
        self.report = MemberReport("inspecting", may_bootstrap=may_bootstrap, etcd_version=etcd_version)
        self.process_id = os.urandom(16)
        self.wait_reason = "starting"
        self.excluded_stores: set[str] = set()  # By the operator, for the present outage.
        self.chosen_head: Head | None = None  # Likewise.
        self._name = name
        self._watchdog = watchdog
        self._pool = pool

    def get_own_report(self) -> MemberReport:
        """A store that can take no step because its disk hangs counts as absent, so that the others need not wait."""
        if not self.report.has_quorum and (stall := self._watchdog.describe_stall()):
            raise ClusterUnavailableError(stall)
        return self.report

    def set_report(self, report: MemberReport) -> None:
        self.report = report

    def update_report(self, **fields: Any) -> None:
        self.report = replace(self.report, **fields)

    def set_wait_reason(self, reason: str) -> None:
        if reason != self.wait_reason:
            logger.info("%s", reason)
        self.wait_reason = reason

    async def collect_reports(self, names: Collection[str] | None = None) -> Reports:
        """Return the reports of names, by default of every store."""
        names = self._pool.links if names is None else names
        return dict(zip(names, await asyncio.gather(*map(self._fetch_report, names)), strict=True))

    async def _fetch_report(self, name: str) -> MemberReport | None:
        if name == self._name:
            return self.report
        if (link := self._pool.links.get(name)) is None:
            return None
        try:
            report: MemberReport = await link.client.call(GetMemberReport(), MemberReport, _REPORT_TIMEOUT_S)
        except ForerunError:
            return None
        return None if report.phase == "inspecting" and name in self.excluded_stores else report
