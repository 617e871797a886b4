"""What a coordinator needs from a peer."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from threading import Lock
from typing import NamedTuple

ResultCallback = Callable[[bytes | BaseException], None]


class Launch(NamedTuple):
    """The two encoded requests of one attempt."""

    priority: int  # Edges on the task's longest remaining path.
    requests: tuple[bytes, bytes]  # Primary, audit.
    size: tuple[int, int] = (1, 0)  # cpus, memory_mb.


class Backend(ABC):
    """One client of a running peer cluster. Calls on_result, from any thread, once for each request."""

    def __init__(self, address: str, slot_count: int, on_result: ResultCallback) -> None:
        self.address = address
        self.slot_count = slot_count
        self.on_result = on_result

    @abstractmethod
    def submit_launches(self, launches: list[Launch]) -> None:
        """Run each launch's two requests on different workers, as one task or actor call each."""

    def poll_results(self) -> bool:
        """Wait briefly for results that arrive only when polled. Return False if there were none to wait for."""
        return False


class SlotLoads:
    """Placement for the actor backends, which bypass the peer's scheduler."""

    def __init__(self, slot_count: int) -> None:
        self._loads = [0] * slot_count
        self._order = list(range(slot_count))
        self._lock = Lock()

    def acquire_pair(self) -> list[int]:
        """Return the two slots with the fewest outstanding calls."""
        with self._lock:
            self._order.sort(key=self._loads.__getitem__)
            pair = self._order[:2]
            self._order = self._order[2:] + pair
            for slot in pair:
                self._loads[slot] += 1
        return pair

    def release_slot(self, slot: int) -> None:
        with self._lock:
            self._loads[slot] -= 1
