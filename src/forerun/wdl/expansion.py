"""Expands a workflow into the calls whose commands are known, given the results that have committed so far."""

import math
import os
import re
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from graphlib import TopologicalSorter
from itertools import chain
from typing import NamedTuple, TypeVar

from WDL import Error, Expr, Tree, Type, Value

from forerun.wdl.calls import CallOptions, TaskCall, TaskLine
from forerun.wdl.candidates import Operand, TracedScope, iterate_candidates, select_operands
from forerun.wdl.dependencies import (
    Dependencies,
    create_dependencies,
    find_dependencies,
    gather_dependencies,
    gather_partial_dependencies,
    list_itemized_names,
    merge_dependencies,
)
from forerun.wdl.document import describe_error
from forerun.wdl.evaluation import Evaluator, iterate_nodes, list_items
from forerun.wdl.files import RunFiles
from forerun.wdl.labels import LabelTable, can_name_group, find_names, list_item_names
from forerun.wdl.manifests import iterate_referenced_ids, iterate_referenced_outputs
from forerun.wdl.ordering import (
    BLOCKED,
    SATISFIED,
    UNVERIFIED,
    Prerequisites,
    TaskGraph,
    iterate_task_ids,
    merge_prerequisites,
)
from forerun.wdl.origins import Origins, find_item_origins
from forerun.wdl.partial_collections import PartialUses, create_partial_array, has_partial_items, list_partial_items
from forerun.wdl.paths import CallOutput, resolve_host_path
from forerun.wdl.references import can_embed_path, can_return_reference
from forerun.wdl.task_scope import has_source_relative_paths
from forerun.wdl.values import (
    PartialValue,
    PendingError,
    Unknown,
    are_outputs_listed,
    cache_by_identity,
    coerce_known_value,
    convert_parts,
    create_array,
    has_paths,
    has_text,
    has_type,
    iterate_outputs,
    require_value,
    rewrite_paths,
)

T = TypeVar("T")
Values = Mapping[str, PartialValue]
Block = Tree.Workflow | Tree.WorkflowSection
NodePath = tuple[Tree.WorkflowNode, ...]  # The sections around a node, and then the node.


class Position(NamedTuple):
    """Where a scope lies in the expanded workflow."""

    calls: tuple[str, ...] = ()  # Through subworkflows.
    group: str | None = None
    segment: str = ""  # The group's form in task ids.
    indices: tuple[int, ...] = ()  # In the scatters inside the outermost one.
    prerequisites: Prerequisites = SATISFIED  # Of the enclosing sections and calls.
    scatter_depth: int = 0  # The number of enclosing scatters that have calls.

    @property
    def step(self) -> str:
        return ".".join(self.calls)

    @property
    def task_id(self) -> str:
        name = "-".join([self.step, *map(str, self.indices)])
        return f"{self.segment}/{name}" if self.group else name

    def add_prerequisites(self, *added: Prerequisites) -> "Position":
        return self._replace(prerequisites=merge_prerequisites([self.prerequisites, *added]))


class ExpandedCall(NamedTuple):
    outputs: Values
    dependencies: Dependencies  # Of a reference to the call, or to an output that output_dependencies lacks.
    output_dependencies: Mapping[str, Dependencies] = {}
    scope: "_WorkflowScope | None" = None  # If the callee is a workflow.


class ExpandedTask(NamedTuple):
    line: TaskLine
    command: str  # Without the script around it.
    inputs: Values
    outputs: Values
    is_committed: bool
    is_unchecked: bool  # One of its expressions can fail although it commits.
    may_add_tasks: bool


@dataclass
class History:
    """What the expansions for one job share. The job gets the line of each of tasks, which then never changes."""

    labels: LabelTable = field(default_factory=LabelTable)
    graph: TaskGraph = field(default_factory=TaskGraph)
    tasks: dict[str, ExpandedTask] = field(default_factory=dict)  # By id.
    partial_use_keys: set[Hashable] = field(default_factory=set)
    kept_ids: set[str] = field(default_factory=set)  # The tasks that the job has with `keep`.
    earlier_inputs: dict[str, Sequence[str]] = field(default_factory=dict)  # Of the results to reuse, with `after`.
    awaited_ids: dict[str, set[str]] = field(default_factory=dict)  # The prerequisites so far of each of those calls.


class ScatterGroups(NamedTuple):
    """The named groups of an outermost scatter."""

    calls: tuple[str, ...]  # Of its position.
    node_id: str
    labels: Set[str]
    text_origins: Origins  # Of its items, if they are strings.

    def get_node_id(self, calls: tuple[str, ...]) -> str | None:
        """Return the id of the node that is or calls this scatter in the workflow at calls."""
        if self.calls[: len(calls)] != calls:
            return None
        return self.node_id if self.calls == calls else f"call-{self.calls[len(calls)]}"


