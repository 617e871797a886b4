"""What each worker has at one job's mounts, and what the job has pinned."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from hashlib import sha256
from math import inf

from forerun.partition.retries import Site

AGREEMENT_DELAY_S = 2.0  # How long two agreeing domains wait for the other workers, which may outnumber them.
MAX_NAMED_WORKERS = 10
EMPTY_FINGERPRINT = sha256().digest()  # Also what a lost filesystem leaves at its mount point.


class JobMounts:
    def __init__(self, paths: list[str]) -> None:
        self.paths = paths
        self.pinned: dict[str, bytes] = {}
        self._reported: dict[str, tuple[Site, dict[str, bytes]]] = {}  # By worker name.
        self._queried: set[str] = set()  # Workers whose answer is outstanding.
        self._agreed_at = inf
        self._is_proposed = False

    def matches_pin(self, worker: str) -> bool:
        return bool(self.pinned) and worker in self._reported and self._reported[worker][1] == self.pinned

    def set_pinned(self, fingerprints: dict[str, bytes]) -> None:
        self.pinned = fingerprints

    def start_query(self, worker: str) -> bool:
        """Return whether to ask the worker for its fingerprints."""
        if worker in self._queried or self.matches_pin(worker):
            return False
        self._queried.add(worker)
        return True

    def record_fingerprints(self, site: Site, fingerprints: dict[str, bytes]) -> None:
        self._reported[site.worker] = site, fingerprints
        self._queried.discard(site.worker)

    def forget_worker(self, worker: str) -> None:
        self._reported.pop(worker, None)
        self._queried.discard(worker)

    def take_proposal(self, is_responsive: Callable[[str], bool], now: float) -> dict[str, bytes] | None:
        """Return, once, the complete set of fingerprints that most domains have, if at least two do."""
        if self.pinned or self._is_proposed:
            return None
        domains: defaultdict[tuple[bytes, ...], set[str]] = defaultdict(set)
        populated = [
            path for path in self.paths if any(_has_content(each, path) for _, each in self._reported.values())
        ]
        for site, fingerprints in self._reported.values():
            if all(map(fingerprints.get, self.paths)) and all(_has_content(fingerprints, path) for path in populated):
                domains[tuple(map(fingerprints.__getitem__, self.paths))].add(site.domain)
        best = max(domains, key=lambda each: len(domains[each]), default=())
        if len(domains[best]) < 2:
            return None
        self._agreed_at = min(self._agreed_at, now)
        has_waited = now >= self._agreed_at + AGREEMENT_DELAY_S and EMPTY_FINGERPRINT not in best
        self._is_proposed = has_waited or not any(map(is_responsive, self._queried - self._reported.keys()))
        return dict(zip(self.paths, best, strict=True)) if self._is_proposed else None

    def describe_differences(self) -> Iterator[str]:
        if not self.pinned:
            yield f"Tasks wait until two failure domains agree on the content of the mounts {', '.join(self.paths)}."
        for path in self.paths:
            found = {name: fingerprints.get(path) for name, (_, fingerprints) in self._reported.items()}
            if lacking := [name for name, fingerprint in found.items() if not fingerprint]:
                yield f"The mount {path} is missing on {join_names(lacking)}, so no task runs there."
            if differing := [name for name, each in found.items() if each and each != self.pinned.get(path, each)]:
                yield (
                    f"The mount {path} differs from the job's pinned version on {join_names(differing)}, so no task "
                    "runs there. Restore it, or run `forerun retry --accept-changed-mounts`."
                )


def _has_content(fingerprints: dict[str, bytes], path: str) -> bool:
    return fingerprints.get(path, b"") not in (b"", EMPTY_FINGERPRINT)


def join_names(names: list[str]) -> str:
    listed = ", ".join(sorted(names)[:MAX_NAMED_WORKERS])
    return listed if len(names) <= MAX_NAMED_WORKERS else f"{listed} and {len(names) - MAX_NAMED_WORKERS} others"
