"""Lists a directory that a command searches and that its sandbox lacks, on this host and on the job's other hosts.

A host without the directory could not tell that a search misses something, and the retries would gather there.
"""

import asyncio
import logging
import os
from collections import Counter, deque
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

from msgspec import Struct

from forerun.errors import ForerunError
from forerun.lru import LruCache
from forerun.net.rpc import RpcClient, RpcServer
from forerun.net.tls import Credentials, Role
from forerun.sandbox.protocol import SearchDirectory
from forerun.sandbox.root import is_inside
from forerun.sandbox.search_paths import LIBRARY_VARIABLES, PROGRAM_VARIABLE
from forerun.worker.trees.calls import BlockingCalls, report_progress
from forerun.worker.trees.peers import REPLY_TIMEOUT_S

logger = logging.getLogger(__name__)

MAX_EXPANDED_ENTRY_COUNT = 5000  # Beyond this many entries, a subdirectory of modules is listed like a file.

_MAX_CACHED_ENTRY_COUNT = 500_000

Listing = frozenset[bytes]  # Relative paths. That of a directory whose entries are listed too ends in a slash.


class ListSearchDirectories(Struct, tag="trees.list_search_directories", frozen=True):
    """Answered by the Listing of each directory."""

    directories: tuple[tuple[str, bytes], ...]  # As in SearchDirectory.


class SearchListings:
    """No listing shows what lies in private_paths."""

    def __init__(self, calls: BlockingCalls, credentials: Credentials, private_paths: list[Path]) -> None:
        self._calls = calls
        self._credentials = credentials
        self._private_paths = private_paths
        self._hosts: dict[int, tuple[str, ...]] = {}  # By job key, as in HoldTrees.
        self._listings = LruCache[tuple[int, SearchDirectory], Listing](_MAX_CACHED_ENTRY_COUNT, _weigh_listing)
        self._locks: dict[int, asyncio.Lock] = {}  # By job key. Its first commands share one query.

    def register_handlers(self, server: RpcServer) -> None:
        server.register_bulk(ListSearchDirectories, self._list_own_directories, [Role.WORKER])

    def set_hosts(self, job_key: int, hosts: tuple[str, ...]) -> None:
        self._hosts[job_key] = hosts

    def drop_job(self, job_key: int) -> None:
        self._hosts.pop(job_key, None)
        self._locks.pop(job_key, None)

    async def get_listings(
        self, job_key: int, directories: Iterable[SearchDirectory]
    ) -> dict[SearchDirectory, Listing]:
        """Return what this host or two failure domains had in each at the job's first query. Raises TimeoutError."""
        listings = {each: self._listings.get((job_key, each)) for each in directories}
        if None in listings.values():
            async with self._locks.setdefault(job_key, asyncio.Lock()):
                listings = {each: self._listings.get((job_key, each)) for each in listings}
                missing = [each for each, listing in listings.items() if listing is None]
                for each, listing in zip(missing, await self._query_hosts(job_key, missing), strict=True):
                    listings[each] = self._listings[job_key, each] = listing
        return {each: listing for each, listing in listings.items() if listing}

    async def _query_hosts(self, job_key: int, directories: list[SearchDirectory]) -> list[Listing]:
        if not directories:
            return []
        request = ListSearchDirectories(tuple((name, os.fsencode(path)) for name, path in directories))
        queries = (self._query_peer(address, request) for address in self._hosts.get(job_key, ()))
        own, *others = await asyncio.gather(self._list_own_directories(request), *queries)
        answers = [each for each in others if len(each) == len(own)]
        return [_merge_listings(*listings) for listings in zip(own, *answers, strict=True)]

    async def _query_peer(self, address: str, request: ListSearchDirectories) -> list[Listing]:
        try:
            with closing(RpcClient(address, self._credentials, Role.WORKER)) as client:
                return await client.call(request, list[Listing], REPLY_TIMEOUT_S)
        except ForerunError as error:
            logger.info("cannot list the directories of a search path on a peer: %s", error)
            return []

    async def _list_own_directories(self, request: ListSearchDirectories) -> list[Listing]:
        return await self._calls.run_call(self._list_directories, request)

    def _list_directories(self, request: ListSearchDirectories) -> list[Listing]:
        private_paths = [os.path.realpath(path) for path in self._private_paths]
        return [_list_directory(name, path, private_paths) for name, path in request.directories]


def _list_directory(variable: str, directory: bytes, private_paths: list[str]) -> Listing:
    """Return the entries that a search of variable can find."""
    names, pending = set[bytes](), deque([b""])
    while pending and len(names) + len(pending) <= MAX_EXPANDED_ENTRY_COUNT:
        names.add(prefix := pending.popleft())
        if is_inside(os.fsdecode(os.path.realpath(path := directory + b"/" + prefix)), *private_paths):
            continue
        with suppress(OSError), os.scandir(path) as entries:
            for entry in sorted(entries, key=lambda entry: entry.name):
                report_progress()
                if os.path.isfile(entry):
                    if variable != PROGRAM_VARIABLE or os.access(entry, os.X_OK):
                        names.add(prefix + entry.name)
                elif variable not in (PROGRAM_VARIABLE, *LIBRARY_VARIABLES) and os.path.isdir(entry):
                    pending.append(prefix + entry.name + b"/")
    return frozenset(names.union(each[:-1] for each in pending) - {b""})


def _merge_listings(own: Listing, *others: Listing) -> Listing:
    """What only one other worker reports must not fail a task."""
    counts = Counter(name for listing in others for name in listing)
    return own.union(name for name, count in counts.items() if count > 1)


def _weigh_listing(listing: Listing) -> int:
    return len(listing) + 10