class Expansion:
    """The constructor evaluates the whole target. What fails is recorded in errors, and is Unknown to the rest."""

    visits_pending_nodes = False  # Ignores `after`, and gives a pending scatter or conditional one iteration.

    def __init__(
        self, target: Tree.Workflow | Tree.Task, inputs: Values, files: RunFiles, options: CallOptions, history: History
    ) -> None:
        self.evaluator = Evaluator(files, PartialUses(history.partial_use_keys))
        self.labels, self._history, self._options = history.labels, history, options
        self.lines: list[TaskLine] = []
        self.errors: list[str] = []
        self.is_complete = True  # Every call has a line.
        # For each node that may yet add a task, a function that returns what it references.
        self.open_nodes: list[Callable[[], Prerequisites]] = []
        self.has_unexpanded_scatter = False  # An outermost one that may add calls to any named group.
        self.has_unnamed_failures = False  # A pending iteration of a scatter without calls may fail any named group.
        self.scatters: list[ScatterGroups] = []
        self.incomplete_scatters: list[tuple[ScatterGroups, Set[str]]] = []  # With the nodes that yield their items.
        self.name_lists: list[list[str]] = []  # Of the arrays over which outermost scatters without calls iterate.
        # With an unknown value whose evaluation can fail. None stands for the nodes outside every group.
        self.unverified_groups: set[str | None] = set()
        self.unevaluated_groups: set[str | None] = set()  # Those among them whose own expression has no value.
        self.named_groups: set[str] = set()  # Those that have the name of their item.
        self._incomplete_groups: set[str] = set()
        self._new_ids: set[str] = set()  # Of the tasks that no earlier expansion had.
        self._task_prerequisites: dict[str, Prerequisites] = {}  # Of a reference to each task.
        self.calls: dict[str, tuple[TracedScope, Tree.Call]] = {}  # By task id, also those of workflows.
        self.labels.reserve_segments(_list_ungrouped_steps(target))
        position = Position((target.name,) if isinstance(target, Tree.Task) else ())
        call = self.expand_call(target, inputs, {}, position)
        self.outputs = call.outputs
        undecided_names = [name for name, each in call.outputs.items() if not are_outputs_listed(each)]
        self.has_undecided_outputs = bool(undecided_names)  # A result may yet make another file an output.
        self._undecided_outputs = [] if call.scope is None else [Operand(call.scope, each) for each in undecided_names]
        for name in undecided_names:
            self.add_open_node(call.output_dependencies.get(name, call.dependencies).total)

    def expand_call(
        self,
        callee: Tree.Workflow | Tree.Task,
        inputs: Values,
        input_dependencies: Mapping[str, Dependencies],
        position: Position,
        unused_names: Set[str] = frozenset(),
    ) -> ExpandedCall:
        itemized_names = list_itemized_names(callee) if isinstance(callee, Tree.Workflow) else ()
        position = position.add_prerequisites(
            *(each.common if name in itemized_names else each.total for name, each in input_dependencies.items())
        )
        defaulted = _list_defaulted_inputs(callee)
        inputs = {
            name: each for name, each in inputs.items() if not (isinstance(each, Value.Null) and name in defaulted)
        }
        if isinstance(callee, Tree.Task):
            outputs = self.catch_errors(position, lambda: self._expand_task(callee, inputs, position, unused_names))
            if outputs is None:
                names = {name for name, each in inputs.items() if self.evaluator.can_name_outputs(each)}
                outputs = _describe_pending_outputs(callee, names)
            return ExpandedCall(outputs, create_dependencies(self._task_prerequisites.get(position.task_id, BLOCKED)))
        scope = _WorkflowScope(self, callee, callee, inputs, input_dependencies, position)
        for path in _sort_nodes(callee):
            scope.expand_node(*path)
        return scope.collect_outputs()

    def list_incomplete_groups(self) -> set[str]:
        """Return the groups that have a failed expression or may lack a call, or whose item has an unfinished group."""
        groups = set(filter(self.labels.is_shareable, {line["group"] for line in self.lines if "group" in line}))
        incomplete = self._incomplete_groups | (groups if self.has_unexpanded_scatter else set())
        for scatter, source_ids in self.incomplete_scatters:  # No two iterations of a scatter get one name.
            scatter = scatter._replace(labels=self.labels.include_equal_groups(scatter.labels))
            incomplete |= (groups & (self._list_continued_groups(scatter, source_ids) or groups)) - scatter.labels
        is_committed = self.evaluator.files.is_committed
        unfinished = {line.get("group") for line in self.lines if not is_committed(line["id"])}
        unfinished |= incomplete | self.unverified_groups
        return incomplete | {each for each in groups if unfinished.intersection(self.labels.equal_groups.get(each, ()))}

    def _list_continued_groups(self, scatter: ScatterGroups, source_ids: Set[str]) -> set[str]:
        """Return the groups of each scatter that shares a group with scatter, or is among source_ids.

        If scatter has strings that do not only repeat the items of those, return the groups of all with strings too.
        """
        continued = [
            other
            for other in self.scatters
            if other.get_node_id(scatter.calls) in source_ids or not other.labels.isdisjoint(scatter.labels)
        ]
        siblings = (each for each in continued if each.calls == scatter.calls and each.node_id != scatter.node_id)
        if scatter.text_origins.difference(*(each.text_origins for each in siblings)):
            continued += [other for other in self.scatters if other.text_origins]
        return {label for other in continued for label in other.labels}

    def iterate_candidate_outputs(self) -> Iterator[CallOutput]:
        """Yield the files that a result may yet make outputs of the workflow."""
        return iterate_candidates(self._undecided_outputs, self.evaluator, self.calls)

    def list_sample_names(self) -> set[str]:
        """Return the named groups, and the names that a scatter without calls has filtered out from among them."""
        return self.named_groups.union(*(each for each in self.name_lists if not self.named_groups.isdisjoint(each)))

    def list_kept_ids(self) -> set[str]:
        """Return the uncommitted tasks that a later one can name: as a prerequisite, or for a file in their outputs."""
        if self._history.partial_use_keys:  # The prerequisites of a partial array name no task.
            return set(self._history.tasks)
        kept_ids = added_ids = set(iterate_task_ids(get_prerequisites() for get_prerequisites in self.open_nodes))
        while added_ids := set(chain.from_iterable(map(self._list_forwarded_ids, added_ids))) - kept_ids:
            kept_ids = kept_ids | added_ids
        return kept_ids

    def add_open_node(self, prerequisites: Prerequisites) -> None:
        self.open_nodes.append(lambda: prerequisites)

    def catch_errors(self, position: Position, evaluate: Callable[[], T]) -> T | None:
        try:
            return evaluate()
        except PendingError:
            self.is_complete = False
        except (Error.RuntimeError, FileNotFoundError) as error:  # miniwdl raises the latter for None as a File.
            self.errors.append(f"{position.task_id or 'workflow'}: {describe_error(error)}")
        self.record_gap(position)
        return None

    def record_gap(self, position: Position) -> None:
        self.add_open_node(position.prerequisites)
        if position.group:
            self._incomplete_groups.add(position.group)

    def _expand_task(
        self,
        task: Tree.Task,
        inputs: Values,
        position: Position,
        unused_names: Set[str],
        added_outputs: Sequence[Set[CallOutput]] = (),
    ) -> Values:
        """added_outputs has, for each earlier execution of the call, the outputs that it did not keep."""
        files, prerequisites = self.evaluator.files, position.prerequisites
        task_id = position.task_id + f"+rerun{len(added_outputs)}" * bool(added_outputs)
        is_awaited = task_id in self._history.earlier_inputs and task_id not in self._history.tasks
        if is_awaited and not (position.group and prerequisites.sample_count):  # That would take quadratic time.
            self._history.awaited_ids.setdefault(task_id, set()).update(iterate_task_ids([prerequisites]))
        if prerequisites.is_blocked:
            raise PendingError
        is_committed, expanded = files.is_committed(task_id), self._history.tasks.get(task_id)
        if is_committed and added_outputs and not files.has_same_files(position.task_id, task_id):
            raise Error.InputError("the call was executed again to keep further outputs, and wrote other content")
        if expanded is None or (is_committed and (expanded.is_unchecked or not expanded.is_committed)):
            outputs = [each._replace(task_id=task_id) for each in chain(*added_outputs)]
            call = TaskCall(self.evaluator, self._options, task, task_id, inputs, unused_names, outputs)
            line = expanded.line if expanded else self._complete_line(call.line, position)
            self.lines.append(line)
            values = call.evaluate_outputs()
            expanded = ExpandedTask(
                line, call.command, inputs, values, is_committed, call.is_unchecked, call.may_add_tasks()
            )
            self._history.tasks[task_id] = expanded
        else:
            self.lines.append(expanded.line)
        if uncollected := files.uncollected_outputs.get(task_id):
            known = {name: each for name, each in expanded.outputs.items() if not isinstance(each, Unknown)}
            return {**self._expand_task(task, inputs, position, unused_names, [*added_outputs, uncollected]), **known}
        is_unchecked, is_unverified = expanded.is_unchecked, expanded.is_unchecked or prerequisites.is_unverified
        if is_unverified:
            self.unverified_groups.add(position.group)
        if is_committed and not is_unchecked:
            own = UNVERIFIED if is_unverified else SATISFIED
        else:
            own = Prerequisites(task_id, is_unverified=is_unverified, is_unchecked=is_unchecked)
        if expanded.may_add_tasks:
            self.open_nodes += [lambda: own, lambda: prerequisites]
        self._task_prerequisites[position.task_id] = own
        return expanded.outputs

    def _complete_line(self, line: TaskLine, position: Position) -> TaskLine:
        """Raises PendingError while the task could commit before one of its prerequisites.

        Whether a prerequisite needs an edge depends on timing, and reuse compares edges. So earlier ones are repeated.
        """
        files, earlier_ids = self.evaluator.files, self._history.earlier_inputs.get(line["id"])

        def can_follow(task_id: str) -> bool:
            # Behind a failed task, the call's paths stay known, so that `select_all` of them yields the other samples.
            if task_id in files.results.failed_ids:
                return True
            is_new = task_id in self._new_ids and not self._history.tasks[task_id].is_unchecked
            return is_new and (earlier_ids is None or task_id in earlier_ids)

        if position.group and position.prerequisites.sample_count > len(line["inputs"]):
            raise PendingError  # The edges, or the searches for a path, would be one for each pair of samples.
        after_ids = self._history.graph.add_task(line["id"], line["inputs"], position.prerequisites, can_follow)
        if earlier_ids:
            awaited_ids = self._history.kept_ids & self._history.awaited_ids.get(line["id"], set())
            usable_ids = set(filter(files.is_committed, awaited_ids))
            usable_ids = usable_ids.union(after_ids).difference(line["inputs"])
            after_ids = list(dict.fromkeys([*(each for each in earlier_ids if each in usable_ids), *after_ids]))
        self._new_ids.add(line["id"])
        fields = {"step": position.step, "group": position.group, "after": after_ids}
        return line | {name: value for name, value in fields.items() if value}

    def _list_forwarded_ids(self, task_id: str) -> list[str]:
        """Return the producers of the files that the task is given, also as text, if its outputs can name one."""
        task, files = self._history.tasks[task_id], self.evaluator.files
        for value in task.outputs.values():
            outputs = chain(iterate_outputs(value), iterate_referenced_outputs(value, files))
            if not are_outputs_listed(value) or any(each.task_id != task_id for each in outputs):
                named_ids = chain.from_iterable(iterate_referenced_ids(each, files) for each in task.inputs.values())
                return [*task.line["inputs"], *(each for each in named_ids if each in self._history.tasks)]
        return []


