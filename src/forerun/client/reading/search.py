"""Finds a group in many jobs, at the cost of one small blob for each."""

from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from forerun.client.reading.names import PartitionNameIndex
from forerun.concurrency import split_batches
from forerun.errors import BlobUnavailableError
from forerun.sink.client import SinkClient
from forerun.sink.manifests import read_manifests
from forerun.sink.records import JobRecord

JOBS_PER_READ = 256


class GroupMatches(NamedTuple):
    job: JobRecord
    has_exact_match: bool
    groups: list[str]  # Sorted: the other groups that contain the text, ignoring the case of ASCII letters.


async def search_groups(sink: SinkClient, jobs: Iterable[JobRecord], text: str, limit: int) -> list[GroupMatches]:
    """Return, in the order of jobs, those with a group that contains text, each with at most limit inexact matches.

    A job that is deleted meanwhile is left out. Raises BlobUnavailableError if the names of another are unreadable.
    """
    found = []
    for page in split_batches((job for job in jobs if job.group_count != 0), JOBS_PER_READ):
        blobs: dict[bytes, bytes] = {}
        with suppress(BlobUnavailableError):
            blobs = await sink.blobs.read_blobs({job.group_names_digest for job in page} - {b""})
        for job in page:
            parts = [blobs[job.group_names_digest]] if job.group_names_digest in blobs else await _read_names(sink, job)
            tables = [PartitionNameIndex(blob).group_names for blob in parts]
            matches = {name for table in tables for name in islice(table.iterate_matches(text), limit + 1)}
            if matches:
                has_exact_match = any(table.find_index(text) is not None for table in tables)
                found.append(GroupMatches(job, has_exact_match, sorted(matches - {text})[:limit]))
    return found


async def _read_names(sink: SinkClient, job: JobRecord) -> list[bytes]:
    """Return blobs with the job's group names, or none if the job has been deleted."""
    try:
        digests = [job.group_names_digest]
        if not job.group_names_digest:
            manifests = await read_manifests(job, sink.read_blobs)  # Those of an earlier release have no such blob.
            digests = [each.group_names_digest for each in manifests if each.group_names_digest] or manifests[
                0
            ].names_digests
        return list((await sink.blobs.read_blobs(digests)).values())
    except BlobUnavailableError:
        if (current := await sink.find_job(job.id)) and current.key == job.key:
            raise
        return []
