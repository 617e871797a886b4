"""Validates a submission of an open job against the earlier ones, and links it to them (journal/open-jobs.md)."""

import zlib
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, Struct

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.job.arrays import Array
from forerun.job.compile.external_versions import ExternalVersion, VersionTable, select_new_versions
from forerun.job.compile.groups import MAX_SHARED_GROUP_COUNT, GroupNumbers
from forerun.job.compile.hash_index import HashIndex
from forerun.job.compile.step_names import WILDCARD
from forerun.job.compile.strings import unpack_strings
from forerun.job.compile.table import Outputs, TaskTable, validate_gates
from forerun.job.format import limits
from forerun.job.format.codec import NAMES_FORMAT, Column, compress_rows, pack_column, unpack_column
from forerun.job.format.manifest import OPEN_GROUP_BIT, JobManifest
from forerun.job.format.paths import iterate_ancestors
from forerun.job.format.schema import Injection, LineError, Order, ParsedHeader, quote_value
from forerun.job.format.spec import VARIABLES_FORMAT, ExternalFile, JobSettings, decode_settings
from forerun.normalize.names import resolve_filters

BlobReader = Callable[[list[bytes]], Sequence[bytes]]

MAX_STEP_COUNT = limits.MAX_DECLARED_STEP_COUNT + limits.MAX_DERIVED_STEP_COUNT  # Further steps become WILDCARD.


class RepeatedAppendError(InvalidInputError):
    """The job already has an append with this content."""


class SubmissionIndex(Struct):
    """What later appends need of a submission, which is far less than its graphs and names."""

    id_hashes: Column  # Sorted CRC-32 values.
    directory_hashes: Column  # Likewise, of the ids' proper prefixes.
    kept_ids: bytes  # As in StoredNames.
    kept_tasks: Column
    kept_levels: Column
    kept_outputs: Column  # Indices into outputs.
    outputs: list[Outputs]
    entrypoint: bool | None  # This and the next are as in the header.
    order: Order
    image_references: dict[str, str] = {}  # This and the next are as in ImagePinner.
    names_with_choice: dict[bytes, str] = {}
    versions: VersionTable = {}  # Those that no earlier submission has. Since version 2.


INDEX_FORMAT = StoredFormat("submission-index", 2, SubmissionIndex, oldest_version=1)


class Linkage(NamedTuple):
    """Where a submission's partitions and tasks continue their job."""

    first_partition: int
    first_task: int
    kept_tasks: Array  # This and the next are by TaskTable.kept_inputs.
    kept_levels: Array
    step_names: list[str]  # Of the whole job.
    step_indices: Array  # By row.
    versions: VersionTable  # As in SubmissionIndex.
    variables: dict[str, str]  # Those that the kept inputs may hold, as in VARIABLES_FORMAT.


class JobGroups(NamedTuple):
    """The fields of JobManifest after a submission, and the job's index of each of its shared groups."""

    group_count: int | None
    shared_groups: bytes
    open_groups: dict[str, int]
    complete_groups: list[str]
    indices: Array