def _describe_pending_outputs(task: Tree.Task, referring_inputs: Set[str]) -> Values:
    return {
        each.name: Unknown(is_listed=not can_return_reference(task, each, referring_inputs)) for each in task.outputs
    }


@cache_by_identity
def _index_pending_outputs(node: Tree.WorkflowNode) -> Values:
    """Return what is known of the outputs of the tasks that node calls, whatever their inputs, by qualified name."""
    return {
        f"{call.name}.{name}": value
        for call in iterate_nodes(node)
        if isinstance(call, Tree.Call) and isinstance(call.callee, Tree.Task)
        for name, value in _describe_pending_outputs(call.callee, _list_nonconstant_inputs(call)).items()
    }


def _list_nonconstant_inputs(call: Tree.Call) -> set[str]:
    """Return the inputs that can contain the text or the paths of a variable."""
    return {name for name, each in call.inputs.items() if can_embed_path(each, lambda part: type(part) is Expr.Ident)}


def _list_nodes(block: Block) -> Iterable[Tree.WorkflowNode]:
    if isinstance(block, Tree.WorkflowSection):
        return block.body
    return [*(block.inputs or ()), *block.body, *(each for each in block.outputs or () if "." not in each.name)]


def _iterate_node_paths(block: Block) -> Iterator[NodePath]:
    for node in _list_nodes(block):
        yield (node,)
        if isinstance(node, Tree.WorkflowSection):
            yield from ((node, *path) for path in _iterate_node_paths(node))


