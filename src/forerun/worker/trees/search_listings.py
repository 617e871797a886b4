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
from typing import NamedTuple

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
FILE_LISTING = frozenset([b"."])  # That of an archive of modules, such as a jar.


class ListSearchDirectories(Struct, tag="trees.list_search_directories", frozen=True):
    """Answered by the Listing of each directory."""

    directories: tuple[tuple[str, bytes], ...]  # As in SearchDirectory.


class _Answer(NamedTuple):
    listing: Listing
    hosts: frozenset[str]  # Those that have answered.


class SearchListings:
    """No listing shows what lies in private_paths."""

    def __init__(self, calls: BlockingCalls, credentials: Credentials, private_paths: list[Path]) -> None:
        self._calls = calls
        self._credentials = credentials
        self._private_paths = private_paths
        self._hosts: dict[int, set[str]] = {}  # By job key: those of the last HoldTrees that have not failed since.
        self._listings = LruCache[tuple[int, SearchDirectory], _Answer](_MAX_CACHED_ENTRY_COUNT, _weigh_answer)
        self._locks: dict[int, asyncio.Lock] = {}  # By job key. Its first commands share one query.

    def register_handlers(self, server: RpcServer) -> None:
        server.register_bulk(ListSearchDirectories, self._list_own_directories, [Role.WORKER])

    def set_hosts(self, job_key: int, hosts: tuple[str, ...]) -> None:
        self._hosts[job_key] = set(hosts)

    def drop_job(self, job_key: int) -> None:
        self._hosts.pop(job_key, None)
        self._locks.pop(job_key, None)

    async def get_listings(
        self, job_key: int, directories: Iterable[SearchDirectory]
    ) -> dict[SearchDirectory, Listing]:
        """Return what this host or two failure domains have had in each. Raises TimeoutError."""
        answers = {each: self._listings.get((job_key, each)) for each in directories}
        if self._select_outdated(job_key, answers):
            async with self._locks.setdefault(job_key, asyncio.Lock()):
                answers = {each: self._listings.get((job_key, each)) for each in answers}
                outdated = self._select_outdated(job_key, answers)
                for each, answer in zip(outdated, await self._query_hosts(job_key, outdated), strict=True):
                    if previous := answers[each]:
                        answer = answer._replace(listing=answer.listing | previous.listing)
                    answers[each] = self._listings[job_key, each] = answer
        return {each: answer.listing for each, answer in answers.items() if answer and answer.listing}

    def _select_outdated(self, job_key: int, answers: dict[SearchDirectory, _Answer | None]) -> list[SearchDirectory]:
        hosts = self._hosts.get(job_key, set())
        return [each for each, answer in answers.items() if not (answer and hosts <= answer.hosts)]

    async def _query_hosts(self, job_key: int, directories: list[SearchDirectory]) -> list[_Answer]:
        if not directories:
            return []
        request = ListSearchDirectories(tuple((name, os.fsencode(path)) for name, path in directories))
        addresses = list(self._hosts.get(job_key, ()))
        queries = (self._query_peer(address, request) for address in addresses)
        own, *others = await asyncio.gather(self._list_own_directories(request), *queries)
        replies = {address: each for address, each in zip(addresses, others, strict=True) if len(each) == len(own)}
        self._hosts.get(job_key, set()).difference_update(addresses - replies.keys())
        return [
            _Answer(_merge_listings(*each), frozenset(replies)) for each in zip(own, *replies.values(), strict=True)
        ]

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
    if variable not in (PROGRAM_VARIABLE, *LIBRARY_VARIABLES) and os.path.isfile(directory):
        return FILE_LISTING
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


def _weigh_answer(answer: _Answer) -> int:
    return len(answer.listing) + 20
