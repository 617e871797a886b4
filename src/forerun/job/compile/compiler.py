"""Compiles a job to the blobs that the stores hold. Equal input and zlib build always give equal blobs."""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import partial
from hashlib import sha256
from itertools import chain, islice
from pathlib import Path
from typing import Any, NamedTuple, ParamSpec, TypeVar, get_args

import numpy as np
from msgspec import json, msgpack, structs

from forerun.errors import InvalidInputError
from forerun.job.arrays import Array
from forerun.job.compile.analysis import (
    DEFAULT_HUB_REACH,
    Traversal,
    find_cycle,
    raise_levels,
    select_hubs,
    traverse_graph,
)
from forerun.job.compile.appends import JobGroups, JobTail, Linkage, encode_index
from forerun.job.compile.early_start import SourceListener, find_first_sources, list_sources
from forerun.job.compile.encoder import JobAnalysis, PartitionEncoder
from forerun.job.compile.external_files import DigestLookup, FileListener, FileResolver, SpecStream
from forerun.job.compile.group_order import compute_positions
from forerun.job.compile.groups import number_groups
from forerun.job.compile.images import ImagePinner
from forerun.job.compile.object_lookups import ObjectLookups
from forerun.job.compile.parser import PUBLISH_UNSET, ParsedChunk, ToolDeclaration
from forerun.job.compile.parser_pool import parse_chunks
from forerun.job.compile.partitioning import Layout, choose_partition_count, create_layout, partition_tasks
from forerun.job.compile.sources import FileContent, ObjectListing
from forerun.job.compile.table import TaskTable, build_table
from forerun.job.format.codec import encode_group_names
from forerun.job.format.graph import COMMAND_FLAG, DOWNLOAD_FLAG, EARLY_FLAG, HUB_FLAG, NETWORK_FLAG, PUBLISH_FLAG
from forerun.job.format.manifest import MANIFEST_FORMAT, SOURCE_URLS_FORMAT, JobManifest
from forerun.job.format.paths import is_reserved_mount, normalize_mount
from forerun.job.format.reader import read_blocks, read_job, split_blocks
from forerun.job.format.schema import Order, ParsedHeader
from forerun.job.format.spec import VARIABLES_FORMAT, ExternalFile, JobSettings, decode_settings, encode_settings
from forerun.machine import get_core_count
from forerun.normalize.names import resolve_filters
from forerun.resources import Resources, format_resources, parse_resources
from forerun.sink.records import PinSet

P = ParamSpec("P")
T = TypeVar("T")

MIN_THREADED_TASK_COUNT = 20_000
MAX_THREAD_COUNT = 32
MAX_QUOTED_CYCLE_LENGTH = 8
MIN_EARLY_START_CHUNK_COUNT = 6  # More than 4 MiB. A smaller job is submitted too quickly to gain from it.


class Listeners(NamedTuple):
    """What a submission overlaps with the compilation, or has done before."""

    on_file: FileListener | None = None
    on_sources: SourceListener | None = None
    object_listings: Mapping[str, ObjectListing] = {}  # By URL. These are not listed again.
    file_contents: dict[str, FileContent] | None = None  # By real path. It grows, so no later append hashes them.