class JobTail:
    """What an open job holds so far. An empty one stands for the first submission."""

    def __init__(self, read_blobs: BlobReader = lambda digests: []) -> None:
        self.manifests: list[JobManifest] = []
        self.read_blobs = read_blobs
        self.image_references: dict[str, str] = {}  # This and the next are as in ImagePinner.
        self.names_with_choice: dict[bytes, str] = {}
        self._indexes: list[SubmissionIndex] = []
        self._versions: VersionTable = {}
        self._id_hashes, self._directory_hashes = HashIndex(), HashIndex()
        self._kept: dict[str, tuple[int, int]] = {}  # Task id -> task index and level.
        self._kept_outputs: dict[str, Outputs] = {}
        self._groups_with_tasks: set[str] = set()
        self._open_groups: dict[str, int] = {}  # As in JobManifest.
        self._complete_groups: set[str] = set()  # Those that were declared so.

    def add_manifests(self, manifests: list[JobManifest]) -> None:
        blobs = self.read_blobs([each for item in manifests for each in (item.index_digest, item.group_names_digest)])
        indexes = list(map(INDEX_FORMAT.decode, blobs[::2]))
        self._indexes += indexes
        self._id_hashes.add_submissions([unpack_column(each.id_hashes, np.uint32) for each in indexes])
        self._directory_hashes.add_submissions([unpack_column(each.directory_hashes, np.uint32) for each in indexes])
        for manifest, index, names_blob in zip(manifests, indexes, blobs[1::2], strict=True):
            tasks, levels = unpack_column(index.kept_tasks).tolist(), unpack_column(index.kept_levels).tolist()
            ids, outputs = _unpack_names(index.kept_ids), unpack_column(index.kept_outputs).tolist()
            self._kept.update(zip(ids, zip(tasks, levels, strict=True), strict=True))
            self._kept_outputs.update(zip(ids, map(index.outputs.__getitem__, outputs), strict=True))
            self._groups_with_tasks.update(_unpack_names(NAMES_FORMAT.decode(names_blob).group_names))
            self._complete_groups.update(manifest.complete_groups)
            self._open_groups |= manifest.open_groups
            self._versions |= index.versions
            self.image_references |= index.image_references
            self.names_with_choice |= index.names_with_choice
            for name in manifest.complete_groups:
                self._open_groups.pop(name, None)
            self.manifests.append(manifest)

    # The header

    @property
    def settings(self) -> JobSettings:
        return decode_settings(self.manifests[0].settings) if self.manifests else JobSettings()

    def inherit_header(self, header: ParsedHeader) -> None:
        """Fill in the fields that an append omits. A job has one name, and one root for its commands."""
        if not self.manifests:
            return
        settings, first = self.settings, self._indexes[0]
        header.name = self.manifests[0].name
        if header.inject == Injection():
            header.inject = Injection(settings.audit_failure_rate, settings.seed)
        header.order = first.order if header.order is UNSET else header.order
        header.mounts = header.mounts or settings.mounts
        header.environment = header.environment or settings.environment
        header.entrypoint = first.entrypoint if header.entrypoint is None else header.entrypoint
        header.normalize = list(settings.filters) if header.normalize is UNSET else header.normalize
        header.limits = dict(settings.limits) if header.limits is UNSET else header.limits
        _check_field(header, "limits", header.limits == dict(settings.limits))
        _check_field(header, "normalize", resolve_filters(header.normalize) == settings.filters)
        _check_field(header, "mounts", set(header.mounts) == set(settings.mounts))
        _check_field(header, "environment", header.environment == settings.environment)
        _check_field(header, "entrypoint", bool(header.entrypoint) == settings.entrypoint)
        header.mounts = settings.mounts

    def inherit_image(self, header: ParsedHeader, image: ExternalFile | None) -> ExternalFile | None:
        _check_field(header, "image", not self.manifests or image in (None, self.settings.image))
        return image or self.settings.image

    def check_images(self, references: dict[str, str]) -> None:
        for name, reference in references.items():
            if (pinned := self.image_references.get(name, reference)) != reference:
                raise InvalidInputError(f"a concurrent append has pinned the image {pinned!r}; repeat this append")

    # Tasks

    def check_inputs(self, table: TaskTable) -> None:
        for index, input_id in enumerate(table.kept_inputs):
            if input_id not in self._kept:
                row = table.declared_inputs.row_indices[(table.declared_inputs.values == len(table) + index).argmax()]
                hint = '; a task of an earlier submission must have "keep": true' if self.manifests else ""
                raise table.create_error(row, f"unknown input {quote_value(input_id)}{hint}")
        validate_gates(table, self._kept_outputs)

    def link_tasks(
        self, table: TaskTable, content_digest: bytes, partition_count: int, versions: Iterable[ExternalVersion]
    ) -> Linkage:
        """Raise InvalidInputError unless the job can take table."""
        if any(manifest.content_digest == content_digest for manifest in self.manifests[1:]):
            raise RepeatedAppendError("the job already has this append")
        last = self.manifests[-1] if self.manifests else None
        first_partition, first_task = (last.partitions.stop, last.task_count) if last else (0, 0)
        for subject, count, limit in (
            ("appends", len(self.manifests), limits.MAX_APPEND_COUNT),
            ("partitions", first_partition + partition_count, limits.MAX_PARTITION_COUNT),
            ("tasks", first_task + len(table), limits.MAX_TASK_COUNT),
        ):
            if count > limit:
                raise InvalidInputError(f"the job would exceed the limit of {limit:,} {subject}; submit another job")
        self.check_inputs(table)
        self._check_ids(table)
        kept = np.array([self._kept[input_id] for input_id in table.kept_inputs], np.int32).reshape(-1, 2)
        steps = {name: index for index, name in enumerate(last.step_names if last else ())}
        step_indices = [
            steps.setdefault(name if name in steps or len(steps) < MAX_STEP_COUNT else WILDCARD, len(steps))
            for name in table.steps.names
        ]
        return Linkage(
            first_partition,
            first_task,
            kept[:, 0],
            kept[:, 1],
            list(steps),
            np.array(step_indices, np.uint16)[table.steps.indices],
            select_new_versions(versions, self._versions),
            self._read_variables(kept[:, 0]),
        )

    def _read_variables(self, kept_tasks: Array) -> dict[str, str]:
        """Return the variables of the submissions of kept_tasks. Each has those of its own kept inputs too."""
        indices = np.searchsorted([each.task_count for each in self.manifests], kept_tasks, side="right")
        files = (decode_settings(self.manifests[index].settings).variables_file for index in sorted(set(indices)))
        digests = list(dict.fromkeys(file.digest for file in files if file))
        blobs = self.read_blobs(digests) if digests else ()
        return {value: name for blob in blobs for value, name in VARIABLES_FORMAT.decode(blob).items()}

    def _check_ids(self, table: TaskTable) -> None:
        """Equal hashes select the submissions whose ids are read and compared."""
        ids, directories = _sort_hashes(table)
        submissions = self._id_hashes.find_submissions(np.concatenate((ids, directories)))
        for index in sorted(submissions | self._directory_hashes.find_submissions(ids)):
            blobs = self.read_blobs(self.manifests[index].names_digests)
            _compare_ids(table, b"".join(zlib.decompress(NAMES_FORMAT.decode(blob).ids) for blob in blobs))

    # Groups

    def list_open_groups(self) -> list[str]:
        return list(self._open_groups)

    def mark_shared_groups(self, header: ParsedHeader, table: TaskTable) -> Array:
        """Return which of the table's groups other submissions can have tasks of. Refuses a complete group."""
        names = unpack_strings(table.group_names.values.tobytes())
        for index, name in enumerate([*names, *header.open_groups]):
            if name not in self._open_groups and (name in self._groups_with_tasks or name in self._complete_groups):
                reason = (
                    f"group {quote_value(name)} is complete, and may have been released; a submission must list it "
                    'in the header\'s "open_groups" to leave it open for later tasks'
                )
                if index < len(names):
                    raise table.create_error(int((table.groups == index).argmax()), reason)
                raise LineError(header.line_number, reason)
        open_names = {*self._open_groups, *header.open_groups}
        return np.array([name in open_names for name in names], np.bool_)

    def link_groups(self, header: ParsedHeader, table: TaskTable, numbers: GroupNumbers) -> JobGroups:
        names, last = unpack_strings(table.group_names.values.tobytes()), self.manifests[-1:]
        previous = zlib.decompress(last[0].shared_groups) if last and last[0].shared_groups else b""
        shared_names = [names[index] for index in numbers.shared_groups.tolist()]
        new_names = dict.fromkeys(
            each for each in (*shared_names, *header.open_groups) if each not in self._open_groups
        )
        indices = self._open_groups | {name: index for index, name in enumerate(new_names, len(previous) // 2)}
        open_groups = {name: indices[name] for name in header.open_groups}
        completed = [name for name in names if name in self._open_groups and name not in open_groups]
        completed = list(dict.fromkeys(completed + header.complete_groups))
        group_count = last[0].group_count if last else 0
        counts = np.frombuffer(previous + bytes(2 * len(new_names)), "<u2").copy()
        if group_count is None or numbers.group_count is None or len(counts) > MAX_SHARED_GROUP_COUNT:
            return JobGroups(None, b"", open_groups, completed, np.empty(0, np.intp))
        shared_indices = np.array([indices[name] for name in shared_names], np.intp)
        counts[shared_indices] += numbers.partition_counts.astype(np.uint16)
        counts[list(open_groups.values())] |= OPEN_GROUP_BIT
        counts[[indices[name] for name in completed if name in indices]] &= OPEN_GROUP_BIT - 1
        group_count += len(set(names) - self._groups_with_tasks)
        return JobGroups(group_count, zlib.compress(counts.data), open_groups, completed, shared_indices)


def encode_index(
    header: ParsedHeader,
    table: TaskTable,
    task_indices: Array,
    levels: Array,
    image_references: dict[str, str],
    names_with_choice: dict[bytes, str],
    versions: VersionTable,
) -> bytes:
    """task_indices and levels are by row."""
    kept_rows, (id_hashes, directory_hashes) = np.flatnonzero(table.keep), _sort_hashes(table)
    outputs: dict[Outputs, int] = {}
    output_indices = [outputs.setdefault(table.get_outputs(row), len(outputs)) for row in kept_rows.tolist()]
    index = SubmissionIndex(
        pack_column(id_hashes),
        pack_column(directory_hashes),
        compress_rows(table.ids.rows.take_rows(kept_rows)),
        pack_column(task_indices[kept_rows]),
        pack_column(levels[kept_rows]),
        pack_column(np.array(output_indices, np.int32)),
        list(outputs),
        header.entrypoint,
        header.order or "makespan",
        image_references,
        names_with_choice,
        versions,
    )
    return INDEX_FORMAT.encode(index)


def _unpack_names(compressed: bytes) -> list[str]:
    return unpack_strings(zlib.decompress(compressed))


def _check_field(header: ParsedHeader, name: str, is_unchanged: bool) -> None:
    if not is_unchanged:
        raise LineError(
            header.line_number,
            f"header: `{name}` differs from the job's first submission; omit it",
        )


def _sort_hashes(table: TaskTable) -> tuple[Array, Array]:
    hashes = table.ids.hashes
    return np.sort(hashes[: len(table)]), np.sort(hashes[len(hashes) - table.directory_count :])


def _compare_ids(table: TaskTable, earlier_ids: bytes) -> None:
    """Refuse an id that is one of earlier_ids, or lies above or below one. Their files could collide in an export."""
    rows = {task_id: row for row, task_id in enumerate(unpack_strings(table.ids.rows.values.tobytes())[: len(table)])}
    rows_below = {directory: row for task_id, row in rows.items() for directory in iterate_ancestors(task_id)}
    earlier = unpack_strings(earlier_ids)
    if duplicates := rows.keys() & earlier:
        raise table.create_error(min(map(rows.__getitem__, duplicates)), "duplicate id, used by an earlier submission")
    nested = [(rows_below[each], each) for each in rows_below.keys() & earlier]
    for parent, task_id in {each.rpartition("/")[0]: each for each in earlier}.items():
        nested += [(rows[each], task_id) for each in (parent, *iterate_ancestors(parent)) if each in rows]
    if nested:
        row, task_id = min(nested)
        raise table.create_error(
            row, f"its directory overlaps that of task {quote_value(task_id)} of an earlier submission; rename it"
        )
