"""A takeover is a generator that yields after each slice of its items, so that the event loop can run in between."""

from collections.abc import Iterator
from typing import TypeVar

T = TypeVar("T")

MAX_SLICE_LENGTH = 512


def split_slices(items: list[T]) -> Iterator[list[T]]:
    return (items[start : start + MAX_SLICE_LENGTH] for start in range(0, len(items), MAX_SLICE_LENGTH))