@dataclass(frozen=True)
class CompiledJob:
    """Everything that a submission sends to the stores."""

    manifest: JobManifest
    manifest_digest: bytes
    blobs: dict[bytes, bytes]  # By SHA-256; includes the manifest.
    files: dict[bytes, Path]  # External files by SHA-256, except those of sources.
    has_commands: bool
    max_cpus: int
    max_memory_mb: int
    # Computes the content digest of job-manifest 1, which covers a directory's files once for each task.
    compute_expanded_digest: Callable[[], bytes] | None = field(default=None, compare=False)
    pin_sets: dict[str, PinSet] = field(default_factory=dict)  # Of the results that it reuses.
    get_source_digests: DigestLookup | None = field(default=None, compare=False)
    source_urls: list[str] = field(default_factory=list)  # Its objects and prefixes.
    resource_sets: list[Resources] = field(default_factory=list)  # The distinct ones of its tasks.
    # Of an append: returns it for a longer tail, without reading its files again. Raises InvalidInputError.
    relink: "Callable[[JobTail], CompiledJob] | None" = field(default=None, compare=False)
    previous_manifest: JobManifest | None = None  # The one that an append is linked to.

    def replace_manifest(self, **changes: Any) -> "CompiledJob":
        manifest = structs.replace(self.manifest, **changes)
        digest, blob = _pair_with_digest(MANIFEST_FORMAT.encode(manifest))
        blobs = {key: value for key, value in self.blobs.items() if key != self.manifest_digest}
        return replace(self, manifest=manifest, manifest_digest=digest, blobs=blobs | {digest: blob})

    def has_content(self, content_digest: bytes) -> bool:
        """Return whether a stored job with content_digest, of any release, is this job."""
        if content_digest == self.manifest.content_digest:
            return True
        return self.compute_expanded_digest is not None and content_digest == self.compute_expanded_digest()


class _InlineExecutor(Executor):
    """Runs each call at once, which saves a small job the cost of threads."""

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = Future()
        future.set_result(function(*args, **kwargs))
        return future


def compile_job_file(
    path: str | os.PathLike[str],
    scheduler_count: int,
    listeners: Listeners | None = None,
    order: Order | None = None,
    tail: JobTail | None = None,
) -> CompiledJob:
    """Validate and compile the job file at path, or raise InvalidInputError."""
    path = Path(path)
    return compile_blocks(read_blocks(path), path.parent, scheduler_count, listeners, order, tail)


def compile_blocks(
    blocks: Iterable[bytes],
    base_directory: Path,
    scheduler_count: int,
    listeners: Listeners | None = None,
    order: Order | None = None,
    tail: JobTail | None = None,
) -> CompiledJob:
    """Compile the job file that blocks form. Paths of external files are relative to base_directory.

    order replaces the header's. With tail, the job is an open one, and the result continues it.
    """
    if order not in (None, *get_args(Order)):
        raise InvalidInputError(f"order must be one of {list(get_args(Order))}; found {order!r}")
    if scheduler_count < 1:
        raise InvalidInputError(f"scheduler_count must be at least 1; found {scheduler_count}")
    listeners = listeners or Listeners()
    with closing(ObjectLookups(listeners.object_listings)) as lookups:
        header, table = load_table(blocks, listeners.on_sources, tail, lookups.add_chunk)
        header.order = order or header.order
        count = choose_partition_count(len(table), scheduler_count, header.order == "groups")
        return _compile_table(header, table, base_directory, count, DEFAULT_HUB_REACH, listeners, lookups, tail)


def compile_tasks(
    tasks: Iterable[Mapping[str, Any]],
    partition_count: int = 1,
    hub_reach: int = DEFAULT_HUB_REACH,
    header: Mapping[str, Any] | None = None,
    *,
    base_directory: Path = Path(),
    partitions: Sequence[int] | None = None,
    tail: JobTail | None = None,
) -> CompiledJob:
    """Compile the objects of task lines into at most partition_count partitions, none of them empty.

    header is the value of the header line's "job" field. partitions, if given, is the partition of each task and
    replaces the partitioner; each partition then keeps the order of tasks.
    """
    lines = [*([] if header is None else [{"job": header}]), *tasks]
    parsed_header, table = load_table(split_blocks(json.Encoder().encode_lines(lines)), None, tail)
    return _compile_table(
        parsed_header,
        table,
        base_directory,
        partitions or partition_count,
        hub_reach,
        Listeners(),
        ObjectLookups({}),
        tail,
    )