@cache_by_identity
def _has_call(node: Error.SourceNode) -> bool:
    return any(isinstance(each, Tree.Call) for each in iterate_nodes(node))


@cache_by_identity
def _list_named_scatters(node: Error.SourceNode) -> list[Tree.Scatter]:
    """Return the outermost scatters at or below node whose items can name groups."""
    if isinstance(node, Tree.Scatter):
        return [node] if can_name_group(*node.expr.type.parameters) else []
    if isinstance(node, Tree.Call):
        return _list_named_scatters(node.callee) if isinstance(node.callee, Tree.Workflow) else []
    children = node.body if isinstance(node, Tree.Workflow | Tree.Conditional) else ()
    return [scatter for child in children for scatter in _list_named_scatters(child)]


@cache_by_identity
def _list_ungrouped_steps(node: Error.SourceNode) -> list[str]:
    """Return the steps at or below node that lie in no scatter."""
    if isinstance(node, Tree.Call) and isinstance(node.callee, Tree.Workflow):
        return [f"{node.name}.{step}" for step in _list_ungrouped_steps(node.callee)]
    if isinstance(node, Tree.Workflow | Tree.Conditional):
        return [step for child in node.body for step in _list_ungrouped_steps(child)]
    return [node.name] if isinstance(node, Tree.Call) else []


def _has_named_scatter(node: Error.SourceNode) -> bool:
    return any(map(_has_call, _list_named_scatters(node)))


def _can_fail_named_group(node: Error.SourceNode) -> bool:
    """A scatter without calls can fail the group of an item."""
    return not all(map(_has_call, _list_named_scatters(node)))


@cache_by_identity
def _list_free_names(node: Tree.WorkflowNode) -> set[str]:
    """Return the values and calls outside node that it references."""
    parts = list(iterate_nodes(node))
    local_names = {each.name for each in parts if isinstance(each, Tree.Decl | Tree.Call)}
    local_names |= {each.variable for each in parts if isinstance(each, Tree.Scatter)}
    names = {each.name for each in parts if isinstance(each, Expr.Ident)}
    names.update(*(each.after for each in parts if isinstance(each, Tree.Call)))
    return {name for name in names if name.partition(".")[0] not in local_names}


@cache_by_identity
def _has_scatter(node: Error.SourceNode) -> bool:
    if isinstance(node, Tree.Call):
        return isinstance(node.callee, Tree.Workflow) and _has_scatter(node.callee)
    return isinstance(node, Tree.Scatter) or any(map(_has_scatter, node.children))


@cache_by_identity
def _sort_nodes(workflow: Tree.Workflow) -> list[NodePath]:
    """Return each node after its dependencies, so that the depth of recursion does not grow with a chain of calls."""
    paths = {path[-1].workflow_node_id: path for path in _iterate_node_paths(workflow)}
    order = TopologicalSorter(_index_node_dependencies(workflow)).static_order()
    return [paths[node_id] for node_id in order if node_id in paths]


