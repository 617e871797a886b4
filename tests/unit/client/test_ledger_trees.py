"""Which trees a ledger line names."""

import pytest

from forerun.client.export.definitions import describe_command
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.job.format.spec import SANDBOX_VERSION, decode_settings
from forerun.sink.records import CommandRecord, CommitBatch, TreePin
from forerun.tools.sets import ToolSet, encode_tool_set
from forerun.trees.versions import SYSTEM, TreeId

OLD, NEW, MOUNT = (TreeId(name, b"manifest of " + name, b"reuse of " + name) for name in (b"old", b"new", b"mount"))


@pytest.mark.parametrize(
    ("pinned", "audited", "expected"),
    [
        ((OLD, OLD), None, {}),
        ((OLD, NEW), None, {SYSTEM: NEW.version.hex()}),
        ((OLD, NEW), OLD, {}),  # This and the next result are reused.
        ((NEW, NEW), NEW, {SYSTEM: NEW.version.hex()}),
    ],
)
def test_line_has_the_trees_of_both_executions_and_no_other(pinned, audited, expected):
    job = compile_tasks([{"id": "call", "command": "call", "mounts": ["/reference"]}])
    pins = {SYSTEM: pinned, "/reference": (MOUNT, MOUNT), "/other": (OLD, NEW)}
    batch = CommitBatch(1, trees={name: TreePin(ids, ("a", "b")) for name, ids in pins.items()})
    trees = {SYSTEM: OLD, "/reference": MOUNT}
    tool_set = ToolSet(trees=trees, audit_trees=trees | {SYSTEM: audited} if audited else {})
    record = CommandRecord(0, 0, 0, b"", b"", b"", SANDBOX_VERSION, tool_set=encode_tool_set(tool_set))
    graph = decode_graph(job.blobs[job.manifest.graph_digests[0]])

    tools = describe_command(graph, 0, decode_settings(job.manifest.settings), batch, record).tools

    assert (tools.host_programs, tools.mounts) == (OLD.version.hex(), {"/reference": MOUNT.version.hex()})
    assert tools.audit_trees == expected
