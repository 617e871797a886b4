"""Keeps a partition's replaced owner from dropping checkpoints, which may be its successor's only copies."""

from collections.abc import Callable, Container

from forerun.errors import ClusterUnavailableError
from forerun.messages.checkpoints import CheckpointOwner, SyncCheckpoints


class OwnerEpochs:
    def __init__(self, is_owner_replaced: Callable[[int, CheckpointOwner], bool]) -> None:
        """is_owner_replaced takes a job's key, and consults the store's records, which may lag but survive restarts."""
        self._is_owner_replaced = is_owner_replaced
        self._epochs: dict[int, dict[tuple[int, int], int]] = {}  # By job key, and by generation and partition.

    def __len__(self) -> int:
        return len(self._epochs)

    def select_dropped(self, request: SyncCheckpoints) -> list[int]:
        """Return the attempts to drop now. An owner repeats a drop while the store lists the attempt."""
        if (owner := request.owner) is None:
            return request.dropped
        epochs, key = self._epochs.setdefault(request.job_key, {}), (owner.generation, owner.partition)
        epochs[key] = max(owner.epoch, epochs.get(key, 0))
        try:
            is_current = (
                request.dropped and owner.epoch == epochs[key] and not self._is_owner_replaced(request.job_key, owner)
            )
        except ClusterUnavailableError:
            return []
        return request.dropped if is_current else []

    def keep_jobs(self, job_keys: Container[int]) -> None:
        self._epochs = {key: epochs for key, epochs in self._epochs.items() if key in job_keys}
