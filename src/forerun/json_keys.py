"""Finds repeated keys in JSON. A decoder silently drops all their values but the last."""

import json
from collections import Counter
from collections.abc import Callable

import msgspec


def check_repeated_keys(data: bytes, is_ignored: Callable[[str], bool] = lambda key: False) -> None:
    """Raise ValueError if an object in data, which is valid JSON, repeats a key."""

    def check_pairs(pairs: list[tuple[str, object]]) -> None:
        for key, count in Counter(key for key, _ in pairs).items():
            if count > 1 and not is_ignored(key):
                raise ValueError(f"the key {key!r} is repeated")

    # Each dropped key takes a colon with it. Counting those is much faster than the hook.
    has_escaped_colon = b"\\u003a" in data or b"\\u003A" in data
    if has_escaped_colon or msgspec.json.encode(msgspec.json.decode(data)).count(b":") != data.count(b":"):
        json.loads(data, object_pairs_hook=check_pairs)