@cache_by_identity
def _index_node_dependencies(workflow: Tree.Workflow) -> dict[str, list[str]]:
    """Return the ids of the nodes that each node references, and of the sections around it."""
    return {
        node.workflow_node_id: sorted(re.sub("^(gather-)+", "", each) for each in node.workflow_node_dependencies)
        + [section.workflow_node_id for section in sections]
        for *sections, node in _iterate_node_paths(workflow)
    }


def _list_item_sources(workflow: Tree.Workflow, scatter: Tree.Scatter) -> set[str]:
    """Return the ids of scatter and its dependencies. A value from a scatter with calls depends only on that one."""
    dependencies = dict(_index_node_dependencies(workflow))
    for *sections, node in _iterate_node_paths(workflow):
        if ids := [each.workflow_node_id for each in sections if isinstance(each, Tree.Scatter) and _has_call(each)]:
            dependencies[node.workflow_node_id] = ids
    node_ids = {scatter.workflow_node_id}
    while added := {each for node_id in node_ids for each in dependencies.get(node_id, ())} - node_ids:
        node_ids |= added
    return node_ids


@cache_by_identity
def _index_producers(block: Block) -> dict[str, Tree.WorkflowNode]:
    """Return the node directly in block that defines each name. That of a call's output is the call's name."""
    paths = reversed(list(_iterate_node_paths(block)))  # In draft-2, an output can repeat the name of a declaration.
    return {path[-1].name: path[0] for path in paths if isinstance(path[-1], Tree.Decl | Tree.Call)}


@cache_by_identity
def _index_unused_outputs(workflow: Tree.Workflow) -> dict[str, set[str]]:
    """Return the outputs of each call that no expression refers to. Without an output section, all are used."""
    used = {node.name for node in iterate_nodes(workflow) if isinstance(node, Expr.Ident)}
    used |= {binding.name for binding in workflow.effective_outputs}
    return {
        call.name: {each.name.partition(".")[2] for each in call.effective_outputs if each.name not in used}
        for *_, call in _iterate_node_paths(workflow)
        if isinstance(call, Tree.Call)
    }


@cache_by_identity
def _list_defaulted_inputs(callee: Tree.Workflow | Tree.Task) -> set[str]:
    """Return the inputs for which None selects the default."""
    return {each.name for each in callee.available_inputs if each.value.expr and not each.value.type.optional}


@cache_by_identity
def _index_input_types(callee: Tree.Workflow | Tree.Task) -> dict[str, Type.Base]:
    """An input with a default also accepts None."""
    return {
        each.name: each.value.type.copy(optional=True) if each.value.expr else each.value.type
        for each in callee.available_inputs
    }


