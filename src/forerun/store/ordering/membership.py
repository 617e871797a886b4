"""What a store with a quorum does for one that joins its etcd cluster."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Collection

from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError
from forerun.sink.pool import StorePool
from forerun.store.etcd.client import EtcdClient, EtcdMember
from forerun.store.etcd.process import SNAPSHOT_INTERVAL_ENTRIES, get_peer_url
from forerun.store.ordering.protocol import GetProcessId
from forerun.store.ordering.startup import Reports, Wait, decide_admission

_QUORUM_TIMEOUT_S = 1.5  # A store that waits for its admission delays a cold start.


class EtcdMembership:
    def __init__(
        self,
        config: ClusterConfig,
        name: str,
        etcd: EtcdClient,
        pool: StorePool,
        collect_reports: Callable[[Collection[str]], Awaitable[Reports]],
    ) -> None:
        self._config = config
        self._name = name
        self._etcd = etcd
        self._collect_reports = collect_reports
        self._pool = pool

    async def list_members(self) -> dict[str, EtcdMember]:
        """Return the members by store name. A learner that has not started yet is known only by its address."""
        members = await self._etcd.list_members()
        names = {get_peer_url(store): store.name for store in self._config.get_membership().stores}
        return {member.name or names.get(member.peer_urls[0], ""): member for member in members}

    async def admit_member(self, name: str, process_id: bytes) -> list[EtcdMember]:
        """Replace the stopped member of store name with a learner, and return the new membership."""
        link = self._pool.links[name]
        if await link.client.call(GetProcessId(), bytes, _QUORUM_TIMEOUT_S) != process_id:
            raise ClusterUnavailableError(f"{name} is at {link.address}, where another process answers")
        try:
            async with asyncio.timeout(_QUORUM_TIMEOUT_S):
                await self._etcd.probe_quorum()  # Brings the local view of the membership up to date.
        except TimeoutError:
            raise ClusterUnavailableError(f"{self._name} has lost its quorum") from None
        members = await self.list_members()
        # A member that never started at a store's previous address has no name. It is removed like a crashed learner.
        is_learner = {store: member.is_learner or not store for store, member in members.items()}
        reports = await self._collect_reports({self._name, name, *(store for store in members if is_learner[store])})
        own = reports[self._name]
        decision = decide_admission(name, own.generation if own else 0, is_learner, reports)
        if isinstance(decision, Wait):
            raise ClusterUnavailableError(decision.reason)
        for store in decision:
            await self._etcd.remove_member(members[store].id)
        return await self._etcd.add_learner(get_peer_url(self._config.get_member(name)))

    async def promote_member(self, member_id: int) -> bool:
        """Return whether etcd's log is long enough for the member to have received a snapshot."""
        if not any(member.id == member_id and not member.is_learner for member in await self._etcd.list_members()):
            await self._etcd.promote_member(member_id)
        return (await self._etcd.get_status()).raft_index > SNAPSHOT_INTERVAL_ENTRIES

    async def yield_leadership(self) -> None:
        """A learner receives the leader's database, so a leader with a damaged one would fail every join."""
        if (await self._etcd.get_status()).is_leader:
            members = await self.list_members()
            reports = await self._collect_reports(members.keys() - {self._name})
            if successors := [members[store].id for store, report in reports.items() if report and report.has_quorum]:
                await self._etcd.transfer_leadership(secrets.choice(successors))
