"""Has every worker obtain a job's pinned trees, and two keep copies that outlast an upgrade of their hosts."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Set
from typing import NamedTuple

from forerun.messages.trees import HeldTrees, HoldTrees
from forerun.partition.tools.pins import RETRY_REMEDY
from forerun.sink.records import TreePin
from forerun.text import join_names
from forerun.tools.names import describe_tree
from forerun.trees.versions import PinnedTree

MAX_SOURCE_COUNT = 8
MAX_HOST_COUNT = 16

_Tree = tuple[str, bytes]  # A name and a version.


class Peer(NamedTuple):
    """A responsive worker that can run commands."""

    domain: str
    blob_address: str
    is_draining: bool


class _Holdings(NamedTuple):
    usable: frozenset[_Tree] = frozenset()
    copied: frozenset[_Tree] = frozenset()
    errors: Mapping[str, str] = {}


_NO_HOLDINGS = _Holdings()


class TreeHolders:
    def __init__(self, job_key: int, send_message: Callable[[str, HoldTrees], object]) -> None:
        self.version = 0  # Grows when a result of has_tree or group_trees may have changed.
        self._job_key = job_key
        self._send_message = send_message
        self._holdings: dict[str, _Holdings] = {}  # By worker.
        self._requests: dict[str, set[tuple[str, _Tree]]] = {}  # By worker: what its last HoldTrees asked or offered.
        self._sent_hosts: dict[str, tuple[str, ...]] = {}  # By worker, as in its last HoldTrees.
        self._settled_state: object = None  # The pins and peers for which no worker had anything left to do.

    def record_holdings(self, worker: str, message: HeldTrees) -> None:
        usable, previous = frozenset(message.usable), self._get_holdings(worker)
        interned = {each.usable: each.usable for each in self._holdings.values()}  # Identical sets compare at once.
        holdings = _Holdings(interned.get(usable, usable), frozenset(message.copied), message.errors)
        self.version += usable != previous.usable or holdings.errors.keys() != previous.errors.keys()
        if holdings.errors.keys() - previous.errors.keys():
            self._requests.pop(worker, None)  # Its sources may have arrived during the try that has failed.
        self._holdings[worker], self._settled_state = holdings, None

    def forget_worker(self, worker: str) -> None:
        self.version += self._holdings.pop(worker, None) is not None
        self._requests.pop(worker, None)
        self._sent_hosts.pop(worker, None)
        self._settled_state = None

    def has_tree(self, worker: str, name: str, pin: TreePin) -> bool:
        """A worker may get either role, so it needs both versions."""
        return self._get_holdings(worker).usable.issuperset(_list_trees(name, pin))

    def get_error(self, worker: str, name: str, pin: TreePin) -> str:
        return "" if self.has_tree(worker, name, pin) else self._get_holdings(worker).errors.get(name, "")

    def group_trees(self, pins: Mapping[str, TreePin]) -> Iterator[Set[str]]:
        """Yield the distinct sets of names that some worker has, and those for which one has an error."""
        for usable in {each.usable for each in self._holdings.values()}:
            yield {name for name, pin in pins.items() if usable.issuperset(_list_trees(name, pin))}
        yield from {frozenset(each.errors) for each in self._holdings.values()}

    def send_requests(self, pins: Mapping[str, TreePin], peers: Mapping[str, Peer], asks_again: bool) -> None:
        if self._settled_state == (pins, peers):
            return
        self._settled_state, sources = (pins, peers), defaultdict[_Tree, list[str]](list)
        for worker, peer in peers.items():
            for tree in self._get_holdings(worker).usable:
                sources[tree].append(peer.blob_address)
        keepers = {name: self._choose_keepers(name, pin, peers) for name, pin in pins.items()}
        ids = {(name, each.version): each for name, pin in pins.items() for each in pin.ids}
        hosts = tuple({peer.domain: peer.blob_address for _, peer in sorted(peers.items())}.values())[:MAX_HOST_COUNT]
        for index, worker in enumerate(peers):
            holdings, copied_names = self._get_holdings(worker), [name for name in pins if worker in keepers[name]]
            missing = ids.keys() - holdings.usable
            requests = {("copy", tree) for tree in ids.keys() - holdings.copied if worker in keepers[tree[0]]}
            requests |= {("fetch" if sources[tree] else "bind", tree) for tree in missing}
            self._settled_state = None if requests else self._settled_state
            has_other_hosts = bool(pins) and self._sent_hosts.get(worker) != hosts
            if has_other_hosts or (requests and (asks_again or not requests <= self._requests.get(worker, set()))):
                self._requests[worker], self._sent_hosts[worker] = requests, hosts
                trees = [
                    (name, PinnedTree(each, _select_sources(sources[name, each.version], index)))
                    for name, pin in pins.items()
                    for each in dict.fromkeys(pin.ids)  # Equal trees may differ in their times and caches.
                ]
                self._send_message(worker, HoldTrees(self._job_key, trees, copied_names, hosts))

    def is_needed(self, worker: str, pins: Mapping[str, TreePin], peers: Mapping[str, Peer]) -> bool:
        """Return whether a draining worker has a tree that no other has, and that another may still obtain.

        Only a copy replaces a copy, because an idle worker does not notice that its live directory has changed.
        """
        if pins and worker in peers and worker not in self._holdings:
            return True
        others = [self._get_holdings(each) for each, peer in peers.items() if not peer.is_draining]
        own = self._get_holdings(worker)
        return any(
            not any(tree in each.usable for each in others) and any(tree[0] not in each.errors for each in others)
            for tree in own.usable
        ) or any(
            not any(tree in each.copied for each in others)
            and any(name not in self._get_holdings(each).errors for each in self._choose_keepers(name, pin, peers))
            for name, pin in pins.items()
            for tree in own.copied.intersection(_list_trees(name, pin))
        )

    def describe_errors(self, name: str, pin: TreePin, workers: Collection[str]) -> Iterator[str]:
        workers_by_error = defaultdict[str, list[str]](list)
        for worker in workers:
            if error := self.get_error(worker, name, pin):
                workers_by_error[error].append(worker)
        trees = _list_trees(name, pin) if workers_by_error else ()
        if not all(any(tree in self._get_holdings(worker).usable for worker in workers) for tree in trees):
            yield (
                f"The job has pinned {describe_tree(name)} of {' and '.join(pin.donors)}, and no connected worker has "
                f"a copy. Reconnect one that has, restore the files on one host, or {RETRY_REMEDY}."
            )
        for error, names in workers_by_error.items():
            yield f"{join_names(names)} cannot provide the job's version of {describe_tree(name)}: {error}"

    def _get_holdings(self, worker: str) -> _Holdings:
        return self._holdings.get(worker, _NO_HOLDINGS)

    def _choose_keepers(self, name: str, pin: TreePin, peers: Mapping[str, Peer]) -> Iterable[str]:
        """Return a worker in each of two failure domains. All schedulers choose the same, normally the donors."""

        def compute_rank(worker: str) -> tuple[bool, bool, bool, str]:
            has_copy = self._get_holdings(worker).copied.issuperset(_list_trees(name, pin))
            return worker not in pin.donors, not has_copy, not self.has_tree(worker, name, pin), worker

        workers = [each for each, peer in peers.items() if not (peer.is_draining or self.get_error(each, name, pin))]
        keepers: dict[str, str] = {}
        for worker in sorted(workers, key=compute_rank):
            keepers.setdefault(peers[worker].domain, worker)
        return list(keepers.values())[:2]


def _list_trees(name: str, pin: TreePin) -> tuple[_Tree, _Tree]:
    return (name, pin.ids[0].version), (name, pin.ids[1].version)


def _select_sources(addresses: list[str], index: int) -> tuple[str, ...]:
    """Each worker starts at another one."""
    return tuple(addresses[(index + offset) % len(addresses)] for offset in range(len(addresses))[:MAX_SOURCE_COUNT])
