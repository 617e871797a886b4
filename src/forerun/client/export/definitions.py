"""What a job says about a command task, in the form that the ledger shows."""

from collections import defaultdict
from collections.abc import Sequence
from hashlib import sha256

from msgspec import Struct

from forerun.client.export.ledger import ExternalSource, Tools
from forerun.client.reading.trees import add_audit_trees
from forerun.job.format.graph import PartitionGraph
from forerun.job.format.spec import CommandSpec, JobSettings, TaskSpec, decode_spec, get_task_settings
from forerun.sink.records import CommandRecord, CommitBatch
from forerun.tools.names import LARGE_FILE, VERSION_BYTES, get_requirement, resolve_proxy
from forerun.tools.sets import ToolSet, decode_tool_set
from forerun.trees.versions import SYSTEM


class Definition(Struct, frozen=True, gc=False):
    command: str
    external_files: dict[str, ExternalSource]
    tools: Tools
    links: dict[str, str] | None


def read_spec(graph: PartitionGraph, task: int) -> TaskSpec:
    vertex = task - graph.first_task
    return decode_spec(graph.specs[graph.spec_offsets[vertex] : graph.spec_offsets[vertex + 1]])


def describe_command(
    graph: PartitionGraph, task: int, job_settings: JobSettings, batch: CommitBatch, record: CommandRecord | None
) -> Definition:
    """batch and record come from the task's row. A mount or source whose digest they lack has the value ""."""
    spec = read_spec(graph, task)
    assert isinstance(spec, CommandSpec)
    settings = get_task_settings(job_settings, spec)
    pin_sets = zip(sorted(set(settings.mounts)), record.pin_sets if record else (), strict=False)
    tool_set = add_audit_trees(decode_tool_set(record.tool_set if record else b""), batch.trees)
    versions = {name: tree.version for name, tree in tool_set.trees.items()}
    earlier_fingerprints = {**batch.mount_fingerprints, SYSTEM: record.tools if record else b""}
    digests = versions or earlier_fingerprints
    tools = Tools(
        image=settings.image.digest.hex() if settings.image else None,
        host_programs=None if settings.image else digests.get(SYSTEM, b"").hex() or None,
        mounts={path: digests.get(path, b"").hex() for path in sorted(settings.mounts)},
        environment=sorted(settings.environment),
        sandbox_version=record.sandbox_version if record else None,
        confined=settings.confined,
        gpu_driver=(record and record.gpu_driver) or None,
        large_files={path: pin_set.hex() for path, pin_set in pin_sets if pin_set} | _hash_large_files(tool_set),
        programs=tool_set.programs,
        entrypoint=settings.image_summary.entrypoint if settings.image_summary and settings.entrypoint else [],
        image_tag=settings.image_summary.tag or None if settings.image_summary else None,
        filters=settings.filters,
        audit_trees={
            name: tree.version.hex()
            for name, tree in sorted(tool_set.audit_trees.items())
            if tree.version != versions[name]
        },
    )
    files = {name: ExternalSource(path, digest.hex()) for name, path, digest in _list_sources(spec, record)}
    return Definition(spec.command, files, tools, spec.links or None)


def _hash_large_files(tool_set: ToolSet) -> dict[str, str]:
    listings = defaultdict[str, bytearray](bytearray)
    for tool, version in tool_set.versions.items():
        if tool.startswith(LARGE_FILE) and resolve_proxy(tool) == tool:
            listings[get_requirement(tool)] += tool.encode() + version
    return {mount: sha256(listing).digest()[:VERSION_BYTES].hex() for mount, listing in listings.items()}


def _list_sources(spec: CommandSpec, record: CommandRecord | None) -> Sequence[tuple[str, str | None, bytes]]:
    """partition-graph 2 has no declared files, only the regular files that they expand to."""
    return spec.list_declared_files(record.source_digests if record else ()) or [
        (file.name, file.shared_path, file.digest) for file in spec.files if not file.is_directory
    ]
