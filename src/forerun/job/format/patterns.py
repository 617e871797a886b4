"""Output patterns. They match as in bash with globstar: no wildcard matches "/" or the dot that starts a name."""

import re
from fnmatch import fnmatchcase
from functools import reduce
from itertools import pairwise

# The indices of the pattern segments that the next path segment may match. Empty if no longer path can match.
MatchState = frozenset[int]

_ANY_DEPTH = "**"


def _find_literal(segment: str) -> str:
    """Return a long text that every name that segment matches contains."""
    return max(re.split(r"\[.*\]|[*?]", segment, flags=re.DOTALL), key=len)


class PathPattern:
    """Matches a relative path one segment at a time, so that a directory walk can skip what cannot match."""

    def __init__(self, pattern: str) -> None:
        segments = pattern.replace("[^", "[!").split("/")
        self._segments = [each for previous, each in pairwise(["", *segments]) if not previous == each == _ANY_DEPTH]
        self.initial_state = frozenset(self._skip_any_depth(0))

    def match_segment(
        self, state: MatchState, name: str, is_link: bool = False, is_directory: bool = True
    ) -> MatchState:
        """Return the state after name. is_directory follows links.

        A symbolic link can only be the last name that "**" matches, and no name of a leading "**/".
        """
        indices: set[int] = set()
        for index in state - {len(self._segments)}:
            segment = self._segments[index]
            if not fnmatchcase(name, segment) or (name.startswith(".") and not segment.startswith(".")):
                continue
            if not is_directory:
                indices |= {index + 1} & {len(self._segments)}
            elif segment != _ANY_DEPTH:
                indices |= self._skip_any_depth(index + 1)
            elif not is_link:
                indices |= {index, index + 1}
            elif index > 0 or len(self._segments) == 1:
                indices.add(index + 1)
        return frozenset(indices)

    def select_names(self, state: MatchState, names: list[str], are_directories: bool) -> list[str]:
        """Return a superset of the names for which match_segment is not empty, much faster than by calling it."""
        indices = state & (set(range(len(self._segments))) if are_directories else {len(self._segments) - 1})
        if len(literals := [_find_literal(self._segments[index]) for index in indices]) == 1:
            return [name for name in names if literals[0] in name]
        return names if literals else []

    def is_complete(self, state: MatchState) -> bool:
        return len(self._segments) in state

    def matches(self, path: str) -> bool:
        return self.is_complete(reduce(self.match_segment, path.split("/"), self.initial_state))

    def may_overlap(self, path: str) -> bool:
        """Return whether a match can be path, contain it or lie below it."""
        state = self.initial_state
        for name in path.split("/"):
            state = self.match_segment(state, name)
            if self.is_complete(state):
                break
        return bool(state)

    def _skip_any_depth(self, index: int) -> set[int]:
        """Return index, and the next one if the segment is "**", which may match no name."""
        return {index, index + 1} if self._segments[index : index + 1] == [_ANY_DEPTH] else {index}
