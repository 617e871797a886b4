"""A bounded cache that evicts its least recently used values."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")


class LruCache(Generic[K, V]):
    """Keeps the sum of get_size over its values within max_size, but never evicts the newest. Not thread-safe."""

    def __init__(self, max_size: int, get_size: Callable[[V], int] = lambda value: 1) -> None:
        self._max_size = max_size
        self._get_size = get_size
        self._values: OrderedDict[K, V] = OrderedDict()
        self._size = 0

    def get(self, key: K) -> V | None:
        if (value := self._values.get(key)) is not None:
            self._values.move_to_end(key)
        return value

    def __setitem__(self, key: K, value: V) -> None:
        if key in self._values:
            self._size -= self._get_size(self._values.pop(key))
        self._values[key] = value
        self._size += self._get_size(value)
        while self._size > self._max_size and len(self._values) > 1:
            self._size -= self._get_size(self._values.popitem(last=False)[1])

    def clear(self) -> None:
        self._values.clear()
        self._size = 0
