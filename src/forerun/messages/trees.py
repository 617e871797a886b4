"""How a job's trees are chosen and reach its workers. A tree's name is SYSTEM or a mount's path as submitted.

1. A scheduler asks every worker for its own trees, and for the listings of a few if they differ.
2. It chooses two donors for each tree, and the sink logs the first proposal.
3. It tells every worker to hold the pinned trees. A worker gets only the commands whose trees it can provide.
"""

from typing import Literal

from msgspec import Struct

from forerun.sink.records import TreePin
from forerun.trees.versions import PinnedTree, TreeId, TreeReport

TreeAction = Literal["hashes", "copies"]


class TreeMessage(Struct, array_like=True, tag=True, gc=False):
    """Like messages.worker.Message."""


class GetTrees(TreeMessage):
    """Answered by Trees, from one snapshot that reflects every change before this message."""

    job_key: int  # Negative for a client's query.
    names: list[str]
    earlier_pins: dict[str, bytes] = {}  # As in protocol.Pins. A tree that contradicts one is refused.


class Trees(TreeMessage):
    job_key: int
    reports: dict[str, TreeReport]


class GetTreeListing(TreeMessage):
    """Answered by TreeListing."""

    name: str
    id: TreeId
    omitted_parts: frozenset[bytes] = frozenset()  # By Part.key. Those that all compared trees have decide nothing.


class TreeListing(TreeMessage):
    name: str
    id: TreeId
    data: bytes  # From tools.listings.encode_listing. Empty if the worker lacks the manifest.
    omitted_parts: frozenset[bytes] = frozenset()


class HoldTrees(TreeMessage):
    """The worker binds or builds each tree, and keeps it until the job ends or a HoldTrees omits it.

    It is repeated every few seconds, with current sources, until the worker has done all that it asks.
    """

    job_key: int
    trees: list[tuple[str, PinnedTree]]
    copied_names: list[str] = []  # The worker copies these trees in the background, even if it can bind them.
    hosts: tuple[str, ...] = ()  # Blob addresses in different failure domains, to ask about directories outside trees.


class HeldTrees(TreeMessage):
    """Follows each HoldTrees at once, and goes to every scheduler whenever it changes. A tree is (name, version)."""

    job_key: int
    usable: list[tuple[str, bytes]]  # The worker can run commands on these now, and serves them to its peers.
    copied: list[tuple[str, bytes]] = []  # Those of usable whose copy has ended, even if for lack of space.
    errors: dict[str, str] = {}  # By name: why its last try to provide a tree has failed, until one succeeds.


class TreeProgress(TreeMessage):
    """Goes to every scheduler about twice a second during a long action, and with total_bytes=0 after it."""

    name: str
    action: TreeAction
    done_bytes: int
    total_bytes: int


class GetDonors(Struct, tag=True):
    """A client's request to a scheduler. Answered by Donors."""

    names: list[str]


class Donors(Struct):
    pins: dict[str, TreePin]  # What a job would pin now. It lacks the trees that fewer than two failure domains have.
    reports: dict[str, dict[str, TreeReport]]  # By worker and name.


class GetFileVersions(Struct, tag=True):
    """A client's request to a scheduler. Answered by the version that most workers have of each large mounted file."""

    files: list[str]


class CompareTrees(Struct, tag=True):
    """A client's request to a scheduler. Answered by a TreeDifference, which is empty if no worker has a manifest."""

    name: str
    first: TreeId
    second: TreeId


ToWorkerTrees = GetTrees | GetTreeListing | HoldTrees
FromWorkerTrees = Trees | TreeListing | HeldTrees | TreeProgress
