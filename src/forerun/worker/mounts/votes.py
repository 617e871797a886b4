"""Makes a job use one version of each large mounted file, by voting for its digest in the sink."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from hashlib import sha256

from forerun.concurrency import split_batches
from forerun.config import ClusterConfig, NodeConfig
from forerun.sink.file_pins import FILE_KEY_BYTES, MAX_VOTE_COUNT, MountKey, VoteDigests, VoteOutcome
from forerun.sink.pool import StorePool, retry_write
from forerun.worker.mounts.monitor import MountMonitor, RehashSchedule
from forerun.worker.mounts.scanner import MountState

logger = logging.getLogger(__name__)

REPEAT_INTERVAL_S = 2.0
_MAX_CLOCK_SKEW_S = 60.0  # Between the submitting client and the mount's filesystem.

SendVotes = Callable[[MountKey, dict[bytes, bytes], list[bytes]], Awaitable[VoteOutcome | None]]


class VoteClient:
    """Connects to the stores at the first vote."""

    def __init__(self, config: ClusterConfig, node: NodeConfig) -> None:
        self._config = config
        self._domain_names = list(filter(None, [node.host, node.kernel_id]))
        self._pool: StorePool | None = None

    async def send_votes(
        self, key: MountKey, digests: dict[bytes, bytes], queried_keys: list[bytes]
    ) -> VoteOutcome | None:
        """Outlasts outages."""
        pool = self._pool = self._pool or StorePool(self._config)
        request = VoteDigests(key, self._domain_names, digests, queried_keys)
        outcome: VoteOutcome | None = await retry_write(math.inf, lambda: pool.call_any(request, VoteOutcome | None))
        return outcome

    def close(self) -> None:
        if self._pool is not None:
            self._pool.close()


class MountVotes:
    """This worker's votes on one mount in one run of a job. A file is named by its path below the mount."""

    def __init__(self, key: MountKey, fingerprint: bytes, monitor: MountMonitor, send_votes: SendVotes) -> None:
        self.pin_set = b""
        self.has_run_ended = False
        self.refused_paths: set[bytes] = set()
        self._key = key
        self.fingerprint = fingerprint
        self._monitor = monitor
        self._send_votes = send_votes
        self._pinned_digests: dict[bytes, bytes] = {}
        self._unpinned_paths: set[bytes] = set()  # Accepted as the only vote.
        self._job_submitted_at: float | None = None
        self._written_files: tuple[bytes, list[bytes]] | None = (
            None  # A MountState.stamp, and their paths in that state.
        )
        self._repeat_task: asyncio.Task[None] | None = None

    async def cast_votes(self, digests: dict[bytes, bytes]) -> list[bytes]:
        """Return the refused ones among the paths in digests."""
        paths = [path for path, digest in digests.items() if self._pinned_digests.get(path) != digest]
        refused_paths = []
        for batch in split_batches(paths, MAX_VOTE_COUNT):
            paths_by_key = {self.compute_file_key(path): path for path in batch}
            outcome = await self._send_votes(self._key, {key: digests[path] for key, path in paths_by_key.items()}, [])
            if outcome is None:
                self.has_run_ended, self.refused_paths, self._unpinned_paths = True, set(), set()
                return paths
            self.pin_set = outcome.pin_set
            for key, path in paths_by_key.items():
                self._unpinned_paths.discard(path)
                if key in outcome.refused_keys:
                    refused_paths.append(path)
                elif key in outcome.unpinned_keys:
                    self._unpinned_paths.add(path)
                else:
                    self._pinned_digests[path] = digests[path]
        self.refused_paths = self.refused_paths.difference(digests).union(refused_paths)
        if (self.refused_paths or self._unpinned_paths) and self._repeat_task is None:
            self._repeat_task = asyncio.create_task(self._repeat_votes())
        return refused_paths

    async def list_rewritten_files(self, state: MountState, digests: dict[bytes, bytes]) -> list[bytes]:
        """Return the absolute paths of the files that were written during the job, and that any command has opened.

        They need a vote before digests get theirs, or an update of two files could be pinned for only one of them.
        """
        if digests.items() <= self._pinned_digests.items():
            return []
        if self._job_submitted_at is None:
            outcome = await self._send_votes(self._key, {}, [])
            self._job_submitted_at = outcome.job_submitted_at if outcome else math.inf
        if self._written_files is None or self._written_files[0] != state.stamp:
            self._written_files = (
                state.stamp,
                await self._monitor.list_written_files(state, self._job_submitted_at - _MAX_CLOCK_SKEW_S),
            )
        paths = []
        for batch in split_batches(self._written_files[1], MAX_VOTE_COUNT):
            paths_by_key = {self.compute_file_key(path.removeprefix(state.snapshot.root)): path for path in batch}
            if outcome := await self._send_votes(self._key, {}, list(paths_by_key)):
                paths += [paths_by_key[key] for key in outcome.voted_keys]
        return paths

    def compute_file_key(self, path: bytes) -> bytes:
        return sha256(self.fingerprint + self._key.path.encode() + b"\0" + path).digest()[:FILE_KEY_BYTES]

    def close(self) -> None:
        if self._repeat_task is not None:
            self._repeat_task.cancel()

    async def _repeat_votes(self) -> None:
        """A refusal ends when either domain's file is restored, and neither may get an execution until then."""
        rehash_schedule = RehashSchedule()
        while self.refused_paths or self._unpinned_paths:
            await asyncio.sleep(REPEAT_INTERVAL_S)
            is_rehash = bool(self.refused_paths) and rehash_schedule.record_mismatch()
            await self._vote_again(self.refused_paths, is_rehash)
            await self._vote_again(self._unpinned_paths, False)
        self._repeat_task = None

    async def _vote_again(self, paths: set[bytes], is_rehash: bool) -> None:
        state = self._monitor.last_state
        if not paths or state.fingerprint != self.fingerprint:
            return
        absolute_paths = [state.snapshot.root + path for path in paths]
        try:
            digests, later_state = await self._monitor.hash_large_files(state, absolute_paths, is_rehash)
        except OSError as error:
            logger.warning("cannot hash a file of mount %s: %s", self._key.path, error)
            return
        if later_state.generation == state.generation:
            await self.cast_votes(digests)
