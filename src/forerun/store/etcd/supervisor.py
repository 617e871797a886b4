"""Runs a store's etcd member according to the decisions of startup.py."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

from forerun.blobs.files import DiskFullError
from forerun.blocking import run_blocking
from forerun.config import ClusterConfig, EtcdCredentials, NodeConfig
from forerun.errors import ClusterUnavailableError, ForerunError
from forerun.net.rpc import InternalError
from forerun.sink.pool import StoreLink, StorePool
from forerun.sink.protocol import AdmitMember, GetMemberReport, PromoteMember
from forerun.sink.tasks import run_until_first
from forerun.store.etcd import startup
from forerun.store.etcd.client import ABSENT_KEY, EtcdClient, EtcdError, EtcdMember, delete_key, get_key
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.etcd.process import build_flags, find_etcd, get_peer_url, run_with_etcd
from forerun.store.etcd.startup import Bootstrap, Join, MemberReport, Recover, Reports, Wait
from forerun.store.etcd.wal import MemberLog, remove_other_members

logger = logging.getLogger(__name__)

_PROBE_INTERVAL_S = 0.25
_PROBE_TIMEOUT_S = 0.4
_REPEATED_PROBE_TIMEOUT_S = 1.5
_POLL_INTERVAL_S = 0.02
_MAX_POLL_INTERVAL_S = 0.5
_REPORT_TIMEOUT_S = 1.0
_MAX_RESTART_DELAY_S = 5.0
_JOIN_TIMEOUT_S = 60.0
_STALL_TIMEOUT_S = 0.15


@dataclass
class _StartPlan:
    directory: Path
    flags: dict[str, str]
    sponsor: StoreLink | None = None  # The store that added the member as a learner; None for a cluster of one.
    learner_id: int = 0
    is_serving: bool = False


class Supervisor:
    def __init__(
        self, config: ClusterConfig, node: NodeConfig, credentials: EtcdCredentials, etcd: EtcdClient, pool: StorePool
    ) -> None:
        self.report = MemberReport("inspecting")
        self.wait_reason = "starting"
        self.excluded_stores: set[str] = set()
        self.start_count = 0
        self._config = config
        self._store = config.get_member(node.name)
        self._may_bootstrap = node.bootstrap
        self._flags = build_flags(self._store, node.listen_host, credentials)
        self._directories = MemberDirectories(node.data_dir / "etcd")
        self._etcd = etcd
        self._pool = pool

    async def run_member(self, serve: Callable[[], Coroutine[Any, Any, NoReturn]]) -> NoReturn:
        """Keep the member running. serve runs while it is a voter of a cluster that has had a majority of stores."""
        program = await asyncio.to_thread(find_etcd)
        delay_s = _POLL_INTERVAL_S
        while True:
            started_at = time.monotonic()
            try:
                reason = await self._run_member_once(program, serve)
            except (ClusterUnavailableError, DiskFullError, InternalError, OSError) as error:
                reason = f"the etcd member failed: {error}"
            self.report = MemberReport("inspecting")
            self._set_wait_reason(reason)
            has_failed_early = time.monotonic() - started_at < _MAX_RESTART_DELAY_S
            delay_s = min(2 * delay_s, _MAX_RESTART_DELAY_S) if has_failed_early else _POLL_INTERVAL_S
            await asyncio.sleep(delay_s)

    async def admit_member(self, name: str) -> list[EtcdMember]:
        """Replace the stopped member of store name with a learner, and return the new membership."""
        peer_url = get_peer_url(self._config.get_member(name))
        await self._etcd.read_ranges(get_key(ABSENT_KEY))  # Brings the local view of the membership up to date.
        members = await self._etcd.list_members()
        if await self._fetch_phase(name) != "joining":  # A delayed request must not remove a running member.
            raise ClusterUnavailableError(f"{self._store.name} cannot confirm that {name} is joining")
        for member in sorted(members, key=lambda member: not member.is_learner):
            is_replaced = member.name == name or peer_url in member.peer_urls
            if member.is_learner and not is_replaced and not await self._is_learner_abandoned(member):
                raise ClusterUnavailableError("another store is joining")
            if member.is_learner or is_replaced:
                await self._etcd.remove_member(member.id)
        return await self._etcd.add_learner(peer_url)

    async def _is_learner_abandoned(self, learner: EtcdMember) -> bool:
        """etcd admits one learner at a time, so that of a store that crashed while joining would block the others."""
        for store in self._config.stores:
            if get_peer_url(store) in learner.peer_urls:
                return await self._fetch_phase(store.name) not in ("joining", "running")
        return True

    async def _run_member_once(self, program: Path, serve: Callable[[], Coroutine[Any, Any, NoReturn]]) -> str:
        """Start the member, and return the reason why it stopped."""
        log = await run_blocking(self._directories.find_newest_log)
        await run_blocking(self._directories.delete_other_directories, log.data_dir if log else None)
        plan = await self._plan_start(log)
        self.report = MemberReport("joining")
        self.start_count += 1
        flags = {**self._flags, **plan.flags, "data-dir": plan.directory}

        async def operate_member() -> str:
            await self._become_voter(plan)
            try:
                return await run_until_first(self._monitor_quorum(), self._serve_with_majority(serve))
            finally:
                self.report = MemberReport("inspecting")

        reason = await run_with_etcd(
            program, flags, lambda: run_until_first(operate_member(), self._detect_stall(plan))
        )
        return reason or await run_with_etcd(program, flags, operate_member)

    async def _detect_stall(self, plan: _StartPlan) -> None:
        """Return if a learner has installed a snapshot but does not serve. Restarting its process ends the stall.

        etcd serves once it has applied an entry of its own. If the snapshot covers that entry, it waits for 6 s.
        """
        while plan.sponsor and not plan.is_serving:
            has_snapshot = self._directories.has_installed_snapshot(plan.directory)
            await asyncio.sleep(_STALL_TIMEOUT_S if has_snapshot else _POLL_INTERVAL_S)
            if has_snapshot and not plan.is_serving:
                return
        await asyncio.Event().wait()

    async def _plan_start(self, log: MemberLog | None) -> _StartPlan:
        position, cluster_id = (log.position, log.cluster_id) if log else (None, 0)
        self.report = MemberReport("stopped", secrets.randbits(63), False, position, cluster_id, self._may_bootstrap)
        started_at = time.monotonic()
        while True:
            reports = await self._collect_reports()
            match startup.decide_start(self._store.name, reports, self.excluded_stores):
                case Join(sponsors):
                    if plan := await self._plan_join(self._pool.links[secrets.choice(sponsors)]):
                        return plan
                case Recover(term_increment) if log and await self._collect_reports() == reports:
                    self._set_wait_reason(f"recovering the cluster from {log.position}")
                    self.report = MemberReport("joining")
                    await run_blocking(remove_other_members, log, term_increment)
                    return _StartPlan(log.data_dir, self._build_cluster_flags("existing"))
                case Bootstrap() if await self._collect_reports() == reports:
                    self._set_wait_reason("creating a new cluster")
                    flags = self._build_cluster_flags("new") | {"initial-cluster-token": secrets.token_hex(16)}
                    return _StartPlan(await run_blocking(self._directories.allocate_directory), flags)
                case Wait(reason):
                    self._set_wait_reason(reason)
            await asyncio.sleep(min(_POLL_INTERVAL_S * (1 + time.monotonic() - started_at), _MAX_POLL_INTERVAL_S))

    async def _plan_join(self, sponsor: StoreLink) -> _StartPlan | None:
        stopped_report = self.report
        try:
            directory = await run_blocking(self._directories.allocate_directory)
            self.report = MemberReport("joining")
            members: list[EtcdMember] = await sponsor.call(AdmitMember(self._store.name), list[EtcdMember])
        except (ClusterUnavailableError, DiskFullError) as error:
            self.report = stopped_report
            self._set_wait_reason(f"cannot join the cluster yet: {error}")
            return None
        self._set_wait_reason(f"joining the cluster through {sponsor.name}")
        (learner,) = (member for member in members if get_peer_url(self._store) in member.peer_urls)
        members.remove(learner)
        return _StartPlan(directory, self._build_cluster_flags("existing", members), sponsor, learner.id)

    def _build_cluster_flags(self, state: str, others: Sequence[EtcdMember] = ()) -> dict[str, str]:
        urls = [f"{self._store.name}={get_peer_url(self._store)}"]
        urls += [f"{member.name or member.id}={member.peer_urls[0]}" for member in others]
        return {"initial-cluster-state": state, "initial-cluster": ",".join(urls)}

    async def _become_voter(self, plan: _StartPlan) -> None:
        # etcd serves clients once it has applied an entry of its own, and with it every earlier entry.
        await self._retry_join_step(self._etcd.get_status, plan.sponsor)
        plan.is_serving = True
        await run_blocking(self._directories.sync_directory, plan.directory)
        if sponsor := plan.sponsor:
            await self._retry_join_step(lambda: self._promote_learner(sponsor, plan.learner_id), sponsor)
        else:
            await self._retry_join_step(self._update_peer_url, None)
        # etcd applies an entry while it flushes it, so only the second write proves that the first is on this disk.
        for _ in range(2):
            await self._retry_join_step(lambda: self._etcd.run_transaction([], [delete_key(ABSENT_KEY)]), plan.sponsor)
        self._may_bootstrap = False
        self.report = MemberReport("running", has_quorum=True)
        await run_blocking(self._directories.delete_other_directories, plan.directory)

    async def _promote_learner(self, sponsor: StoreLink, learner_id: int) -> None:
        if (await self._etcd.get_status()).is_learner:
            await sponsor.call(PromoteMember(learner_id), None)

    async def _update_peer_url(self) -> None:
        """Correct the address of a recovered member, which the operator may have changed since it stopped."""
        for member in await self._etcd.list_members():
            if member.peer_urls != [get_peer_url(self._store)] and member.name == self._store.name:
                await self._etcd.update_member(member.id, get_peer_url(self._store))

    async def _retry_join_step(self, step: Callable[[], Awaitable[object]], sponsor: StoreLink | None) -> None:
        deadline = time.monotonic() + _JOIN_TIMEOUT_S
        while True:
            try:
                await step()
                return
            except EtcdError:
                if time.monotonic() > deadline or (sponsor and await self._fetch_phase(sponsor.name) != "running"):
                    raise
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _serve_with_majority(self, serve: Callable[[], Coroutine[Any, Any, NoReturn]]) -> NoReturn:
        while len(await self._list_voters()) < self._pool.majority:
            self._set_wait_reason("waiting for a majority of stores to join")
            await asyncio.sleep(_POLL_INTERVAL_S)
        await serve()

    async def _monitor_quorum(self) -> str:
        """Probe the quorum until the member should stop."""
        stalled_count = 0
        voters = await self._list_voters()
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if await self._probe_quorum():
                stalled_count = 0
                continue
            with suppress(EtcdError):
                voters = await self._list_voters()
            reports = await self._collect_reports()
            stalled_count = stalled_count + 1 if startup.can_restart(reports, self.excluded_stores) else 0
            if startup.should_stop(reports, self.excluded_stores, voters, stalled_count):
                return "stopped the etcd member, which cannot regain a quorum"
            self._set_wait_reason(startup.describe_lost_quorum(reports))

    async def _probe_quorum(self) -> bool:
        """Return whether a linearizable read succeeds. After a failure the timeout is longer, for a slow disk."""
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT_S if self.report.has_quorum else _REPEATED_PROBE_TIMEOUT_S):
                await self._etcd.read_ranges(get_key(ABSENT_KEY))
            self.report = MemberReport("running", has_quorum=True)
        except (EtcdError, TimeoutError):
            self.report = MemberReport("running", has_quorum=False)
        return self.report.has_quorum

    async def _list_voters(self) -> list[str]:
        return [member.name for member in await self._etcd.list_members() if not member.is_learner]

    async def _collect_reports(self) -> Reports:
        reports = await asyncio.gather(*map(self._fetch_report, self._pool.links))
        return dict(zip(self._pool.links, reports, strict=True))

    async def _fetch_phase(self, name: str) -> startup.MemberPhase | None:
        report = await self._fetch_report(name)
        return report.phase if report else None

    async def _fetch_report(self, name: str) -> MemberReport | None:
        if name == self._store.name:
            return self.report
        try:
            return await self._pool.links[name].client.call(GetMemberReport(), MemberReport, _REPORT_TIMEOUT_S)
        except ForerunError:
            return None

    def _set_wait_reason(self, reason: str) -> None:
        if reason != self.wait_reason:
            logger.info("%s", reason)
        self.wait_reason = reason
