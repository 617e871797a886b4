"""Keys that clients hold for as long as a request of theirs is open."""

import asyncio
from collections import Counter


class HeldKeys:
    def __init__(self) -> None:
        self._hold_counts: Counter[str] = Counter()

    def __contains__(self, key: str) -> bool:
        return key in self._hold_counts

    def __len__(self) -> int:
        return len(self._hold_counts)

    async def hold_key(self, key: str) -> None:
        """Hold key until cancelled."""
        self._hold_counts[key] += 1
        try:
            await asyncio.Event().wait()
        finally:
            self._hold_counts -= Counter([key])
