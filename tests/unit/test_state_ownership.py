"""Each piece of scheduler and worker state has one owner: only the module that declares an attribute may write it."""

import ast
from pathlib import Path

import pytest

import forerun

ROOT = Path(forerun.__file__).parent
PACKAGES = ("lineage", "partition", "placement", "scheduler", "worker")
PATHS = sorted(path for package in PACKAGES for path in (ROOT / package).rglob("*.py"))
# Another module declares these types, but this one holds the only mutable instances.
OWNED_PREFIXES = {
    "partition/state/statistics.py": ("self._counters.", "counters.", "stats."),  # The stored form of the counters.
    "worker/slots/results.py": ("report.", "self._get_report(", "outcome.duration_s"),  # Messages, until they are sent.
    "worker/slots/grants.py": ("grant.", "account.grant.", "space.", "common."),  # Likewise: each is a Grant.
    "worker/trees/calls.py": ("_thread_state.",),  # A threading.local.
}
MUTATORS = {
    *("add", "append", "appendleft", "clear", "difference_update", "discard", "extend", "extendleft", "insert"),
    *("intersection_update", "pop", "popitem", "popleft", "remove", "setdefault", "sort", "update"),
}


def find_attribute(node, aliases):
    """Return the attribute expression that holds the container or field which node denotes, if there is one."""
    while isinstance(node, ast.Subscript):
        node = node.value
    if isinstance(node, ast.Name):
        return aliases.get(node.id)
    return node if isinstance(node, ast.Attribute) else None


def collect_aliases(function):
    aliases = {}
    for assignment in [node for node in ast.walk(function) if isinstance(node, ast.Assign)]:
        for target in assignment.targets:
            is_unpacked = isinstance(target, ast.Tuple) and isinstance(assignment.value, ast.Tuple)
            pairs = (
                zip(target.elts, assignment.value.elts, strict=False) if is_unpacked else [(target, assignment.value)]
            )
            for name, value in pairs:
                if isinstance(name, ast.Name) and isinstance(value, ast.Attribute):
                    aliases[name.id] = value
    return aliases


def is_self_attribute(node):
    return isinstance(node, ast.Attribute) and ast.unparse(node.value) == "self"


def list_foreign_writes(source):
    nodes = list(ast.walk(ast.parse(source)))
    classes = [node for node in nodes if isinstance(node, ast.ClassDef)]
    declared = {node.attr for node in nodes if is_self_attribute(node) and isinstance(node.ctx, ast.Store)}
    declared |= {field.target.id for each in classes for field in each.body if isinstance(field, ast.AnnAssign)}
    writes = []
    for function in [node for node in nodes if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)]:
        aliases = collect_aliases(function)
        for node in ast.walk(function):
            if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load):
                writes.append(find_attribute(node, aliases))
            elif isinstance(node, ast.Attribute) and node.attr in MUTATORS:
                writes.append(find_attribute(node.value, aliases))
    return [
        ast.unparse(each) for each in filter(None, writes) if each.attr not in declared or is_self_attribute(each.value)
    ]


@pytest.mark.parametrize("path", PATHS, ids=lambda path: str(path.relative_to(ROOT)))
def test_module_writes_only_its_own_state(path):
    owned_prefixes = OWNED_PREFIXES.get(str(path.relative_to(ROOT)), ())
    assert [each for each in list_foreign_writes(path.read_text()) if not each.startswith(owned_prefixes)] == []


@pytest.mark.parametrize("package", ["placement", "scheduler"])
def test_package_uses_only_the_interface_of_a_partition(package):
    uses = [
        f"{path.name}:{node.lineno}"
        for path in (ROOT / package).rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if getattr(node, "attr", "") == "parts" or (isinstance(node, ast.alias) and node.name == "Components")
    ]
    assert uses == []


@pytest.mark.parametrize(
    "statement",
    [
        "attempt.phase = 1",
        "self._tasks.count += 1",
        "del worker.running[key]",
        "self._tasks.states[vertex] = 2",
        "self._outputs.pins.pop(vertex)",
        "states, other = self._tasks.states, 0; states[0] = 1",
    ],
)
@pytest.mark.parametrize("keyword", ["def", "async def"])
def test_foreign_write_is_detected(keyword, statement):
    assert list_foreign_writes(f"{keyword} change(self):\n    self.count = 0\n    {statement}")
