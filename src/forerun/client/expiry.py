"""Selects the jobs that a deletion affects."""

import time
from collections.abc import AsyncIterator

from msgspec import Struct

from forerun.errors import AccessDeniedError, InvalidInputError
from forerun.net.access import SUBMITTERS
from forerun.sink.client import SinkClient
from forerun.sink.protocol import JobProgress
from forerun.sink.records import JobRecord, JobState

_DAY_S = 86_400


class DeletedJob(Struct, frozen=True):
    """A job that was deleted or lost its files, or that would in a dry run."""

    job_id: str
    name: str
    state: JobState
    age_days: float  # Since its last commit, or else its submission.


async def delete_job(sink: SinkClient, job_id: str, files_only: bool, dry_run: bool) -> DeletedJob:
    progress = await sink.get_job(job_id)
    if dry_run:
        (await sink.get_user()).check_job_owner(job_id, progress[0].submitter)
    if progress[0].state == "running":
        raise InvalidInputError(f"job {job_id!r} is running; cancel it before you delete it")
    if not (dry_run or await sink.delete_run(progress[0], files_only)):
        raise InvalidInputError(f"job {job_id!r} was retried or deleted meanwhile, and was left as it is")
    return _describe_job(progress)


async def delete_old_jobs(sink: SinkClient, days: float, files_only: bool, dry_run: bool) -> AsyncIterator[DeletedJob]:
    """Yield each job after its deletion, oldest first. One that runs, or is retried or replaced meanwhile, stays."""
    if isinstance(days, bool) or not isinstance(days, int | float) or not days >= 0:
        raise InvalidInputError(f"days must be a number of at least 0; found {days!r}")
    (user := await sink.get_user()).check_permission(SUBMITTERS, "delete jobs")
    for job in await sink.list_jobs_by_submission():
        if not user.may_change_job(job.submitter):
            continue
        if job.state == "running" or (files_only and job.has_expired_files) or _get_age_days(job.submitted_at) < days:
            continue
        try:
            progress = await sink.get_job(job.id)
            is_due = progress[0] == job and (deleted := _describe_job(progress)).age_days >= days
            if is_due and (dry_run or await sink.delete_run(job, files_only)):
                yield deleted
        except AccessDeniedError:
            raise
        except InvalidInputError:
            pass  # Another client has deleted it.


def check_files_kept(job: JobRecord, action: str) -> None:
    if job.has_expired_files:
        raise InvalidInputError(
            f"cannot {action}: the files of job {job.id!r} were deleted, and only its ledger was kept; "
            "`forerun restore --job JOB_ID --number N` loads them from an earlier backup"
        )


def _describe_job(progress: JobProgress) -> DeletedJob:
    job, summaries = progress
    last_time = max([job.submitted_at, *(summary.committed_at for summary in summaries)])
    return DeletedJob(job.id, job.name, job.state, _get_age_days(last_time))


def _get_age_days(unix_time: float) -> float:
    return max(time.time() - unix_time, 0) / _DAY_S