def load_table(
    blocks: Iterable[bytes],
    on_sources: SourceListener | None = None,
    tail: JobTail | None = None,
    on_chunk: Callable[[ParsedChunk], None] = lambda _: None,
) -> tuple[ParsedHeader, TaskTable]:
    def announce_chunks(parsed_chunks: Iterable[ParsedChunk]) -> Iterator[ParsedChunk]:
        for chunk in parsed_chunks:
            on_chunk(chunk)
            yield chunk

    header, chunks = read_job(blocks)
    if tail:
        tail.inherit_header(header)
    first_chunks = list(islice(chunks, MIN_EARLY_START_CHUNK_COUNT))
    is_large = len(first_chunks) == MIN_EARLY_START_CHUNK_COUNT
    executor = ThreadPoolExecutor(1) if is_large else _InlineExecutor()
    with closing(parse_chunks(chain(first_chunks, chunks))) as parsed_chunks, executor:
        first_parsed = list(islice(parsed_chunks, 1))
        if on_sources and is_large and not tail and (sources := list_sources(first_parsed[0])):
            on_sources(_encode_settings(header, [], None), sources)
        return header, build_table(announce_chunks(chain(first_parsed, parsed_chunks)), executor, bool(tail))


def _compile_table(
    header: ParsedHeader,
    table: TaskTable,
    base_directory: Path,
    partitions: int | Sequence[int],
    hub_reach: int,
    listeners: Listeners,
    object_lookups: ObjectLookups,
    tail: JobTail | None,
) -> CompiledJob:
    """partitions is either a partition count or the partition of each row."""
    _check_limits(header, table)
    contents = {} if listeners.file_contents is None else listeners.file_contents
    images = ImagePinner(header, base_directory, contents, tail or JobTail())
    if tail:
        tail.check_inputs(table)
    image = images.resolve_images(table)
    settings = _encode_settings(header, table.tool_declarations, image)
    is_threaded = len(table) >= MIN_THREADED_TASK_COUNT or table.file_declarations
    executor = ThreadPoolExecutor(min(get_core_count(), MAX_THREAD_COUNT)) if is_threaded else _InlineExecutor()
    try:
        # A call waits only for calls that were submitted before it, so one thread is enough.
        forward = executor.submit(traverse_forward, table)
        backward = executor.submit(traverse_graph, table.inputs)
        flags = executor.submit(lambda: _compute_flags(table, backward.result(), hub_reach, tail))
        compute_digest = partial(_compute_content_digest, header, settings, table, bool(tail))
        resolver = FileResolver(table, object_lookups, bool(tail))
        positions: Array = np.empty(0, np.uint16)
        if header.order == "groups":
            forward.result()  # Refuse a cycle.
            positions = compute_positions(table.inputs, table.groups, backward.result().depths)
        if not len(table):
            layout = Layout(table.groups, table.groups, [0])
        elif isinstance(partitions, int):
            layout = partition_tasks(table.inputs, table.groups, forward, backward, partitions, executor, positions)
        else:
            layout = create_layout(np.arange(len(table), dtype=np.int32), np.array(partitions, np.int32))
        if table.file_declarations:
            forward.result()  # Report a cycle before the files are read.
        specs = resolver.resolve_files(base_directory, executor, listeners.on_file, contents)
        files, directory_blobs = resolver.paths | images.paths, resolver.manifests
        content_digest = executor.submit(compute_digest, specs)
        executor.submit(lambda: table.specs.offsets)
        flags.result()[resolver.list_download_rows()] |= DOWNLOAD_FLAG
        versions = [*images.versions, *resolver.iterate_versions(base_directory)] if tail else []
        urls = dict([_pair_with_digest(SOURCE_URLS_FORMAT.encode(resolver.urls))] if resolver.urls else [])
        group_names_digest, group_names = _pair_with_digest(encode_group_names(table.group_names))

        def link_job(executor: Executor, tail: JobTail | None) -> CompiledJob:
            """Everything that depends on the earlier submissions."""
            indices, no_values = range(len(layout.starts) - 1), np.empty(0, np.int32)
            linkage = Linkage(0, 0, no_values, no_values, table.steps.names, table.steps.indices, {}, {})
            if tail:
                linkage = tail.link_tasks(table, content_digest.result(), len(indices), versions)
                tail.check_images(images.references)
            stored_settings = structs.replace(decode_settings(settings), image_summaries=images.summaries)
            file_blobs = dict(directory_blobs)
            if variables := linkage.variables | table.variables:
                digest, file_blobs[digest] = _pair_with_digest(VARIABLES_FORMAT.encode(variables))
                variables_file = ExternalFile("variables", digest, len(file_blobs[digest]))
                stored_settings = structs.replace(stored_settings, variables_file=variables_file)
            encoder, is_open = (
                PartitionEncoder(table, layout, linkage),
                tail.mark_shared_groups(header, table) if tail else False,
            )
            groups = executor.submit(lambda: number_groups(table.groups.take(layout.rows), layout.starts, is_open))
            inputs = executor.map(encoder.resolve_inputs, indices)
            compressed = [executor.submit(encoder.compress_specs, index) for index in indices]
            name_results = executor.map(lambda index: _pair_with_digest(encoder.encode_names(index)), indices)
            levels = raise_levels(table.declared_inputs, forward.result().depths, linkage.kept_levels)
            job_groups, index_blobs = JobGroups(groups.result().group_count, b"", {}, [], no_values), {}
            if tail:
                job_groups = tail.link_groups(header, table, groups.result())
                index_blob = encode_index(
                    header,
                    table,
                    encoder.task_indices,
                    levels,
                    images.references,
                    images.names_with_choice,
                    linkage.versions,
                )
                index_blobs = dict([_pair_with_digest(index_blob)])
            heights = backward.result().depths
            analysis = JobAnalysis(
                levels, heights, flags.result(), groups.result(), list(inputs), positions, job_groups.indices
            )
            graphs = dict(
                executor.map(
                    lambda index: _pair_with_digest(encoder.encode_graph(index, analysis, compressed[index])), indices
                )
            )
            names = dict(name_results)
            manifest = JobManifest(
                name=header.name,
                content_digest=content_digest.result(),
                partition_starts=[linkage.first_task + start for start in layout.starts],
                graph_digests=list(graphs),
                names_digests=list(names),
                file_digests=sorted(files.keys() | file_blobs.keys()),
                settings=encode_settings(stored_settings),
                level_count=int(levels.max(initial=-1)) + 1,
                group_count=job_groups.group_count,
                step_names=linkage.step_names,
                group_names_digest=group_names_digest,
                may_omit_inputs=bool(table.max_failed_inputs.any() or tail),
                source_urls_digest=next(iter(urls), b""),
                index_digest=next(iter(index_blobs), b""),
                first_partition=linkage.first_partition,
                shared_groups=job_groups.shared_groups,
                open_groups=job_groups.open_groups,
                complete_groups=job_groups.complete_groups,
            )
            manifest_digest, manifest_blob = _pair_with_digest(MANIFEST_FORMAT.encode(manifest))
            blobs = graphs | names | file_blobs | urls | index_blobs
            return CompiledJob(
                manifest,
                manifest_digest,
                blobs | {group_names_digest: group_names, manifest_digest: manifest_blob},
                files,
                bool(table.is_command.any()),
                int(table.cpus.max(initial=0)),
                int(table.memory_mb.max(initial=0)),
                (lambda: compute_digest(resolver.expand_specs())) if directory_blobs else None,
                get_source_digests=resolver.create_digest_lookup(),
                source_urls=resolver.urls,
                resource_sets=list(table.resource_declarations),
                relink=partial(link_job, _InlineExecutor()) if tail and tail.manifests else None,
                previous_manifest=tail.manifests[-1] if tail and tail.manifests else None,
            )

        return link_job(executor, tail)
    finally:
        executor.shutdown(cancel_futures=True)


