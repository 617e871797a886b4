"""The mounts that a worker's jobs use."""

from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager
from hashlib import sha256
from pathlib import Path

from forerun.config import ClusterConfig, NodeConfig
from forerun.job.format.spec import HOST_PROGRAMS, STAMP_PREFIX, CommandSpec
from forerun.messages.fingerprints import DIFFERING_FILE_PREFIX
from forerun.sink.file_pins import MountKey
from forerun.worker.mounts.guard import GuardedMount, MountGuard, build_file_error, check_fingerprint
from forerun.worker.mounts.host_programs import HostPrograms
from forerun.worker.mounts.monitor import MountMonitor
from forerun.worker.mounts.scanner import MountScanner
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.mounts.votes import MountVotes, VoteClient
from forerun.worker.mounts.watcher import ChangeWatcher
from forerun.worker.request import ExecutionError, ExecutionRequest


class MountTable:
    """Fingerprints leave out private_paths. What was hashed is saved below directory."""

    def __init__(self, config: ClusterConfig, node: NodeConfig, directory: Path, private_paths: list[Path]) -> None:
        self._directory = directory
        self._private_paths = private_paths
        self._watcher: ChangeWatcher | None = None
        self._threads = DaemonThreadPool()
        self._monitors: dict[str, MountMonitor] = {}
        self._vote_client = VoteClient(config, node)
        self._votes: dict[MountKey, MountVotes] = {}
        self.host_programs = HostPrograms(private_paths, self._get_watcher)

    async def get_fingerprints(self, paths: list[str], job_key: int) -> dict[str, bytes]:
        fingerprints = {}
        for path in paths:
            if path == HOST_PROGRAMS:
                fingerprints[path] = await self.host_programs.read_fingerprint()
            elif path.startswith(STAMP_PREFIX):
                fingerprints[path] = (await self._get_monitor(path.removeprefix(STAMP_PREFIX)).read_state()).stamp
            else:
                fingerprints[path] = await self._get_monitor(path).answer_query()
        for path in [path for path, monitor in self._monitors.items() if monitor.is_idle]:
            self._monitors.pop(path).close()
        for key, votes in list(self._votes.items()):
            if votes.has_run_ended or key.path not in self._monitors:
                self._votes.pop(key).close()
            elif key.job_key == job_key and votes.refused_paths and fingerprints.get(key.path) == votes.fingerprint:
                fingerprints[key.path] = DIFFERING_FILE_PREFIX + min(votes.refused_paths)
        return fingerprints

    @asynccontextmanager
    async def guard_mounts(self, request: ExecutionRequest) -> AsyncIterator[MountGuard]:
        """Raise MOUNT_CHANGED if a mount of the task differs from the job's version, or else yield a guard.

        The caller must await its check_mounts before it accepts a result. A change also replaces an error of the block.
        """
        paths = set(request.settings.mounts) if isinstance(request.spec, CommandSpec) else set()
        with ExitStack() as recordings:
            mounts = []
            for path in sorted(paths & request.mount_fingerprints.keys()):
                monitor, fingerprint = self._get_monitor(path), request.mount_fingerprints[path]
                check_fingerprint(path, state := await monitor.read_recent_state(fingerprint), fingerprint)
                if (key := MountKey(request.job_key, request.run, path)) not in self._votes:
                    self._votes[key] = MountVotes(key, fingerprint, monitor, self._vote_client.send_votes)
                if (votes := self._votes[key]).refused_paths:
                    raise build_file_error(path, min(votes.refused_paths))
                position = recordings.enter_context(monitor.record_opens())
                mounts.append(GuardedMount(path, monitor, votes, state, position))
            guard = MountGuard(mounts)
            try:
                yield guard
            except (ExecutionError, OSError):
                if not guard.is_checked:
                    await guard.check_mounts()
                raise

    def release_job(self, job_key: int) -> None:
        for key in [key for key in self._votes if key.job_key == job_key]:
            self._votes.pop(key).close()

    def close(self) -> None:
        for votes in self._votes.values():
            votes.close()
        self._vote_client.close()
        for monitor in self._monitors.values():
            monitor.close()
        if self._watcher is not None:
            self._watcher.close()

    def _get_watcher(self) -> ChangeWatcher:
        self._watcher = self._watcher or ChangeWatcher()
        return self._watcher

    def _get_monitor(self, path: str) -> MountMonitor:
        if path not in self._monitors:
            digests_path = self._directory / sha256(path.encode()).hexdigest()
            scanner = MountScanner(path, self._private_paths, digests_path, self._get_watcher())
            self._monitors[path] = MountMonitor(scanner, self._threads)
        return self._monitors[path]
