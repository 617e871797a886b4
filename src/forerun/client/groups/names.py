"""Recognizes the names of other groups in ids, paths and commands.

A name is any segment of a group that the exported group does not have: "008" for "samples/008", if "samples/007" is
exported. It matches whole words, whatever their case and the punctuation or shell quoting between them. For
redaction, a part of a word is enough, as in "-sNA12878". If a name has the same words as one of the exported group's
segments, only that segment's exact spelling is no name.
"""

import json
import re
from collections.abc import Iterable, Iterator
from typing import Final
from unicodedata import normalize
from urllib.parse import unquote

MASK = "<other>"

_WORD = re.compile(r"[^\W_]+")
_NORMAL_FORMS: Final = ("NFC", "NFD")
GENERIC_NAME = re.compile(r"[a-zA-Z]|\d{1,2}")
_ESCAPE = re.compile(r"\\(?:x[0-9a-fA-F]{2}|u[0-9a-fA-F]{4}|[0-7]{1,3}|[a-zA-Z])|%(?:[0-7][0-9A-F]|[a-z])")


class NameTable:
    """The segments of group names, as tuples of words."""

    def __init__(self, groups: Iterable[str]) -> None:
        self.segments: dict[tuple[str, ...], set[str]] = {}  # By name.
        for segment in set("/".join(groups).split("/")):
            if name := _split_words(segment):
                self.segments.setdefault(name, set()).add(segment)
        self.names = self.segments.keys()
        self.lengths = set(map(len, self.names))
        self.texts = set(map(" ".join, self.names))
        self.text_lengths = set(map(len, self.texts))


class OtherNames:
    def __init__(self, own_names: Iterable[str], table: NameTable) -> None:
        own_table = NameTable(own_names)
        self._table, self._own_texts = table, own_table.texts
        self._names, self._own_names = table.names, own_table.names
        self._lengths = sorted(table.lengths | own_table.lengths, reverse=True)
        self._is_own_by_homonym = {
            segment: segment in own_segments
            for name, own_segments in own_table.segments.items()
            if table.segments.get(name, own_segments) - own_segments
            for segment in own_segments | table.segments[name]
        }
        self._homonyms = OtherNames([], NameTable(self._is_own_by_homonym)) if self._is_own_by_homonym else None

    def may_occur_in(self, text: str) -> bool:
        """Finds a name also inside a word, and with escape sequences as text, as separators and decoded."""
        if self._homonyms and self._homonyms.may_occur_in(self._blank_own_homonyms(text)):
            return True
        readings = {text, _ESCAPE.sub(" ", text), _ESCAPE.sub(" ", _decode_escapes(text))}
        forms = {normalize(form, each) for each in readings for form in _NORMAL_FORMS} | readings
        return any(self._contains_name(" ".join(_split_words(each))) for each in forms)

    def _contains_name(self, text: str) -> bool:
        return any(
            _is_separable(text, start, start + length) and not self._is_in_own_name(text, start, start + length)
            for length in self._table.text_lengths
            for start in range(len(text) - length + 1)
            if text[start : start + length] in self._table.texts
        )

    def _is_in_own_name(self, text: str, start: int, end: int) -> bool:
        return any(name in text[max(0, end - len(name)) : start + len(name)] for name in self._own_texts)

    def mask_text(self, text: str) -> str:
        text = _mask_spans(text, self._find_spans(text))
        if self._homonyms:
            text = _mask_spans(text, self._homonyms._find_spans(self._blank_own_homonyms(text)))
        return text

    def _blank_own_homonyms(self, text: str) -> str:
        """Overwrite with spaces each own segment whose words a name shares. The longest spelling wins."""
        pattern = "|".join(map(re.escape, sorted(self._is_own_by_homonym, key=len, reverse=True)))
        return re.sub(pattern, lambda each: " " * len(each[0]) if self._is_own_by_homonym[each[0]] else each[0], text)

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


def _mask_spans(text: str, spans: Iterable[tuple[int, int]]) -> str:
    parts: list[str] = []
    position = 0
    for start, end in spans:
        parts += text[position:start], MASK
        position = end
    return "".join(parts) + text[position:]


def _decode_escapes(text: str) -> str:
    """Decode the characters that JSON, URLs, printf and bash write as numbers."""
    text = re.sub(r"(?:\\u[0-9a-fA-F]{4})+", lambda match: str(json.loads(f'"{match[0]}"')), text)
    text = re.sub(r"\\([0-3][0-7]{2})", lambda match: f"%{int(match[1], 8):02x}", text)
    return unquote(re.sub(r"\\x(?=[0-9a-fA-F]{2})", "%", text))


def _is_separable(text: str, start: int, end: int) -> bool:
    """Part of a number is no name. Nor is a letter or a short number inside a word, since every word has those."""
    before, name, after = text[max(0, start - 1) : start], text[start:end], text[end : end + 1]
    if GENERIC_NAME.fullmatch(name):
        return not (before + after).strip()
    return not (before.isdigit() and name[0].isdigit()) and not (after.isdigit() and name[-1].isdigit())


def _split_words(text: str) -> tuple[str, ...]:
    return tuple(map(str.casefold, _WORD.findall(text)))
