"""Brings a command's sources into the cache, and gives their files digests. See journal/sources.md."""

import asyncio
import errno
from bisect import bisect_left
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property
from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from forerun.blobs.files import DiskFullError
from forerun.blocking import run_blocking
from forerun.concurrency import call_concurrently
from forerun.config import ClusterConfig
from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest, format_listing, parse_listing
from forerun.job.format.spec import CommandSpec, ExternalDirectory, ExternalFile, Source
from forerun.lru import LruCache
from forerun.messages.sources import FindSource, SourceAdvice, SourceReport
from forerun.messages.worker import ErrorKind
from forerun.outputs import DIGEST_BYTES, FileSet, OutputFile
from forerun.sink.records import CommandRecord
from forerun.worker.cache.blobs import MAX_FILES_ON_LOOP, BlobCache
from forerun.worker.cache.disk import MOUNT_REMEDY
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.transfer.inputs import InputFetcher, plan_inputs
from forerun.worker.transfer.source_advice import SourceAdvisor
from forerun.worker.transfer.source_files import SourceFile, SourceFileReader

MAX_REMEMBERED_FILE_COUNT = 500_000
_CONCURRENT_SOURCE_COUNT = 16
# A worker that reads a shared source more slowly than this is joined by another.
_MIN_READ_TIMEOUT_S = 10.0
_MIN_BYTES_PER_S = 20e6
_MIN_FILES_PER_S = 100

# Holds stored files for the duration of a block.
HoldFiles = Callable[[ExecutionRequest, list[ExternalFile]], AbstractAsyncContextManager[None]]


class HeldSources(NamedTuple):
    spec: CommandSpec  # Each of its files has a digest and a cached blob.
    digests: tuple[bytes, ...]  # As in CommandRecord.source_digests.
    unshared_digests: set[bytes]  # Of the blobs that no other execution will read from the cache.

    def complete_record(self, record: CommandRecord | None) -> CommandRecord | None:
        return record and replace(record, source_digests=self.digests)


@dataclass(frozen=True)
class _Content:
    """A source as this worker has read or copied it."""

    digest: bytes
    file_digests: list[bytes]  # Of its regular files.
    manifest: tuple[bytes, int] | None = None  # The digest and the size of one that has file_digests.
    blobs: dict[bytes, bytes] = field(default_factory=dict, repr=False)  # Its listing and that manifest.


@dataclass(frozen=True)
class _Listing:
    """A source as it was submitted. The names in manifest are relative to it; that of a single file is empty."""

    source: Source
    manifest: DirectoryManifest
    is_inline: bool

    @cached_property
    def files(self) -> list[SourceFile]:
        regular_files = [file for file in self.manifest.files if not file.is_directory]
        return [SourceFile(*pair) for pair in zip(regular_files, self.manifest.versions, strict=True)]

    @property
    def is_file(self) -> bool:
        return not self.manifest.files[0].name

    def build_content(self, file_digests: list[bytes]) -> _Content:
        if self.is_file:
            return _Content(file_digests[0], file_digests)
        files = _set_digests(self.manifest.files, file_digests)
        blobs = {(digest := sha256(listing := format_listing(files)).digest()): listing}
        if self.is_inline:
            return _Content(digest, file_digests, None, blobs)
        blob = DIRECTORY_FORMAT.encode(DirectoryManifest(files, self.manifest.mtimes_ns))
        blobs[manifest_digest := sha256(blob).digest()] = blob
        return _Content(digest, file_digests, (manifest_digest, len(blob)), blobs)


class _SourceLock(asyncio.Lock):
    stall: ExecutionError | None = None  # Of its last holder that has failed.


class SourceResolver:
    def __init__(
        self,
        config: ClusterConfig,
        cache: BlobCache,
        fetcher: InputFetcher,
        hold_files: HoldFiles,
        private_paths: list[Path],
    ) -> None:
        self.advisor = SourceAdvisor()
        self.cache = cache
        self.fetcher = fetcher
        self.hold_files = hold_files
        self.reader = SourceFileReader(config, private_paths)
        # Of shared sources, by job key and Source.key.
        self.contents = LruCache[tuple[int, bytes], _Content](
            MAX_REMEMBERED_FILE_COUNT, lambda each: len(each.file_digests)
        )
        self.locks = WeakValueDictionary[tuple[int, bytes], _SourceLock]()

    @asynccontextmanager
    async def hold_sources(self, request: ExecutionRequest) -> AsyncIterator[HeldSources]:
        async with AsyncExitStack() as holds:
            resolution = _Resolution(self, request, holds)
            contents = await resolution.obtain_contents()
            pairs = zip(resolution.spec.sources, contents, strict=True)
            held = HeldSources(
                resolution.build_spec(contents),
                tuple(each.digest for each in contents),
                {digest for source, each in pairs if not source.is_shared for digest in each.file_digests},
            )
            try:
                yield held
            except ExecutionError as error:
                self.forget_contents()
                error.set_report(str(error), held.complete_record(error.command))
                raise

    async def hash_sources(self, request: ExecutionRequest) -> bytes:
        """Return the digests of request's sources. They are read again, even if the cache has them."""
        resolution = _Resolution(self, request, AsyncExitStack())
        listings = [await resolution.load_listing(source) for source in resolution.spec.sources]
        await request.slot.acquire()
        digests = await self.reader.hash_files(request.job_key, [file for each in listings for file in each.files])
        return b"".join(each.digest for each in await _build_contents(listings, digests))

    def forget_contents(self) -> None:
        """Call this if a source may have been misread. One that two failure domains agree on is not read again."""
        self.contents.clear()


