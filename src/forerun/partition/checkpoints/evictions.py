"""Finds out which retained outputs the stores have evicted. The queries are part of the checkpoint requests."""

from collections import Counter

from forerun.messages.checkpoints import HeldCheckpoints

MAX_CHECKED_BLOBS = 4096  # A request ends with the output that reaches this limit.
LOOKUP_INTERVAL_S = 1.0  # For each store.


class EvictionChecks:
    """A *round* asks every store for every retained output. One is due at a takeover and for a new eviction_token."""

    def __init__(self, store_count: int) -> None:
        self._store_count = store_count
        self._is_outdated = True
        self._digests: dict[int, list[bytes]] = {}  # Of the present round, by vertex.
        # By store number.
        self._tokens: dict[int, int] = {}
        self._unchecked: dict[int, list[int]] = {}
        self._in_flight: dict[int, list[int]] = {}
        self._missing: dict[int, list[int]] = {}

    @property
    def is_round_due(self) -> bool:
        return self._is_outdated and not self._digests

    @property
    def is_current(self) -> bool:
        return not (self._is_outdated or self._digests)

    def start_round(self, digests: dict[int, list[bytes]]) -> None:
        self._is_outdated, self._digests = False, digests
        if digests:
            self._tokens = {}
            self._unchecked = {index + 1: list(digests) for index in range(self._store_count)}
            self._missing = {number: [] for number in self._unchecked}

    def take_digests(self, store_number: int) -> list[bytes]:
        """Return SyncCheckpoints.retained for the store's next request."""
        digests: list[bytes] = []
        while (unchecked := self._unchecked.get(store_number)) and len(digests) < MAX_CHECKED_BLOBS:
            self._in_flight.setdefault(store_number, []).append(vertex := unchecked.pop())
            digests += self._digests[vertex]
        return digests

    def end_request(self, store_number: int, reply: HeldCheckpoints | None) -> None:
        vertices = self._in_flight.pop(store_number, [])
        if reply is None:
            if self._unchecked.pop(store_number, None) is not None:
                self._exclude_store(store_number)
            return
        if vertices:
            missing = set(reply.missing)
            self._missing[store_number] += [each for each in vertices if not missing.isdisjoint(self._digests[each])]
            self._tokens.setdefault(store_number, reply.eviction_token)
            if not self._unchecked[store_number]:
                del self._unchecked[store_number]
        elif store_number in self._unchecked:  # The request is older than the round.
            return
        self._is_outdated |= self._tokens.get(store_number) != reply.eviction_token
        self._tokens[store_number] = reply.eviction_token

    def end_round(self, silent_numbers: set[int]) -> dict[int, int]:
        """Once the other stores have answered, return the copy count of each vertex that no majority holds."""
        if not self._digests or not silent_numbers.issuperset(self._unchecked):
            return {}
        for number in self._unchecked:
            self._exclude_store(number)
        answers, majority = list(self._missing.values()), self._store_count // 2 + 1
        self._digests, self._unchecked, self._in_flight, self._missing = {}, {}, {}, {}
        if len(answers) < majority:
            self._is_outdated = True
            return {}
        missing_counts = Counter(vertex for vertices in answers for vertex in vertices)
        max_count = self._store_count - majority
        return {vertex: len(answers) - count for vertex, count in missing_counts.items() if count > max_count}

    def request_round(self) -> None:
        self._is_outdated = True

    def _exclude_store(self, store_number: int) -> None:
        """Its next reply makes another round due."""
        del self._missing[store_number]
        self._tokens.pop(store_number, None)


class EvictedOutputs:
    """Keeps asking for the outputs that no store held in a round, because a `restore` may upload them."""

    def __init__(self) -> None:
        self._digests: dict[int, list[bytes]] = {}  # By vertex.
        self._found: set[int] = set()
        # By store number.
        self._unchecked: dict[int, list[int]] = {}
        self._in_flight: dict[int, dict[int, list[bytes]]] = {}
        self._due_times: dict[int, float] = {}

    def add_output(self, vertex: int, digests: list[bytes]) -> None:
        self._digests[vertex] = digests

    def remove_output(self, vertex: int) -> None:
        self._digests.pop(vertex, None)

    def take_digests(self, store_number: int, now: float) -> list[bytes]:
        """Return further SyncCheckpoints.retained for a request that is about to be sent."""
        digests: list[bytes] = []
        if self._digests and now >= self._due_times.get(store_number, now):
            self._due_times[store_number] = now + LOOKUP_INTERVAL_S
            unchecked = self._unchecked[store_number] = self._unchecked.get(store_number) or list(self._digests)
            in_flight = self._in_flight[store_number] = {}
            while unchecked and len(digests) < MAX_CHECKED_BLOBS:
                if (vertex := unchecked.pop()) in self._digests:
                    in_flight[vertex] = self._digests[vertex]
                    digests += in_flight[vertex]
        return digests

    def end_request(self, store_number: int, reply: HeldCheckpoints | None) -> None:
        if (in_flight := self._in_flight.pop(store_number, None)) and reply is not None:
            missing = set(reply.missing)
            self._found.update(vertex for vertex, digests in in_flight.items() if missing.isdisjoint(digests))

    def take_found(self) -> list[int]:
        """Return the vertices whose blobs a store has listed since the previous call."""
        found, self._found = sorted(self._found), set()
        return [vertex for vertex in found if vertex in self._digests]
