"""Enumerates the blobs that a job refers to, in bounded batches, apart from those in the cluster's S3 bucket."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from functools import cached_property, partial

from msgspec.structs import astuple

from forerun.concurrency import split_batches
from forerun.sink.blob_protocol import get_owning_bucket, get_result_bucket, get_retained_bucket, get_submission_bucket
from forerun.sink.formats import PublishedList, decode_kept_manifest, decode_published_list
from forerun.sink.list_parts import list_append_parts, list_object_parts
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.objects.names import parse_digests
from forerun.sink.protocol import LogEntry
from forerun.sink.records import JobRecord
from forerun.sink.retained import LISTS_PER_READ, BlobLoader, RetainedBlobFollower
from forerun.store.catalog import MAX_PAGE_ENTRIES, Catalog
from forerun.store.objects.references import read_submitted_names

# Takes a bucket and digests that belong in it. Returns those that no store holds.
Visitor = Callable[[str, list[bytes]], Awaitable[set[bytes]]]


class ReferenceCursor:
    """A position in the references of one job. A blob that lists others is visited before it is read."""

    def __init__(self, catalog: Catalog, read_blobs: BlobLoader) -> None:
        self._catalog = catalog
        self._read_blobs = read_blobs
        self._visited_sealed_digests: set[bytes] = set()
        self.log_lengths = Counter[int]()  # By partition: the number of visited entries.
        self._append_count = -1  # As of the last complete visit of the submissions.
        self._manifest_count = 0  # Of those whose blobs have been visited.

    @cached_property
    def retained(self) -> RetainedBlobFollower:
        return RetainedBlobFollower(self._catalog.read_logs, self._read_blobs, MAX_PAGE_ENTRIES)

    def select_optional(self, bucket: str, digests: Iterable[bytes]) -> set[bytes]:
        """Return those of digests, which are being visited in bucket, that an earlier release may have evicted."""
        return set(filter(self.retained.is_optional, digests)) if bucket != get_owning_bucket(bucket) else set()

    async def visit_new_references(self, job: JobRecord, sealed_digests: list[bytes], visit: Visitor) -> None:
        """Advance to the end of the logs. After an error, the next call repeats the batch that had it."""
        if self._append_count < job.append_count:
            await self._visit_submissions(job, visit)
            self._append_count = job.append_count
        if new_digests := set(sealed_digests) - self._visited_sealed_digests:
            if await visit(get_result_bucket(job), list(new_digests)):
                return  # The logs cannot be read.
            self._visited_sealed_digests |= new_digests
        entry_count = MAX_PAGE_ENTRIES
        while entry_count == MAX_PAGE_ENTRIES:
            logs = await self._catalog.read_logs(job, self.log_lengths)
            entries = [entry for log in logs.values() for entry in log]
            if entry_count := len(entries):
                await self._visit_entries(job, entries, visit)
            for partition, log in logs.items():
                self.log_lengths[partition] += len(log)

    async def _visit_submissions(self, job: JobRecord, visit: Visitor) -> None:
        bucket = get_submission_bucket(job.id, job.bucket_key)
        is_list_lost = job.appends_digest and (
            await visit(bucket, [job.appends_digest])
            or await visit(bucket, await list_append_parts(job, self._read_blobs))
        )
        digests = [job.manifest_digest] if is_list_lost else await list_manifest_digests(job, self._read_blobs)
        lost = await visit(bucket, new_digests := digests[self._manifest_count :])
        if job.objects and (
            await visit(bucket, [job.objects.list_digest])
            or await visit(bucket, await list_object_parts(job, self._read_blobs))
        ):
            return
        object_digests = await self._read_submitted_digests(job)
        for batch in split_batches((digest for digest in new_digests if digest not in lost), LISTS_PER_READ):
            manifests = [decode_kept_manifest(data, job) for data in await self._read_blobs(batch)]
            listed = dict.fromkeys(digest for manifest in manifests for digest in manifest.list_blob_digests())
            await visit(bucket, [each for each in listed if each not in object_digests])
        self._manifest_count += len(new_digests)

    async def _read_submitted_digests(self, job: JobRecord) -> set[bytes]:
        names = await read_submitted_names(job, self._read_blobs)
        return await asyncio.to_thread(parse_digests, names) if names else set()

    async def _visit_entries(self, job: JobRecord, entries: list[LogEntry], visit: Visitor) -> None:
        bucket = get_result_bucket(job)
        list_digests = [entry.published_list_digest for entry in entries if entry.published_list_digest]
        lost = await visit(bucket, [digest for entry in entries for digest in astuple(entry) if digest])
        for batch in split_batches((digest for digest in list_digests if digest not in lost), LISTS_PER_READ):
            lists = [decode_published_list(data, job) for data in await self._read_blobs(batch)]
            is_restored = job.objects and any(each.job_key != job.key for each in lists)
            object_digests = await self._read_submitted_digests(job) if is_restored else set()
            select_stored = partial(_select_stored_digests, job, lists, object_digests)
            has_objects = any(each.objects for each in lists)
            published, retained = await asyncio.to_thread(select_stored) if has_objects else select_stored()
            await visit(bucket, published)
            if retained := list(dict.fromkeys(retained)):
                await visit(get_retained_bucket(bucket), await self.retained.select_unfreed(job, retained))


def _select_stored_digests(
    job: JobRecord, lists: list[PublishedList], submitted_digests: set[bytes]
) -> tuple[list[bytes], list[bytes]]:
    """Return the published and the retained blobs of lists that are not objects."""
    published, retained = list[bytes](), list[bytes]()
    for each in lists:
        object_digests = parse_digests(each.objects) if each.job_key == job.key else submitted_digests
        published += (digest for digest in each.published if digest not in object_digests)
        retained += (digest for digest in each.retained if digest not in object_digests)
    return published, retained