class _WorkflowScope(TracedScope):
    """One call of a workflow, or one iteration of a scatter or conditional in it."""

    def __init__(
        self,
        expansion: Expansion,
        workflow: Tree.Workflow,
        block: Block,
        inputs: Values,
        given_dependencies: Mapping[str, Dependencies],
        position: Position,
        parent: "_WorkflowScope | None" = None,
        variables: Values | None = None,
    ) -> None:
        """given_dependencies are those of a workflow's inputs, or of an iteration's variables."""
        self.wdl_version, self.task_id = workflow.effective_wdl_version, position.task_id
        if parent is not None:
            self.directory = parent.directory
        else:
            self.directory = workflow.source_dir if has_source_relative_paths(self.wdl_version) else os.getcwd()
        self._expansion, self._workflow, self._block = expansion, workflow, block
        self._inputs, self._position, self._parent = inputs, position, parent
        self._producers = _index_producers(block)
        self._values = dict(variables or {})
        self._given_dependencies = given_dependencies
        self._dependencies = {name: given_dependencies[name] for name in self._values}
        self._calls: dict[str, ExpandedCall] = {}
        self._iterations: dict[int, list[_WorkflowScope] | None] = {}
        self._pending_sections: set[int] = set()  # Whose one iteration only stands for the unknown ones.
        self._partial_scatters: dict[int, list[int]] = {}  # The indices of the partial items that have iterations.

    def expand_node(self, node: Tree.WorkflowNode, *descendants: Tree.WorkflowNode) -> None:
        """The arguments are a NodePath. Its last node is evaluated in every iteration of the others."""
        if isinstance(node, Tree.Call):
            self._get_call_outputs(node)
        elif isinstance(node, Tree.Decl):
            self.get_value(node.name)
        elif isinstance(node, Tree.WorkflowSection) and (iterations := self._get_iterations(node)) and descendants:
            for iteration in iterations:
                iteration.expand_node(*descendants)

    def get_value(self, name: str) -> PartialValue:
        if name not in self._values:
            self._values[name] = self._evaluate_name(name)
        return self._values[name]

    def get_dependencies(self, name: str) -> Dependencies:
        """name is that of a value or a call. The prerequisites of the scope that defines it may be left out."""
        if name not in self._dependencies:
            first_name, _, output_name = name.partition(".")
            node = self._producers.get(first_name)
            if isinstance(node, Tree.Call):
                self._get_call_outputs(node)
                call = self._calls[node.name]
                return call.output_dependencies.get(output_name, call.dependencies)
            if isinstance(node, Tree.Decl):
                self.get_value(name)  # Also records its dependencies.
            elif isinstance(node, Tree.Scatter | Tree.Conditional):
                self._dependencies[name] = self._gather_dependencies(node, name)
            else:
                assert self._parent is not None, name
                return self._parent.get_dependencies(name)
        return self._dependencies[name]

    def collect_outputs(self) -> ExpandedCall:
        """Each output of a workflow depends on all of its nodes, unless that would let one sample block the others."""
        workflow, inherited = self._workflow, self._position.prerequisites
        names = self._producers if self._position.calls else ()  # No node depends on the outermost workflow.
        total = merge_prerequisites([inherited, *(self.get_dependencies(name).total for name in names)])
        has_samples = self._position.group is None and _has_scatter(workflow)
        completion = Dependencies(total, inherited if has_samples else total)
        if workflow.outputs is None:
            types = {binding.name: binding.value for binding in workflow.effective_outputs}
        else:
            types = {each.name: each.type for each in workflow.outputs}
        dependencies = {}
        for name, value_type in types.items():
            added = create_dependencies(inherited) if has_samples and has_paths(value_type) else completion
            dependencies[name] = merge_dependencies([self.get_dependencies(name), added])
        return ExpandedCall({name: self.get_value(name) for name in types}, completion, dependencies, self)

    def resolve_path(self, path: str) -> str:
        return resolve_host_path(self.directory, path)

    def find_defining_scope(self, name: str) -> "_WorkflowScope":
        is_defined = name.partition(".")[0] in self._producers or name == getattr(self._block, "variable", None)
        return self if is_defined or self._parent is None else self._parent.find_defining_scope(name)

    def list_operands(self, name: str) -> list[Operand]:
        first_name, _, output_name = name.partition(".")
        node = self._producers.get(first_name)
        if isinstance(node, Tree.Call):
            callee = self._calls[node.name].scope
            return select_operands(self, node.inputs.values()) if callee is None else [Operand(callee, output_name)]
        if isinstance(node, Tree.Decl):
            caller, call = self._expansion.calls.get(self._position.task_id, (self, None))
            given = [call.inputs.get(name)] if call and name in self._inputs else []
            return select_operands(caller, given) + select_operands(self, [node.expr])
        if isinstance(node, Tree.WorkflowSection):
            if (iterations := self._get_iterations(node)) is not None:
                return [Operand(each, name) for each in iterations]
            free_names = _list_free_names(node)
            names = (each for each in iterate_nodes(node) if isinstance(each, Expr.Ident) and each.name in free_names)
            return select_operands(self, names)
        assert isinstance(self._block, Tree.Scatter) and self._parent is not None
        return [Operand(self._parent, self._block.expr, is_container=True)]

    def _evaluate_name(self, name: str) -> PartialValue:
        first_name, _, output_name = name.partition(".")
        node = self._producers.get(first_name)
        if node is None:
            assert self._parent is not None, name
            return self._parent.get_value(name)
        if isinstance(node, Tree.Call):
            outputs = self._get_call_outputs(node)
            return outputs[output_name] if output_name in outputs else _index_pending_outputs(node).get(name, Unknown())
        if isinstance(node, Tree.Decl):
            result = self._expand_safely(node, self._position, lambda: self._evaluate_declaration(node))
            value, self._dependencies[name] = result or (Unknown(), create_dependencies(BLOCKED))
            return value
        assert isinstance(node, Tree.WorkflowSection)
        if (iterations := self._get_iterations(node)) is None:
            if isinstance(node, Tree.Scatter) and not _has_call(node):  # It only rearranges the items of its array.
                return Unknown(list_operands=lambda: [self._expansion.evaluator.evaluate_operand(node.expr, self)])
            return _index_pending_outputs(node).get(name, Unknown())
        if id(node) in self._pending_sections:
            return Unknown()
        items = [iteration.get_value(name) for iteration in iterations]
        if indices := self._partial_scatters.get(id(node)):
            return create_partial_array(dict(zip(indices, items, strict=True)))
        return create_array(items) if isinstance(node, Tree.Scatter) else next(iter(items), Value.Null())

    def _evaluate_declaration(self, declaration: Tree.Decl) -> tuple[PartialValue, Dependencies]:
        if declaration.name in self._inputs or declaration.expr is None:
            operands = [self._given_dependencies.get(declaration.name, Dependencies())]
            operands += [self._find_dependencies(declaration.expr)] if declaration.expr else []
            return self._inputs.get(declaration.name, Value.Null()), merge_dependencies(operands)
        value, dependencies = self._evaluate_expression(declaration.expr, declaration.type)
        given = self._given_dependencies.get(declaration.name, Dependencies())
        return self._convert_value(value, declaration.type), merge_dependencies([given, dependencies])

    def _evaluate_expression(self, expression: Expr.Base, target: Type.Base) -> tuple[PartialValue, Dependencies]:
        """While expression, or its coercion to target, can still fail, its group is unverified too."""
        value, can_fail = self._expansion.evaluator.evaluate_checked(expression, self, target)
        dependencies = self._find_dependencies(expression)
        if not can_fail:
            return value, dependencies
        self._expansion.unverified_groups.add(self._position.group)
        if isinstance(value, Unknown):
            self._expansion.unevaluated_groups.add(self._position.group)
        if self._expansion.evaluator.has_late_reads(expression, self):
            self._expansion.add_open_node(dependencies.total)
        return value, dependencies.add_prerequisites(UNVERIFIED)

    def _find_dependencies(self, expression: Expr.Base) -> Dependencies:
        evaluate = partial(self._expansion.evaluator.evaluate_operand, scope=self)
        find_entry = partial(self._expansion.evaluator.find_entry_index, self)
        return find_dependencies(expression, self.get_dependencies, evaluate, find_entry)

    def _gather_dependencies(self, section: Tree.Scatter | Tree.Conditional, name: str) -> Dependencies:
        if (iterations := self._get_iterations(section)) is None:
            return create_dependencies(BLOCKED)
        own = self._find_dependencies(section.expr)
        items = [each.get_dependencies(name).add_prerequisites(each._position.prerequisites) for each in iterations]
        if isinstance(section, Tree.Conditional):
            return merge_dependencies(items).add_prerequisites(own.total)
        # Without calls, the iterations over a gathered array belong to those of the scatter that has gathered it.
        is_inherited = own.scatter_depth < math.inf and not _has_call(section)
        depth = own.scatter_depth if is_inherited else self._position.scatter_depth
        if indices := self._partial_scatters.get(id(section)):
            partial_items = dict(zip(indices, items, strict=True))
            return gather_partial_dependencies(partial_items, depth).add_prerequisites(own.common)
        gathered = gather_dependencies(items, depth, are_samples=self._position.group is None)
        return merge_dependencies([gathered, own._replace(get_part=None)])

    def _convert_value(self, value: PartialValue, value_type: Type.Base) -> PartialValue:
        """Coerce value, and check and resolve its paths."""
        if isinstance(value, Unknown):
            return convert_parts(value, value_type, self._convert_value)
        value = coerce_known_value(value, value_type)
        if not has_paths(value_type):
            return value
        checked = self._expansion.evaluator.check_paths(value, value_type, self)
        if checked is not value and not has_source_relative_paths(self.wdl_version):
            # The command may have written the file, which was not kept.
            for output in set(iterate_outputs(value)).difference(iterate_outputs(checked)):
                raise Error.InputError(f"{output.path!r} is not an output of the call {output.task_id!r}")
        return rewrite_paths(checked, lambda path: self.resolve_path(path.value))

    def _get_call_outputs(self, call: Tree.Call) -> Values:
        if call.name not in self._calls:
            position = self._position._replace(calls=(*self._position.calls, call.name))
            self._expansion.calls[position.task_id] = self, call
            expanded = self._expand_safely(call, position, lambda: self._expand_call(call, position))
            self._calls[call.name] = expanded or ExpandedCall({}, create_dependencies(BLOCKED))
        return self._calls[call.name].outputs

    def _expand_call(self, call: Tree.Call, position: Position) -> ExpandedCall:
        if isinstance(call, Tree.CallTry):
            raise Error.EvalError(call, "a call that may fail (`try`) is not supported")
        assert call.callee
        input_types = _index_input_types(call.callee)
        inputs, dependencies = {}, {}
        for name, expression in call.inputs.items():
            value, dependencies[name] = self._evaluate_expression(expression, input_types[name])
            inputs[name] = self._convert_value(value, input_types[name])
        prefix = f"{call.name}."
        inputs |= {name.removeprefix(prefix): value for name, value in self._inputs.items() if name.startswith(prefix)}
        predecessors = [self.get_dependencies(name).total for name in call.after]
        if (
            any(each.is_unchecked or each.is_blocked for each in predecessors)
            and not self._expansion.visits_pending_nodes
        ):
            raise PendingError
        unused_names = _index_unused_outputs(self._workflow)[call.name]
        position = position.add_prerequisites(*predecessors)
        return self._expansion.expand_call(call.callee, inputs, dependencies, position, unused_names)

    def _expand_safely(self, node: Tree.WorkflowNode, position: Position, expand: Callable[[], T]) -> T | None:
        """Return None if node is pending or has failed."""
        expansion = self._expansion
        if (result := expansion.catch_errors(position, expand)) is None:
            names = _list_free_names(node)  # Some may not be evaluated yet.
            expansion.open_nodes.append(
                lambda: merge_prerequisites(self.get_dependencies(each).total for each in names)
            )
            expansion.has_unexpanded_scatter |= position.group is None and _has_named_scatter(node)
            expansion.has_unnamed_failures |= position.group is None and _can_fail_named_group(node)
        return result

    def _get_iterations(self, section: Tree.WorkflowSection) -> "list[_WorkflowScope] | None":
        if id(section) not in self._iterations:
            create_iterations = partial(self._create_iterations, section)
            self._iterations[id(section)] = self._expand_safely(section, self._position, create_iterations)
        return self._iterations[id(section)]

    def _create_iterations(self, section: Tree.WorkflowSection) -> "list[_WorkflowScope]":
        assert isinstance(section, Tree.Scatter | Tree.Conditional)
        (value, dependencies), position = self._evaluate_expression(section.expr, section.expr.type), self._position

        def create_scope(position: Position, index: int, item: PartialValue) -> _WorkflowScope:
            variables, given, prerequisites = {}, {}, dependencies.total
            if isinstance(section, Tree.Scatter):
                part = given[section.variable] = dependencies.select_item(value, index)
                variables[section.variable] = item
                is_nested = any(has_type(each, (Type.Array, Type.Map)) for each in section.expr.type.parameters)
                prerequisites = part.common if is_nested else part.total
                if not _has_call(section) and part.scatter_depth > dependencies.scatter_depth:  # An item is a sample.
                    position = position._replace(scatter_depth=position.scatter_depth + 1)
            position = position.add_prerequisites(prerequisites)
            return _WorkflowScope(
                self._expansion, self._workflow, section, self._inputs, given, position, self, variables
            )

        if self._expansion.visits_pending_nodes and isinstance(value, Unknown) and value.items is None:
            if self._has_false_operand(section.expr):
                return []
            self._pending_sections.add(id(section))
            return [create_scope(position, 0, Unknown())]
        if not isinstance(section, Tree.Scatter):
            return [create_scope(position, 0, value)] if require_value(value).value else []
        items = self._index_items(section, value)
        position = position._replace(scatter_depth=position.scatter_depth + _has_call(section))
        if position.group is not None:
            positions = [position._replace(indices=(*position.indices, index)) for index in items]
        else:
            labels, get_segment = self._list_labels(section, items), self._expansion.labels.get_segment
            positions = [position._replace(group=label, segment=get_segment(label)) for label in labels]
        return list(map(create_scope, positions, items, items.values()))

    def _has_false_operand(self, condition: Expr.Base) -> bool:
        """Return whether condition is false whatever the other operands of its `&&` are."""
        if isinstance(condition, Expr.Apply) and condition.function_name == "_land":
            return any(map(self._has_false_operand, condition.arguments))
        value = self._expansion.evaluator.evaluate_operand(condition, self)
        return isinstance(value, Value.Boolean) and not value.value

    def _list_labels(self, scatter: Tree.Scatter, items: Mapping[int, PartialValue]) -> list[str]:
        """Return the group of each iteration of an outermost scatter."""
        expansion, table, step = self._expansion, self._expansion.labels, self._position.step
        if not _has_call(scatter):
            expansion.name_lists.append(list_item_names(items.values()))
            if names := find_names(list(items.values())):
                expansion.name_lists.append(names)
                return names  # A failed declaration fails that group, but the name stays free for a scatter with calls.
            if any(isinstance(item, Unknown) for item in items.values()) and _can_fail_named_group(scatter):
                expansion.has_unnamed_failures = True
            operands = (self.get_value(each.name) for each in iterate_nodes(scatter.expr) if type(each) is Expr.Ident)
            for operand in operands:
                if isinstance(operand, Value.Array):
                    expansion.name_lists += [find_names(operand.value), list_item_names(operand.value)]
        known_items = [item for item in items.values() if not isinstance(item, Unknown)]
        # An unknown item may name an existing group, which must not be released without that iteration.
        awaits_names = len(known_items) < len(items) and bool(expansion.named_groups) and _has_named_scatter(scatter)
        awaits_names = awaits_names and not table.is_indexed(step, scatter.workflow_node_id, len(items))
        if awaits_names and not expansion.evaluator.partial_uses.request_use((step, id(scatter))):
            raise PendingError
        table.origins[step, scatter.workflow_node_id] = origins = find_item_origins(scatter)
        labels = table.get_labels(step, scatter.workflow_node_id, scatter.variable, items, are_final=awaits_names)
        named_labels = set(filter(table.is_shareable, labels))
        may_share_groups = named_labels or not known_items  # Otherwise no missing item could make the names distinct.
        has_strings = any(type(item) is Value.String for item in known_items)
        text_origins = origins if has_strings else frozenset()
        groups = ScatterGroups(self._position.calls, scatter.workflow_node_id, named_labels, text_origins)
        if may_share_groups and _has_named_scatter(scatter) and (awaits_names or id(scatter) in self._partial_scatters):
            # A File continues its producer's group, whereas a String can name any group.
            can_name_any_group = has_text(scatter.expr.type) and not groups.labels
            source_ids = set() if can_name_any_group else _list_item_sources(self._workflow, scatter)
            expansion.incomplete_scatters.append((groups, source_ids))
        expansion.scatters.append(groups)
        expansion.named_groups |= groups.labels
        return labels

    def _index_items(self, scatter: Tree.Scatter, array: PartialValue) -> dict[int, PartialValue]:
        """Return the items of array that get an iteration, by index, or raise PendingError."""
        if (items := list_items(array)) is not None:
            return dict(enumerate(items))
        partial_uses = self._expansion.evaluator.partial_uses
        if not (has_partial_items(array) and partial_uses.request_use((self._position.step, id(scatter)))):
            raise PendingError
        known_items: dict[int, PartialValue] = {
            index: item for index, item in enumerate(list_partial_items(array)) if not isinstance(item, Unknown)
        }
        if not known_items:
            raise PendingError
        self._partial_scatters[id(scatter)] = list(known_items)
        self._expansion.is_complete = False
        self._expansion.record_gap(self._position)
        return known_items
