"""The check of a task's mounts around one execution."""

import os
from typing import NamedTuple

from msgspec.structs import replace

from forerun.messages.worker import ErrorKind
from forerun.sink.records import CommandRecord
from forerun.worker.mounts.monitor import MountMonitor
from forerun.worker.mounts.scanner import MountState
from forerun.worker.mounts.votes import MountVotes
from forerun.worker.request import ExecutionError

_CHANGED_STAMP = b"changed"  # No worker has it, so the result is never reused.
_MAX_CHECKSUM_COUNT = 64
_CHECKSUM_BYTES = 4


class GuardedMount(NamedTuple):
    path: str
    monitor: MountMonitor
    votes: MountVotes
    state: MountState  # Before the execution. It may be out of date from the start.
    open_position: int

    async def hash_files(self, state: MountState, paths: list[bytes] | None) -> tuple[dict[bytes, bytes], MountState]:
        digests, state = await self.monitor.hash_large_files(state, paths)
        _check_unchanged(self.path, state, self.state)
        return digests, state

    async def cast_votes(self, digests: dict[bytes, bytes]) -> None:
        if refused_paths := await self.votes.cast_votes(digests):
            raise build_file_error(self.path, refused_paths[0])


class MountGuard:
    """mounts are sorted by path."""

    def __init__(self, mounts: list[GuardedMount]) -> None:
        self.is_checked = False
        self._mounts = mounts
        self._stamps: list[bytes] = []
        self._pin_sets: list[bytes] = []
        self._digests: dict[bytes, bytes] = {}  # Of the large files, by file key.

    async def check_mounts(self) -> None:
        """Raise ExecutionError unless the command, which has ended, saw only the job's version of each mount."""
        self.is_checked = True
        for mount in self._mounts:
            path, monitor, votes, first_state, open_position = mount
            _check_unchanged(path, state := await monitor.read_state(), first_state)
            digests: dict[bytes, bytes] = {}
            if state.snapshot.large_file_parents and (paths := monitor.list_opened_files(open_position)) != []:
                digests, state = await mount.hash_files(state, paths)
                if rewritten_paths := await votes.list_rewritten_files(state, digests):
                    rewritten_digests, state = await mount.hash_files(state, rewritten_paths)
                    await mount.cast_votes(rewritten_digests)
                await mount.cast_votes(digests)
            self._stamps.append(state.stamp if state.stamp == first_state.stamp else _CHANGED_STAMP)
            self._pin_sets.append(votes.pin_set if digests else b"")
            self._digests.update((votes.compute_file_key(name), digest) for name, digest in digests.items())

    def complete_record(self, record: CommandRecord | None) -> CommandRecord | None:
        """Return record with what check_mounts has found."""
        if record is None or not self._mounts:
            return record
        return replace(
            record,
            mount_stamps=tuple(self._stamps),
            pin_sets=tuple(self._pin_sets) if self._digests else (),
            file_checksums=tuple(
                (key[:_CHECKSUM_BYTES], digest[:_CHECKSUM_BYTES])
                for key, digest in sorted(self._digests.items())[:_MAX_CHECKSUM_COUNT]
            ),
        )


def check_fingerprint(path: str, state: MountState, fingerprint: bytes) -> None:
    if state.error:
        reason = f"is unreadable on this worker: {state.error}"
    elif state.fingerprint != fingerprint:
        reason = f"has fingerprint {state.fingerprint.hex()} on this worker; the job uses {fingerprint.hex()}"
    else:
        return
    raise ExecutionError(ErrorKind.MOUNT_CHANGED, f"mount {path!r} {reason}")


def build_file_error(mount_path: str, file_path: bytes) -> ExecutionError:
    path = mount_path + os.fsdecode(file_path)
    return ExecutionError(
        ErrorKind.MOUNT_CHANGED, f"mounted file {path!r} differs on this worker from the job's version"
    )


def _check_unchanged(path: str, state: MountState, first_state: MountState) -> None:
    check_fingerprint(path, state, first_state.fingerprint)
    if state.generation != first_state.generation:
        message = f"mount {path!r} was written to while the task ran; mount only what stays unchanged during the job"
        if state.keeps_changing:  # This uses the task's retries, or else it might be repeated forever.
            raise ExecutionError(ErrorKind.TASK_FAILED, message, is_inconclusive=True)
        raise ExecutionError(ErrorKind.MOUNT_CHANGED, message)
