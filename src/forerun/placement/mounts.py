"""What each worker has at one job's mounts, and what the job has pinned."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from forerun.job.format.spec import JobSettings
from forerun.messages.fingerprints import DIFFERING_FILE_PREFIX, EMPTY_FINGERPRINT
from forerun.partition.failures.retries import Site

AGREEMENT_DELAY_S = 2.0  # How long two agreeing domains wait for the other workers, which may outnumber them.
MAX_NAMED_WORKERS = 10


class JobMounts:
    """Each path is pinned by itself, because no worker need have the mounts of every task."""

    def __init__(self, settings: JobSettings) -> None:
        self.paths = settings.mounts + settings.task_mounts
        self.pinned: dict[str, bytes] = {}
        self.reported: dict[str, tuple[Site, dict[str, bytes]]] = {}  # By worker name.
        self._common_paths = settings.mounts
        self._queried: set[str] = set()  # Workers whose answer is outstanding.
        self._agreed_at: dict[str, float] = {}  # By path.
        self._proposed_paths: set[str] = set()

    def list_matching_paths(self, worker: str) -> set[str]:
        fingerprints = self.reported[worker][1] if worker in self.reported else {}
        return {path for path, fingerprint in self.pinned.items() if fingerprints.get(path) == fingerprint}

    def matches_pins(self, worker: str, task_paths: Iterable[str]) -> bool:
        return self.list_matching_paths(worker).issuperset([*self._common_paths, *task_paths])

    def set_pinned(self, fingerprints: dict[str, bytes]) -> None:
        self.pinned = fingerprints

    def start_query(self, worker: str) -> bool:
        """Return whether to ask the worker for its fingerprints."""
        if worker in self._queried or self.matches_pins(worker, self.paths):
            return False
        self._queried.add(worker)
        return True

    def record_fingerprints(self, site: Site, fingerprints: dict[str, bytes]) -> None:
        self.reported[site.worker] = site, fingerprints
        self._queried.discard(site.worker)

    def forget_worker(self, worker: str) -> None:
        self.reported.pop(worker, None)
        self._queried.discard(worker)

    def take_proposal(self, is_responsive: Callable[[str], bool], now: float) -> dict[str, bytes]:
        """Return, once for each path, the fingerprint that most domains have, if at least two do."""
        proposal = {}
        for path in self.paths:
            if path not in self.pinned and path not in self._proposed_paths and (best := self._find_agreed(path)):
                has_waited = now >= self._agreed_at.setdefault(path, now) + AGREEMENT_DELAY_S
                has_all_answers = not any(map(is_responsive, self._queried - self.reported.keys()))
                if has_all_answers or (has_waited and best != EMPTY_FINGERPRINT):
                    proposal[path] = best
                    self._proposed_paths.add(path)
                    break  # The next path's vote depends on this pin.
        return proposal

    def _find_agreed(self, path: str) -> bytes | None:
        """Only workers with the common paths pinned so far vote, so that two domains have the whole set."""
        if not self._proposed_paths <= self.pinned.keys():
            return None
        domains: defaultdict[bytes, set[str]] = defaultdict(set)
        pinned_common_paths = self.pinned.keys() & self._common_paths
        for name, (site, fingerprints) in self.reported.items():
            is_candidate = fingerprints.get(path) and not fingerprints[path].startswith(DIFFERING_FILE_PREFIX)
            if is_candidate and self.list_matching_paths(name) >= pinned_common_paths:
                domains[fingerprints[path]].add(site.domain)
        best = max(domains, key=lambda each: (each != EMPTY_FINGERPRINT, len(domains[each])), default=b"")
        return best if len(domains[best]) > 1 else None

    def describe_differences(self) -> Iterator[str]:
        if unpinned := [path for path in self.paths if path not in self.pinned]:
            yield f"Tasks wait until two failure domains agree on the content of the mounts {join_names(unpinned)}."
        for path in self.paths:
            found = {name: fingerprints.get(path, b"") for name, (_, fingerprints) in self.reported.items()}
            if lacking := [name for name, fingerprint in found.items() if not fingerprint]:
                yield f"The mount {path} is missing on {join_names(lacking)}, so its tasks do not run there."
            if differing := [name for name, each in found.items() if each and each != self.pinned.get(path, each)]:
                files = [found[name].partition(DIFFERING_FILE_PREFIX)[2] for name in differing]
                detail = f" (file {max(files)[1:].decode(errors='replace')!r})" if any(files) else ""
                yield (
                    f"The mount {path}{detail} differs from the job's pinned version on {join_names(differing)}, so "
                    "its tasks do not run there. Restore it, or run `forerun retry --accept-changed-mounts`."
                )


def join_names(names: list[str]) -> str:
    listed = ", ".join(sorted(names)[:MAX_NAMED_WORKERS])
    return listed if len(names) <= MAX_NAMED_WORKERS else f"{listed} and {len(names) - MAX_NAMED_WORKERS} others"
