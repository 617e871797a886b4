"""Compares a row with the other rows of its table, where CSV syntax alone allows two readings."""

import re
from collections import Counter
from collections.abc import Sequence, Set
from functools import lru_cache

is_single_word = re.compile(r"[\w.+-]+").fullmatch
_list_tokens = re.compile(r"[^\W_]+").findall
is_missing_value = re.compile(r"(?i)#?n/?a|nan|none|null|\W+").fullmatch
_is_date = re.compile(r"\d+([-/.])\d+\1\d+").fullmatch
_cache_by_cell = lru_cache(maxsize=4096)  # The comparison of one row uses each of its cells several times.


class ColumnProfiles:
    """What the cells in each column of a table have in common."""

    def __init__(self, rows: Sequence[list[str]], column_count: int) -> None:
        self._rows = rows
        self._token_counts = [Counter[str]() for _ in range(column_count)]
        self._kinds = [Counter[str]() for _ in range(column_count)]
        self._get_score = _cache_by_cell(self._compute_score)
        for cells in rows:
            for index, cell in enumerate((cells + [""] * column_count)[:column_count]):
                self._token_counts[index].update(_collect_tokens(cell))
                self._kinds[index][_classify_cell(cell)] += 1

    def find_displaced_cell(self, cells: list[str], offset: int) -> int | None:
        """Return the index from which one of the table's rows fits the others better when moved by offset, if any.

        offset is 1 to undo a missing cell, and -1 to undo a delimiter too many.
        """
        gain, best_gain, best_index = 0, 0, None
        for index in reversed(range(max(0, -offset), len(cells))):
            gain += self._compute_gain(cells, index, offset)
            # A cell that moves to the left takes the column of its neighbor.
            loss = max(0, self._score_cell(cells, index - 1, index - 1)) if offset < 0 else 0
            if gain - loss > best_gain:
                best_gain, best_index = gain - loss, index
        return best_index

    def resembles_rows(self, cells: list[str], sample_index: int) -> bool:
        """Return whether cells, which are not among the table's rows, could be one of them."""
        padded = cells + [""] * (len(self._kinds) - len(cells))
        if not padded[sample_index] or len(cells) > len(self._kinds):
            return False
        others = [(index, cell) for index, cell in enumerate(padded) if index != sample_index]
        has_same_kinds = all(
            _classify_cell(cell) in self._kinds[index] for index, cell in others if self._kinds[index].keys() != {""}
        )
        fills_columns = len(cells) > 2 and all(cell or "" in self._kinds[index] for index, cell in others)
        return (
            has_same_kinds
            or fills_columns
            or any(
                token in self._token_counts[index] and not token.isdigit()
                for index, cell in others
                for token in _collect_tokens(cell)
            )
        )

    def resembles_title(self, cells: list[str], sample_index: int) -> bool:
        """Return whether cells leave a column of paths empty, and no value besides the id fits its column."""
        padded = cells + [""] * (len(self._kinds) - len(cells))
        omits_path = any(not padded[index] and "path" in kinds for index, kinds in enumerate(self._kinds))
        return omits_path and not any(
            cell and index != sample_index and self._fits_column(cell, index)
            for index, cell in enumerate(cells[: len(self._kinds)])
        )

    def _fits_column(self, cell: str, index: int) -> bool:
        if _is_date(cell):
            return any(_is_date(cells[index]) for cells in self._rows if index < len(cells))
        return bool(is_missing_value(cell)) or _classify_cell(cell) in {"path", *self._kinds[index]}

    def _compute_gain(self, cells: list[str], index: int, offset: int) -> int:
        return self._score_cell(cells, index, index + offset) - self._score_cell(cells, index, index)

    def _score_cell(self, cells: list[str], index: int, column_index: int) -> int:
        """Return how well cells[index] fits the other rows' cells in that column. Equal words count most."""
        return self._get_score(cells[index], "".join(cells[column_index : column_index + 1]), column_index)

    def _compute_score(self, cell: str, own_cell: str, column_index: int) -> int:
        """own_cell is what the row of cell has in that column."""
        own_tokens, counts = _collect_tokens(own_cell), self._token_counts[column_index]
        own_kind = _classify_cell(own_cell)
        kinds = [kind for kind, count in self._kinds[column_index].items() if kind and count > (kind == own_kind)]
        is_other_kind = bool(cell and kinds) and _classify_cell(cell) not in kinds
        shared_tokens = [token for token in _collect_tokens(cell) if counts[token] > (token in own_tokens)]
        return sum(1 if "#" in token else 2 for token in shared_tokens) - is_other_kind


def describe_shape(cell: str) -> str:
    """Return cell with each run of letters as "a" and each run of digits as "9"."""
    return re.sub(r"\d+", "9", re.sub(r"[^\W\d_]+", "a", cell))


@_cache_by_cell
def _collect_tokens(cell: str) -> Set[str]:
    """Return the words of cell, those with letters also with "#" for numbers, so that L1 resembles L2."""
    tokens = _list_tokens(cell)
    return {*tokens, *(re.sub(r"\d+", "#", token) for token in tokens if not token.isdigit())}


@_cache_by_cell
def _classify_cell(cell: str) -> str:
    shape = describe_shape(cell)
    if "a" not in shape:
        return "number" if cell else ""
    return "path" if re.search(r"[/\\]|\.a", shape) else "text"
