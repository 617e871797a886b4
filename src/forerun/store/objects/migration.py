"""Writes the files that `restore` of release 0.5.0 has put on the stores back to the objects that the logs name.

No store repairs such a file, and no other job that shares the object keeps it.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.errors import BlobUnavailableError
from forerun.s3.transfer import read_file_range
from forerun.sink.blob_protocol import get_staging_bucket, get_submission_bucket
from forerun.sink.objects.chunks import write_chunks
from forerun.sink.objects.names import parse_name
from forerun.sink.objects.repair import hash_chunks
from forerun.sink.records import JobRecord
from forerun.store.catalog import Catalog
from forerun.store.disk.layout import NO_PACK, Layout
from forerun.store.maintenance.retries import REPAIR_INTERVAL_S, ErrorLog
from forerun.store.objects.bucket import Bucket
from forerun.store.objects.index import ObjectIndex

logger = logging.getLogger(__name__)

_MAX_RETRY_INTERVAL_S = 600.0


class RestoredFileMigration:
    def __init__(
        self,
        layout: Layout,
        catalog: Catalog,
        index: ObjectIndex,
        bucket: Bucket,
        is_intact: Callable[[str], Awaitable[bool]],
    ) -> None:
        """is_intact hashes the object with a name."""
        self._layout = layout
        self._catalog = catalog
        self._index = index
        self._bucket = bucket
        self._is_intact = is_intact
        self._intact_names: set[str] = set()
        self._errors = ErrorLog()

    async def rewrite_objects(self) -> None:
        """Return once the object of each such file of this store has been read intact."""
        interval_s = REPAIR_INTERVAL_S
        while True:
            await asyncio.sleep(interval_s)
            with self._errors.record_errors():
                paths = await self._find_files()
                for name in paths.keys() - self._intact_names:
                    with self._errors.record_errors():
                        await self._rewrite_object(name, paths[name])
                if self._intact_names.issuperset(paths):
                    return
                interval_s = min(2 * interval_s, _MAX_RETRY_INTERVAL_S)

    async def _find_files(self) -> dict[str, Path]:
        """Return them by the name of their object."""
        files = await run_blocking(self._list_large_files, await self._catalog.list_jobs())
        await self._index.update_index()
        found = await self._index.find_objects({digest for _, digest in files})
        return {name: files[key, each] for each in found for key, name in found[each] if (key, each) in files}

    def _list_large_files(self, jobs: list[JobRecord]) -> dict[tuple[int, bytes], Path]:
        """Return the files of the submission and staging buckets, by job key and digest."""
        return {
            (key, digest): self._layout.get_path(bucket, NO_PACK, digest)
            for key, submission in ((job.key, get_submission_bucket(job.id, job.bucket_key)) for job in jobs)
            for bucket in (submission, get_staging_bucket(submission))
            for digest in self._layout.list_files(bucket)[1]
        }

    async def _rewrite_object(self, name: str, path: Path) -> None:
        if not await self._is_intact(name):
            requests = await self._bucket.sign_repair(name, await run_blocking(hash_chunks, name, path))
            await write_chunks(requests, parse_name(name).size, partial(read_file_range, path))
            if not await self._is_intact(name):
                raise BlobUnavailableError(f"the bucket returned other bytes than those of {path} for {name}")
            logger.info("wrote the object %s again from %s", name, path)
        self._intact_names.add(name)
