"""Reduces a workflow's inputs to some samples, so that its joins get only those."""

import os
from collections.abc import Container, Iterator, Mapping, Sequence
from pathlib import Path
from tempfile import mkdtemp
from typing import Any, NamedTuple

from WDL import Error, Expr, Tree, Type

from forerun.wdl.evaluation import iterate_nodes
from forerun.wdl.host_paths import MAX_SAMPLE_SHEET_BYTES


class InputUses(NamedTuple):
    """Names of a workflow's inputs, and of declarations, without the workflow's name."""

    itemized: set[str]  # Each sample takes its own item from these.
    shared: set[str]  # The other ones that a sample uses.


def find_input_uses(workflow: Tree.Workflow, calls: Sequence[str], scatter_id: str) -> InputUses:
    """The scatter over the samples has scatter_id, and lies in the subworkflow to which calls lead."""
    nodes = list(iterate_nodes(workflow))
    if calls:
        call = next(each for each in nodes if isinstance(each, Tree.Call) and each.name == calls[0])
        assert isinstance(call.callee, Tree.Workflow)
        inner = find_input_uses(call.callee, calls[1:], scatter_id)
        itemized, used = ({f"{call.name}.{name}" for name in names} for names in inner)
        itemized.update(*(_list_sources(each) for name, each in call.inputs.items() if name in inner.itemized))
        references = [
            each for name in inner.shared & call.inputs.keys() for each in _list_references(call.inputs[name])
        ]
    else:
        scatter = next(each for each in nodes if isinstance(each, Tree.Scatter) and each.workflow_node_id == scatter_id)
        itemized, references = _list_sources(scatter.expr), _list_references(scatter)
        used = {each.name for each in workflow.available_inputs if "." in each.name}  # Those of calls.
    parallel_sets = list(_iterate_parallel_sources(nodes))
    while added := {name for keys, names in parallel_sets if keys & itemized for name in names} - itemized:
        itemized |= added
    return InputUses(itemized, used.union(each.name for each in references) - itemized)


def _iterate_parallel_sources(nodes: list[Error.SourceNode]) -> Iterator[tuple[set[str], set[str]]]:
    """Yield two sets of names. If one of the first has an item for each sample, so have those of the second."""
    for node in nodes:
        match node:
            case Expr.Apply(function_name="zip"):
                yield _list_sources(node), _list_sources(node)
            case Expr.Apply(function_name="_at", arguments=[array, index]):
                for scatter in (each.referee for each in _list_references(index)):
                    if isinstance(scatter, Tree.Scatter) and any(map(_is_range, _list_definitions(scatter.expr))):
                        yield _list_sources(scatter.expr), _list_sources(array)


def _is_range(node: Error.SourceNode) -> bool:
    return isinstance(node, Expr.Apply) and node.function_name == "range"


def _list_sources(expression: Expr.Base) -> set[str]:
    """Return the declarations that decide on the length of expression, as opposed to the content of its items."""
    if isinstance(expression, Expr.Ident):
        node = expression.referee
        while isinstance(node, Tree.Gather) and not isinstance(node.section, Tree.Scatter):
            node = node.referee
        if isinstance(node, Tree.Gather):
            assert isinstance(node.section, Tree.Scatter)
            return _list_sources(node.section.expr)
        return {node.name}.union(*map(_list_sources, filter(None, [node.expr]))) if type(node) is Tree.Decl else set()
    name = getattr(expression, "function_name", "")
    if name in ("_at", "sep") or isinstance(expression, Expr.Placeholder) or isinstance(expression.type, Type.Boolean):
        return set()
    return set().union(*(_list_sources(each) for each in expression.children if isinstance(each, Expr.Base)))


def _list_definitions(root: Error.SourceNode) -> list[Error.SourceNode]:
    """Return the nodes of root, and of the declarations that it references, transitively."""
    nodes, visited_ids = list(iterate_nodes(root)), set[int]()
    for node in nodes:
        referee = node.referee if isinstance(node, Expr.Ident) else None
        referee = referee.final_referee if isinstance(referee, Tree.Gather) else referee
        if isinstance(referee, Tree.Decl) and id(referee) not in visited_ids:
            visited_ids.add(id(referee))
            nodes.extend(iterate_nodes(referee))
    return nodes


def _list_references(root: Error.SourceNode) -> list[Expr.Ident]:
    return [each for each in _list_definitions(root) if isinstance(each, Expr.Ident)]


def reduce_inputs(
    inputs: Mapping[str, Any], keys: Container[str], peers: list[str], groups: list[str], directory: Path
) -> dict[str, Any]:
    """Return the arrays and sample sheets among keys that have one item for each of peers, with those of groups.

    The reduced sheets are written below directory.
    """
    indices, reduced = list(map(peers.index, groups)), dict[str, Any]()
    for key, value in inputs.items() if len(groups) < len(peers) else ():
        if key not in keys:
            continue
        if isinstance(value, list) and len(value) == len(peers):
            reduced[key] = [value[index] for index in indices]
        elif isinstance(value, str) and os.path.isfile(value) and os.path.getsize(value) <= MAX_SAMPLE_SHEET_BYTES:
            rows = Path(value).read_bytes().rstrip(b"\r\n").split(b"\n")
            if (header_count := len(rows) - len(peers)) in (0, 1):
                kept_rows = [*rows[:header_count], *(rows[header_count + index] for index in indices), b""]
                (sheet := Path(mkdtemp(dir=directory), Path(value).name)).write_bytes(b"\n".join(kept_rows))
                reduced[key] = str(sheet)
    return reduced