def _encode_settings(header: ParsedHeader, tools: Iterable[ToolDeclaration], image: ExternalFile | None) -> bytes:
    task_mounts = {path for _, mounts in tools for path in mounts}
    for path in sorted(task_mounts.union(header.mounts)):
        if is_reserved_mount(normalize_mount(path)):
            raise InvalidInputError(
                f"mounts: {path!r} cannot be mounted, because the sandbox has its own /, /tmp, /dev, /proc and /forerun"
            )
    settings = JobSettings(
        header.inject.audit_failure_rate,
        header.inject.seed,
        header.mounts,
        header.environment,
        task_mounts=sorted(task_mounts.difference(header.mounts)),
        image=image,
        entrypoint=bool(header.entrypoint),
        filters=resolve_filters(header.normalize or ()),
        limits=parse_resources("limits", header.limits or {}),
    )
    return encode_settings(settings)


def _check_limits(header: ParsedHeader, table: TaskTable) -> None:
    limits = header.limits or {}
    for resources, rows in table.resource_declarations.items():
        if excess := tuple((name, limits[name]) for name, count in resources if count > limits.get(name, count)):
            reason = f"it needs {format_resources(resources)}, but the job's limits have {format_resources(excess)}"
            raise table.create_error(rows[0], reason)


def _pair_with_digest(blob: bytes) -> tuple[bytes, bytes]:
    return sha256(blob).digest(), blob


