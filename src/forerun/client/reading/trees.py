"""Finds the trees on which the two executions of a result ran."""

from msgspec.structs import replace

from forerun.sink.records import TreePin
from forerun.tools.sets import ToolSet


def add_audit_trees(tool_set: ToolSet, pins: dict[str, TreePin]) -> ToolSet:
    """Return the primary's tool_set with audit_trees. pins are those of its batch, which a reused result never saw."""
    if tool_set.audit_trees:
        return tool_set
    pairs = {name: pin.ids for name, pin in pins.items()}
    audit_trees = {
        name: pairs[name][1] if name in pairs and pairs[name][0].manifest == tree.manifest else tree
        for name, tree in tool_set.trees.items()
    }
    return replace(tool_set, audit_trees=audit_trees)
