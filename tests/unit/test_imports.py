"""Imports run one way. docs/architecture.md describes the packages."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import forerun

# Lowest first. A module imports only from its own entry and from lower layers. The longest matching name applies.
LAYERS = [
    ["atomic", "blocking", "compression", "concurrency", "errors", "json_keys", "lru", "machine", "outputs", "text"],
    ["resources", "trees.versions"],
    ["formats", "gpus", "locks", "paths", "process_pool", "programs", "sink.records", "spare_files", "workloads"],
    ["host_cache", "normalize", "s3", "tools"],
    ["trees"],
    ["images"],
    ["job", "lineage.tags"],
    ["lineage", "net", "sandbox"],
    ["config", "costs", "messages", "metrics"],
    ["blobs", "cluster"],
    ["sink"],
    ["monitoring"],
    ["store", "worker"],
    ["partition"],
    ["placement"],
    ["scheduler", "cluster.changes", "cluster.readiness"],
    ["cluster.local"],
    ["client"],
    ["check"],
    ["autoscale", "dashboard", "wdl"],
    ["cli"],
    ["__init__", "__main__"],
]
LAYER_INDICES = {name: index for index, layer in enumerate(LAYERS) for name in layer}


def read_imports():
    """Return the forerun modules that each module imports, lazily or not, without the package prefix."""
    root = Path(forerun.__file__).parent
    paths = {".".join(path.relative_to(root).with_suffix("").parts): path for path in root.rglob("*.py")}
    imports = {}
    for module, path in paths.items():
        names = set()
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.ImportFrom):
                names |= {node.module, *(f"{node.module}.{alias.name}" for alias in node.names)}
            elif isinstance(node, ast.Import):
                names |= {alias.name for alias in node.names}
        imports[module] = [other for other in paths if f"forerun.{other}" in names]
    return imports


def find_layer_entry(module):
    return max((name for name in LAYER_INDICES if f"{module}.".startswith(f"{name}.")), key=len)


def test_imports_have_no_cycle_and_never_reach_a_higher_layer():
    imports = read_imports()
    TopologicalSorter(imports).prepare()
    assert "lineage.tasks" in imports["partition.reactor"]
    for module, imported_modules in imports.items():
        for imported in imported_modules:
            source, target = find_layer_entry(module), find_layer_entry(imported)
            assert source == target or LAYER_INDICES[source] > LAYER_INDICES[target], f"{module} imports {imported}"
