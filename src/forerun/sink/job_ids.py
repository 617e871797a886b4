"""The rule for job ids, which clients and stores both apply."""

from forerun.errors import InvalidInputError

MAX_JOB_ID_LENGTH = 200


def check_job_id(job_id: str) -> None:
    if not 1 <= len(job_id) <= MAX_JOB_ID_LENGTH or not job_id.isprintable():
        raise InvalidInputError(
            f"job id {job_id[: MAX_JOB_ID_LENGTH + 1]!r} must have 1 to {MAX_JOB_ID_LENGTH} printable characters"
        )
