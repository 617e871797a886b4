"""The ledger of one group and its ancestry, in which other groups appear only as digests. See docs/provenance.md."""

import re
from collections.abc import Iterable
from dataclasses import dataclass
from graphlib import TopologicalSorter
from hashlib import sha256
from itertools import chain
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from forerun.client.export.ledger import DIGEST_INPUT_PREFIX, LedgerEntry, Scope, compute_record_digest
from forerun.client.groups.names import MASK, NameTable, OtherNames
from forerun.client.reading.index import JobIndex
from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.outputs import OMITTED_DIGEST, OutputFile

T = TypeVar("T")


@dataclass(frozen=True)
class GroupLedger:
    group: str
    entries: list[LedgerEntry]  # Inputs precede consumers.
    published_files: dict[str, list[OutputFile]]  # Of the group's own tasks, by task id.
    uncommitted_count: int  # Of the group's own tasks.
    is_open: bool = False  # The group may get further tasks.
    job_name: str | None = None  # None if it may name another group.

    @property
    def is_released(self) -> bool:
        return not (self.uncommitted_count or self.is_open)


async def read_group_ledger(index: JobIndex, group: str) -> GroupLedger:
    """Return the committed part of a group's ledger at one revision of the sink."""
    job = (await index.catalog.read_progress())[0] if index.catalog.job.is_open else index.catalog.job
    is_open = group in index.catalog.list_open_groups(job)
    members = await index.catalog.find_group(group)
    name_table = await index.catalog.load_group_name_table()
    other_names = OtherNames([group], name_table)
    inputs = await _collect_ancestry(index, members, other_names)
    committed = await index.find_committed(set(inputs).union(*inputs.values()))
    if index.omitted_inputs:  # They are known only now, and an omitted input is no ancestor.
        inputs = await _collect_ancestry(index, members, other_names)
    names = await index.catalog.load_task_names(set(inputs).union(*inputs.values()))
    records = await index.read_entries(committed & inputs.keys())

    # A group may be named like a step, as "qc" is beside "s1/qc". The group's own ids are exported anyway.
    unrelated_names = OtherNames([group, *names.ids[members]], name_table)
    scope = Scope(group, len(inputs) + is_open)  # `verify` finds the ledger of an open group incomplete.
    entries, published_files = [], {}
    mixed_tasks: set[int] = set()  # Those that descend from another group.
    paired_groups: dict[int, set[str]] = {}  # By own task: the groups that it, or an own ancestor, reads directly.
    for task in TopologicalSorter({task: inputs[task] for task in sorted(records)}).static_order():
        if task not in records:
            continue
        entry, files = records[task]
        omitted = set(index.omitted_inputs.get(task, ()))
        hidden = [each for each in inputs[task] if each not in inputs]
        if hidden or not mixed_tasks.isdisjoint(inputs[task]):
            mixed_tasks.add(task)
        aliases = {
            names.ids[each]: DIGEST_INPUT_PREFIX + (OMITTED_DIGEST if each in omitted else index.get_digest(each)).hex()
            for each in hidden
        }
        shown = _hide_inputs(entry, aliases)
        _mask_tools(shown, other_names)
        if shown.step and shown.step not in shown.id and unrelated_names.may_occur_in(shown.step):
            shown.step = None
        if entry.group != group:
            _redact_shared_task(shown, other_names, task in mixed_tasks)
        else:
            inherited = (paired_groups.get(each, ()) for each in inputs[task])
            paired_groups[task] = set(filter(None, names.groups[hidden])).union(*inherited)
            if shown.command and paired_groups[task]:  # A mask could hide a third group's name, as "F1" in "F1-2".
                third_names = OtherNames([group, *names.ids[members], *aliases, *paired_groups[task]], name_table)
                shown.command = None if third_names.may_occur_in(shown.command) else shown.command
            aliases |= _index_linked_aliases(shown, aliases)
            _mask_command(shown, aliases, OtherNames([group], NameTable(paired_groups[task])), unrelated_names)
            _redact_own_task(shown, unrelated_names, aliases)
        if entry.group == group and entry.published:
            published_files[entry.id] = files
        entries.append(_record_redactions(shown, entry, scope))
    job_name = None if unrelated_names.may_occur_in(job.name) else job.name
    return GroupLedger(group, entries, published_files, len(set(members) - committed), is_open, job_name)


async def _collect_ancestry(index: JobIndex, members: list[int], other_names: OtherNames) -> dict[int, list[int]]:
    """Return the inputs of each task that gets a line: members, and their ancestors as far as those have no group."""
    inputs: dict[int, list[int]] = {}
    frontier = set(members)
    while frontier:
        inputs |= await index.catalog.list_inputs(np.fromiter(frontier, np.int64))
        candidates: set[int] = set()
        for task in frontier:
            candidates |= set(inputs[task]).difference(index.omitted_inputs.get(task, ()))
        names = await index.catalog.load_task_names(candidates)
        frontier = {
            task
            for task in candidates
            if task not in inputs and names.groups[task] is None and not other_names.may_occur_in(names.ids[task])
        }
    return inputs