def traverse_forward(table: TaskTable) -> Traversal:
    """Traverse from the sources to the sinks, and refuse a cycle."""
    forward = traverse_graph(table.inputs.transpose(len(table)), needs_shares=False)
    if len(forward.order) < len(table):
        cycle = find_cycle(table.inputs, forward.order)
        steps = [f"{table.quote_id(row)} (line {table.line_numbers[row]})" for row in cycle[:MAX_QUOTED_CYCLE_LENGTH]]
        if len(cycle) > len(steps):
            steps.append(f"{len(cycle) - len(steps):,} more")
        raise table.create_error(cycle[0], f"inputs form a cycle: {' -> '.join(steps)} -> {table.quote_id(cycle[0])}")
    return forward


def _compute_flags(table: TaskTable, backward: Traversal, hub_reach: int, tail: JobTail | None) -> Array:
    is_published = np.where(table.publish == PUBLISH_UNSET, (backward.depths == 0) & ~table.keep, table.publish)
    is_reference = table.keep & (table.groups < 0) if tail and not tail.manifests else False
    flags: Array = is_published * np.uint8(PUBLISH_FLAG) | table.is_command * np.uint8(COMMAND_FLAG)
    flags[select_hubs(table.inputs, backward.shares, hub_reach, is_reference)] |= HUB_FLAG
    flags[find_first_sources(table.declared_inputs.lengths)] |= EARLY_FLAG
    flags[table.has_network] |= NETWORK_FLAG
    return flags


def _compute_content_digest(
    header: ParsedHeader,
    settings: bytes,
    table: TaskTable,
    is_open: bool,
    specs: SpecStream,
) -> bytes:
    """Return a digest that depends on neither the JSON formatting nor the partition count."""
    columns: list[Array] = [table.declared_inputs.lengths, table.declared_inputs.values, table.groups]
    columns += [table.group_names.values, table.publish, table.cpus, table.memory_mb]
    if table.max_failed_inputs.any():  # A job without the field keeps the digest that it is stored under.
        columns.append(table.max_failed_inputs)
    if table.steps.has_declared:
        columns += [table.steps.indices, np.frombuffer(msgpack.encode(table.steps.names), np.uint8)]
    if table.input_rules:
        columns.append(np.frombuffer(msgpack.encode(list(table.input_rules.items())), np.uint8))
    if table.resource_declarations:
        columns.append(np.frombuffer(msgpack.encode(list(table.resource_declarations.items())), np.uint8))
    if header.order == "groups":
        columns.append(np.frombuffer(b"groups", np.uint8))
    if is_open:
        names = table.kept_inputs, header.open_groups, header.complete_groups
        columns += [table.keep, np.frombuffer(msgpack.encode(names), np.uint8)]
    digest = sha256(msgpack.encode((header.name, settings, [specs.size, *map(len, columns)])))
    for part in specs.parts:
        digest.update(part)
    for column in columns:
        digest.update(column.data)
    return digest.digest()
