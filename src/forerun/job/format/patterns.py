"""Output patterns. They match as in bash with globstar: no wildcard matches "/" or the dot that starts a name."""

from fnmatch import fnmatchcase
from functools import reduce

# The indices of the pattern segments that the next path segment may match. Empty if no longer path can match.
MatchState = frozenset[int]

_ANY_DEPTH = "**"


class PathPattern:
    """Matches a relative path one segment at a time, so that a directory walk can skip what cannot match."""

    def __init__(self, pattern: str) -> None:
        self._segments = pattern.replace("[^", "[!").split("/")
        self.initial_state = self._skip_any_depth({0})

    def match_segment(self, state: MatchState, name: str, is_link: bool = False) -> MatchState:
        """Return the state after name. "**" does not descend into a symbolic link."""
        indices = set()
        for index in state - {len(self._segments)}:
            segment = self._segments[index]
            if is_link and segment == _ANY_DEPTH:
                continue
            if fnmatchcase(name, segment) and (segment.startswith(".") or not name.startswith(".")):
                indices.add(index if segment == _ANY_DEPTH else index + 1)
        return self._skip_any_depth(indices)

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

    def _skip_any_depth(self, indices: set[int]) -> MatchState:
        """Add the indices that are reached if "**" matches no further segment."""
        for index, segment in enumerate(self._segments):
            if index in indices and segment == _ANY_DEPTH:
                indices.add(index + 1)
        return frozenset(indices)