def _hide_inputs(entry: LedgerEntry, aliases: dict[str, str]) -> LedgerEntry:
    return replace(
        entry,
        inputs=tuple(aliases.get(each, each) for each in entry.inputs),
        omitted_inputs=entry.omitted_inputs and [aliases.get(each, each) for each in entry.omitted_inputs],
    )


def _index_linked_aliases(entry: LedgerEntry, aliases: dict[str, str]) -> dict[str, str]:
    """Return aliases by the names of the links to those inputs, which may be derived from their ids."""
    prefix = f"{INPUTS_DIRECTORY}/"
    targets = {name: target.partition(prefix)[2] for name, target in (entry.links or {}).items()}
    return {name.removeprefix(prefix): aliases[each] for name, each in targets.items() if each in aliases}


def _redact_shared_task(entry: LedgerEntry, other_names: OtherNames, is_mixed: bool) -> None:
    """Remove what a task without a group may reveal. Its files are not exported, so digest stands for their listing."""
    entry.files = entry.executables = entry.directories = None
    if entry.command is None:
        return
    texts = [entry.command, *(f"{name} {file.path}" for name, file in (entry.external_files or {}).items())]
    texts += map(" ".join, (entry.links or {}).items())
    if is_mixed or any(map(other_names.may_occur_in, texts)):
        entry.command = entry.external_files = entry.links = None


def _redact_own_task(entry: LedgerEntry, other_names: OtherNames, hidden_ids: Iterable[str]) -> None:
    """Remove the paths that name another group, and the links to hidden inputs."""
    hidden_paths = [f"{INPUTS_DIRECTORY}/{each}/" for each in hidden_ids]

    def is_foreign_path(path: str) -> bool:
        return other_names.may_occur_in(path) or any(each in f"{path}/" for each in hidden_paths)

    entry.links = dict(link for link in (entry.links or {}).items() if not any(map(is_foreign_path, link))) or None
    sources = {}
    for index, (name, file) in enumerate((entry.external_files or {}).items()):
        is_foreign = any(map(other_names.may_occur_in, (name, file.path or "")))
        sources[f"{MASK}/{index}" if is_foreign else name] = replace(file, path=None) if is_foreign else file
    entry.external_files = entry.external_files and _sort_keys(sources)
    paths = chain(entry.files or (), entry.directories or ())
    if not entry.published and any(map(other_names.may_occur_in, paths)):
        entry.files = entry.executables = entry.directories = None


def _mask_tools(entry: LedgerEntry, other_names: OtherNames) -> None:
    """The header's mounts and variables appear on every line, and may belong to any group."""
    if entry.tools is None:
        return
    mounts = enumerate(entry.tools.mounts.items())
    entry.tools = replace(
        entry.tools,
        mounts=_sort_keys(
            {f"{MASK}/{index}" if other_names.may_occur_in(path) else path: value for index, (path, value) in mounts}
        ),
        large_files={
            path: each for path, each in entry.tools.large_files.items() if not other_names.may_occur_in(path)
        },
        audit_trees={
            name: each for name, each in entry.tools.audit_trees.items() if not other_names.may_occur_in(name)
        },
        programs={word: each for word, each in entry.tools.programs.items() if not other_names.may_occur_in(each.path)},
        image_tag=None if other_names.may_occur_in(entry.tools.image_tag or "") else entry.tools.image_tag,
        entrypoint=[] if any(map(other_names.may_occur_in, entry.tools.entrypoint)) else entry.tools.entrypoint,
        environment=[name for name in entry.tools.environment if not other_names.may_occur_in(name)],
    )


def _sort_keys(values: dict[str, T]) -> dict[str, T]:
    """A line hashes to its record_digest only if its keys are sorted."""
    return {key: values[key] for key in sorted(values)}


def _mask_command(
    entry: LedgerEntry, aliases: dict[str, str], input_names: OtherNames, other_names: OtherNames
) -> None:
    """In the command of one of the group's own tasks, mask the ids and the groups of its hidden inputs.

    If the rest still names another group, the script goes entirely, because it may hold that group's data too.
    """
    if entry.command is None:
        return
    ids = "|".join(map(re.escape, sorted(aliases, key=len, reverse=True)))
    parts = re.split(rf"(?<={INPUTS_DIRECTORY}/)({ids})(?![\w.-])", entry.command) if aliases else [entry.command]
    parts = [aliases[part] if position % 2 else input_names.mask_text(part) for position, part in enumerate(parts)]
    is_foreign = any(other_names.may_occur_in(text) for part in parts[::2] for text in part.split(MASK))
    entry.command = None if is_foreign else "".join(parts)


def _record_redactions(shown: LedgerEntry, original: LedgerEntry, scope: Scope) -> LedgerEntry:
    """Name the fields of shown that were redacted, and compute its digest."""
    shown.redacted = [
        name for name in shown.__struct_fields__ if getattr(shown, name) != getattr(original, name)
    ] or None
    if original.command is not None and shown.command != original.command:
        shown.command_digest = sha256(original.command.encode()).hexdigest()
    if shown.has_provenance:
        shown.record_digest = compute_record_digest(shown)
    shown.scope = scope
    return shown
