"""The log of what users have done, and the check that a submitter changes only their own jobs."""

import time
from bisect import bisect_left

from forerun.net.access import User, UserRole
from forerun.sink.protocol import ListActions
from forerun.sink.records import Action, ActionKind, JobRecord
from forerun.store import tables
from forerun.store.ordering.replication import ReplicatedRecords


def create_action(kind: ActionKind, user: User, job_id: str | None = None) -> Action:
    return Action(kind, user.name, time.time(), job_id)


async def check_job_owner(records: ReplicatedRecords, user: User, job: JobRecord) -> None:
    """Trusts only job.key. The submitter of a key never changes, so the check outlasts the caller's write."""
    if user.role is UserRole.ADMIN:
        return
    reader = await records.read_records()
    assignment = tables.get_assignment(reader, job.key)
    stored = assignment.job if assignment else reader.get_record(tables.TOMBSTONES, tables.format_job_key(job.key))
    user.check_job_owner(job.id, stored.submitter if stored else None)


async def list_actions(records: ReplicatedRecords, request: ListActions) -> dict[str, Action]:
    reader = await records.read_records()
    keys = reader.list_keys(tables.ACTIONS)
    end_index = bisect_left(keys, request.before_key) if request.before_key else len(keys)
    return {key: reader.require_record(tables.ACTIONS, key) for key in keys[:end_index][-request.count :]}
