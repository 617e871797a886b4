"""When a draining worker may leave with its copy of a tree."""

import pytest

from forerun.messages.trees import HeldTrees
from forerun.placement.tree_holders import Peer, TreeHolders
from forerun.sink.records import TreePin
from forerun.trees.versions import TreeId

MOUNT = "/opt/tool"
TREES = [(MOUNT, b"v1")]
PINS = {MOUNT: TreePin((TreeId(b"v1", b"", b""),) * 2, ("a", "b"))}


@pytest.mark.parametrize(
    ("holdings", "is_needed"),
    [
        (HeldTrees(1, TREES, [], {}), True),
        (HeldTrees(1, TREES, TREES, {}), False),
        (HeldTrees(1, TREES, [], {MOUNT: "cannot copy it"}), False),
    ],
    ids=["live", "copied", "failed"],
)
def test_draining_donor_waits_for_a_copy_although_other_hosts_were_equal(holdings, is_needed):
    """The host of an idle worker may have been upgraded since its report. Worker e is never asked for a copy."""
    holders, peers = TreeHolders(1, lambda *_: None), {name: Peer(name, name, name in "ab") for name in "abcde"}
    for worker in "ab":
        holders.record_holdings(worker, HeldTrees(1, TREES, TREES, {}))
    for worker in "cd":
        holders.record_holdings(worker, holdings)
    holders.record_holdings("e", HeldTrees(1, TREES, [], {}))
    assert holders.is_needed("a", PINS, peers) == is_needed


def test_worker_that_has_every_tree_learns_of_later_hosts():
    messages, pins = {}, {"/": TreePin((TreeId(b"v1", b"", b""),) * 2, ("a", "b"))}
    holders = TreeHolders(1, messages.__setitem__)
    for names in "ab", "abc":
        for name in names:
            holders.record_holdings(name, HeldTrees(1, [("/", b"v1")], [("/", b"v1")]))
        holders.send_requests(pins, {name: Peer(name, name, False) for name in names}, asks_again=False)
    assert messages["a"].hosts == ("a", "b", "c")