class _Resolution:
    """The sources of one execution. Each blob that it obtains stays in holds."""

    def __init__(self, resolver: SourceResolver, request: ExecutionRequest, holds: AsyncExitStack) -> None:
        assert isinstance(request.spec, CommandSpec)
        self.spec = request.spec
        self._resolver = resolver
        self._cache = resolver.cache
        self._request = request
        self._holds = holds
        self._directories = {each.name: each for each in self.spec.directories}
        self._file_names = [file.name for file in self.spec.files]

    async def obtain_contents(self) -> list[_Content]:
        contents: dict[str, _Content] = {}

        async def obtain_part(sources: list[Source]) -> None:
            if sources[0].is_shared:
                contents[sources[0].name] = await self._obtain_shared_source(sources[0])
            else:
                listings = [await self.load_listing(source) for source in sources]
                contents.update(zip([each.name for each in sources], await self._read_sources(listings), strict=True))

        parts = [[source for source in self.spec.sources if not source.is_shared]]
        parts += [[source] for source in self.spec.sources if source.is_shared]
        await call_concurrently(obtain_part, list(filter(None, parts)), _CONCURRENT_SOURCE_COUNT)
        return [contents[source.name] for source in self.spec.sources]

    def build_spec(self, contents: list[_Content]) -> CommandSpec:
        files, directories = list(self.spec.files), dict(self._directories)
        for source, content in zip(self.spec.sources, contents, strict=True):
            if content.manifest:
                directories[source.name] = ExternalDirectory(source.name, *content.manifest)
            else:
                rows = self._locate_files(source)
                files[rows] = _set_digests(files[rows], content.file_digests)
        return replace(self.spec, files=files, directories=list(directories.values()), sources=[])

    async def load_listing(self, source: Source) -> _Listing:
        if (directory := self._directories.get(source.name)) is None:
            files = self.spec.files[self._locate_files(source)]
            files = [replace(file, name=file.name[len(source.name) + 1 :]) for file in files]
            return _Listing(source, DirectoryManifest(files, versions=source.versions), True)
        async with self._resolver.hold_files(self._request, [directory.manifest_file]):
            blob = await self._read_blob(directory.digest)
        return _Listing(source, await run_blocking(DIRECTORY_FORMAT.decode, blob), False)

    def _locate_files(self, source: Source) -> slice:
        names, name = self._file_names, source.name
        if names[(index := bisect_left(names, name))] == name:
            return slice(index, index + 1)
        return slice(bisect_left(names, f"{name}/"), bisect_left(names, f"{name}0"))  # "0" follows "/".

    async def _obtain_shared_source(self, source: Source) -> _Content:
        resolver, key = self._resolver, (self._request.job_key, source.key)
        lock = resolver.locks.setdefault(key, _SourceLock())
        earlier_stall = lock.stall
        async with lock:
            if lock.stall and lock.stall is not earlier_stall:  # Each waiter would otherwise hold a slot for its turn.
                raise ExecutionError(lock.stall.kind, str(lock.stall))
            content = resolver.contents.get(key)
            if content and content.digest.startswith(source.pin) and await self._hold_cached(content.file_digests):
                await self._write_blobs(content.blobs)
            else:
                try:
                    content = resolver.contents[key] = await self._follow_advice(await self.load_listing(source))
                except ExecutionError as error:
                    lock.stall = error if error.kind is ErrorKind.SOURCE_UNAVAILABLE else None
                    raise
        return content

    async def _follow_advice(self, listing: _Listing) -> _Content:
        advisor, job_key, source = self._resolver.advisor, self._request.job_key, listing.source
        size = sum(file.size for file, _ in listing.files)
        timeout_s = _MIN_READ_TIMEOUT_S + size / _MIN_BYTES_PER_S + len(listing.files) / _MIN_FILES_PER_S
        request = FindSource(job_key, source.key, timeout_s)
        scheduler, advice = await advisor.get_advice(request, lambda digest: self._cache.contains_blobs([digest]))
        content, has_read = None, False
        try:
            if advice.digest and advice.digest.startswith(source.pin):
                with suppress(ExecutionError):
                    content = await self._copy_source(listing, advice)
            if has_read := content is None:
                (content,) = await self._read_sources([listing])
        finally:
            advisor.send_report(
                scheduler, SourceReport(job_key, source.key, content.digest if content else b"", has_read)
            )
        assert content
        return content

    async def _copy_source(self, listing: _Listing, advice: SourceAdvice) -> _Content:
        digests = [advice.digest]
        if not listing.is_file:
            placeholders = [bytes(DIGEST_BYTES)] * len(listing.files)
            size = await run_blocking(lambda: len(format_listing(_set_digests(listing.manifest.files, placeholders))))
            await self._fetch_blobs({advice.digest: size}, advice.holders)
            digests = await run_blocking(parse_listing, await self._read_blob(advice.digest))
        await self._fetch_blobs(
            dict(zip(digests, (file.size for file, _ in listing.files), strict=True)), advice.holders
        )
        (content,) = await _build_contents([listing], digests)
        await self._write_blobs(content.blobs)
        return content

    async def _fetch_blobs(self, sizes: dict[bytes, int], holders: list[str]) -> None:
        """Hold the blobs only once they are admitted: an execution that waits for disk space must not use any."""
        file_set = FileSet([OutputFile("source", digest, size) for digest, size in sizes.items()], "", sources=holders)
        plan = await plan_inputs(self._request.partition_key, [file_set])
        async with self._resolver.fetcher.hold_inputs(plan, self._request.slot):
            await self._hold_blobs(sizes)

    async def _read_sources(self, listings: list[_Listing]) -> list[_Content]:
        cache, files = self._cache, [file for listing in listings for file in listing.files]
        size, largest = (
            sum(file.size for file, _ in files),
            max((file for file, _ in files), key=lambda file: file.size),
        )
        subject = f"{largest.shared_path!r} and the task's other sources ({MOUNT_REMEDY})"
        installed_digests: list[bytes] = []

        async def install_files(paths: dict[bytes, Path]) -> None:
            await self._hold_blobs(paths)
            await cache.install_blobs(paths, lambda: None)
            installed_digests.extend(paths)

        admission = self._resolver.fetcher.admission
        needs = {listings[0].source.key: replace(largest, size=size)}
        async with admission.admit_execution(needs, 0, self._request.slot), cache.reserve_space(size):
            await cache.disk.wait_for_space(size)
            cache.disk.check_space(subject, size)
            try:
                directory = cache.directory.temporary_directory
                digests = await self._resolver.reader.copy_files(
                    self._request.job_key, files, directory, install_files, self._request.slot.record_progress
                )
            except (DiskFullError, OSError) as error:
                if isinstance(error, OSError) and error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                written_bytes = sum(copy.size for copy in cache.directory.get_copies(installed_digests).values())
                raise cache.disk.build_size_error(subject, size, written_bytes) from error
        contents = await _build_contents(listings, digests)
        for listing, content in zip(listings, contents, strict=True):
            if not content.digest.startswith(pin := listing.source.pin):
                path = self.spec.get_declared_path(listing.source.name)
                raise ExecutionError(
                    ErrorKind.BAD_IN_PLACE_FILE,
                    f"{path!r} changed after the job first read it, when its digest started with {pin.hex()}; it is "
                    f"now {content.digest.hex()}. Restore it and retry the job, or submit a new job.",
                )
            await self._write_blobs(content.blobs)
        return contents

    async def _hold_blobs(self, digests: Collection[bytes]) -> None:
        await self._holds.enter_async_context(self._cache.hold_blobs(list(digests)))

    async def _hold_cached(self, digests: Collection[bytes]) -> bool:
        """Returns False, and holds nothing, unless the cache has an intact file of each."""
        async with AsyncExitStack() as holds:
            await holds.enter_async_context(self._cache.hold_blobs(digests))
            await self._cache.hash_suspect_blobs(digests)
            if is_cached := not self._cache.directory.select_missing(digests):
                self._holds.push_async_exit(holds.pop_all())
        return is_cached

    async def _write_blobs(self, blobs: dict[bytes, bytes]) -> None:
        if blobs:
            await self._hold_blobs(blobs)
            await self._cache.hash_suspect_blobs(blobs)
            write_blobs = self._cache.directory.write_blobs
            await self._cache.fetch_blobs(blobs, lambda missing: write_blobs({each: blobs[each] for each in missing}))

    async def _read_blob(self, digest: bytes) -> bytes:
        blob = await run_blocking(self._cache.directory.get_path(digest).read_bytes)
        if sha256(blob).digest() != digest:
            self._cache.suspect_blobs([digest])
            raise ExecutionError(ErrorKind.WORKER_FAULT, "the worker's copy of a directory's listing was damaged")
        return blob


async def _build_contents(listings: Sequence[_Listing], file_digests: list[bytes]) -> list[_Content]:
    def build_contents() -> list[_Content]:
        remaining = iter(file_digests)
        return [each.build_content(list(islice(remaining, len(each.files)))) for each in listings]

    return build_contents() if len(file_digests) <= MAX_FILES_ON_LOOP else await run_blocking(build_contents)


def _set_digests(files: list[ExternalFile], digests: Iterable[bytes]) -> list[ExternalFile]:
    remaining = iter(digests)
    return [file if file.is_directory else replace(file, digest=next(remaining)) for file in files]
