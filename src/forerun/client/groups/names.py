"""Recognizes the names of other groups in ids, paths and commands.

A name is any segment of a group that the exported group does not have: "008" for "samples/008", if "samples/007" is
exported. It matches whole words, whatever their case and the punctuation or shell quoting between them.
"""

import re
from collections.abc import Iterable, Iterator

MASK = "<other>"

_WORD = re.compile(r"[^\W_]+")
_GENERIC_NAME = re.compile(r"[a-zA-Z]|\d{1,2}")


class NameTable:
    """The segments of group names, as tuples of words."""

    def __init__(self, groups: Iterable[str]) -> None:
        self.names = set(map(_split_words, set("/".join(groups).split("/")))) - {()}
        self.lengths = set(map(len, self.names))


class OtherNames:
    def __init__(self, own_names: Iterable[str], table: NameTable) -> None:
        own_table = NameTable(own_names)
        self._names, self._own_names = table.names, own_table.names
        self._lengths = sorted(table.lengths | own_table.lengths, reverse=True)

    def occur_in(self, text: str) -> bool:
        return any(self._find_spans(text))

    def identify_group_in(self, text: str) -> bool:
        """Like occur_in, but without names such as "2" or "A", which any script contains and which identify nobody."""
        return any(not _GENERIC_NAME.fullmatch(text, start, end) for start, end in self._find_spans(text))

    def mask_text(self, text: str) -> str:
        parts: list[str] = []
        position = 0
        for start, end in self._find_spans(text):
            parts += text[position:start], MASK
            position = end
        return "".join(parts) + text[position:]

    def _find_spans(self, text: str) -> Iterator[tuple[int, int]]:
        """The longest name wins, so the exported group "P1-tumor" is not taken for the group "P1"."""
        matches, words, end = list(_WORD.finditer(text)), _split_words(text), 0
        for start in range(len(words)):
            for length in self._lengths:
                name = words[start : start + length]
                if start + len(name) > end and (name in self._names or name in self._own_names):
                    end = start + len(name)
                    if name not in self._own_names:
                        yield matches[start].start(), matches[end - 1].end()


def _split_words(text: str) -> tuple[str, ...]:
    return tuple(map(str.casefold, _WORD.findall(text)))
