"""Takes over the results of earlier jobs (journal/reuse.md).

A task whose inputs exist and have the digests that a candidate read gets an attempt that is audited from the start.
Like any other attempt, it is rolled back with its inputs and verified after them. If its bytes are needed and gone, it
is recomputed, and revoked if they then differ.
"""

from math import ceil

import numpy as np

from forerun.job.arrays import Array
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.job.format.reuse import DIGEST_TYPE, UNNEEDED_FLAG, VERIFIED_INPUTS_FLAG, ReusePlan
from forerun.lineage.tags import TASK_BITS
from forerun.lineage.tasks import COMMITTED, VERIFIED, WAITING
from forerun.outputs import FileSet, Output, combine_input_digests, compute_output_digest
from forerun.partition.components import Components
from forerun.partition.failures.retries import Site
from forerun.partition.interfaces import Claim, Instructions
from forerun.partition.reuse.candidates import CandidateTable, Match, Result
from forerun.partition.reuse.rehashing import SourceRehasher
from forerun.partition.state.attempts import CLOSED, REPORTED, Attempt
from forerun.sink.records import TreePin

MAX_MATCHES_PER_TICK = 12_288  # Bounds the time for which the scheduler answers nothing else.
BACKGROUND_SHARE = 1 / 16
MIN_BULK_COUNT = 16  # Fewer tasks do not repay the overhead of numpy.
BULK_SPEEDUP = 8  # This many tasks in bulk count as one match.


class ResultReuse:
    def __init__(self, claim: Claim, plan: ReusePlan, parts: Components, instructions: Instructions) -> None:
        self._key = claim.key
        self._plan = plan
        self._parts = parts
        self._candidates = candidates = CandidateTable(plan)
        self._has_candidates = bytearray((candidates.row_counts > 0).tobytes())
        is_unneeded = np.frombuffer(plan.flags, np.uint8, parts.tasks.task_count) & UNNEEDED_FLAG > 0
        may_be_needed = ~is_unneeded | (np.frombuffer(parts.tasks.flags, np.uint8) & PUBLISH_FLAG > 0)
        parts.outputs.expect_reused_results((~may_be_needed).tobytes())
        is_exported = np.frombuffer(parts.exports.is_exported, np.bool_, parts.tasks.task_count)
        # On irrevocable inputs, these need no live attempt: they need no copy, and no other partition reads them.
        self._is_simple = (candidates.row_counts == 1) & ~is_exported & (candidates.has_short_output | ~may_be_needed)
        self._is_undecoded = bytearray(len(parts.outputs.values))  # Verified in bulk, and without a value so far.
        self._awaited_trees = dict(plan.reuse_digests)  # No result may commit without its bytes before all are pinned.
        self._unmatched: list[int] = []  # Entries are validated when they are taken.
        self._is_offered = bytearray(parts.tasks.task_count)  # See offer_earlier_copies.
        self._rehasher = SourceRehasher(plan.source_digests, parts, instructions)
        parts.recovery.set_reuse_hooks(self)
        parts.commits.rows.set_attempt_factory(self._create_verified_attempts)
        # The trees of an earlier release's plan cannot be compared.
        if plan.mount_fingerprints or (plan.reuse_digests and claim.partition < claim.job.repinned_partition_count):
            self._void_plan()

    def set_trees(self, pins: dict[str, TreePin]) -> None:
        """Void the plan if the job has pinned other trees than it expects."""
        for name in self._awaited_trees.keys() & pins.keys():
            expected_digests = self._awaited_trees.pop(name)
            if any(each.reuse_digest not in expected_digests for each in pins[name].ids):
                return self._void_plan()

    def _void_plan(self) -> None:
        """Run every task that has no result yet. Any output may then be needed."""
        self._has_candidates = bytearray(len(self._has_candidates))
        self._awaited_trees = {}
        self._parts.outputs.expect_reused_results(bytes(len(self._has_candidates)))
        self._unmatched += self._rehasher.cancel_checks()

    def offer_tasks(self, runnable: list[int]) -> None:
        """Keep the tasks that have candidates for the next tick, and pass the others to the ready queue."""
        has_candidates = self._has_candidates
        self._unmatched += self._rehasher.select_confirmed([vertex for vertex in runnable if has_candidates[vertex]])
        self._offer_for_execution([vertex for vertex in runnable if not has_candidates[vertex]])

    def accept_digests(self, attempt: Attempt, site: Site, output: Output) -> None:
        """Apply the end of an execution with the role HASH."""
        self._rehasher.record_digests(attempt, site, output if isinstance(output, bytes) else b"")

    def _offer_for_execution(self, vertices: list[int]) -> None:
        parts = self._parts
        parts.queue.offer_tasks(vertices)
        uncommitted = (each for each in dict.fromkeys(vertices) if parts.tasks.states[each] != COMMITTED)
        inputs = [each for vertex in uncommitted for each in parts.tasks.get_inputs(vertex)]
        self._store_undecoded(inputs)
        for vertex in dict.fromkeys(inputs):
            if (
                vertex < parts.tasks.task_count
                and parts.tasks.has_output(vertex)
                and not parts.outputs.is_available(vertex)
            ):
                self.offer_earlier_copies(vertex)

    def _store_undecoded(self, vertices: list[int]) -> None:
        undecoded = list(dict.fromkeys(filter(self._is_undecoded.__getitem__, vertices)))
        for vertex, row, _ in self._candidates.list_first_matches(undecoded) if undecoded else ():
            self._store_result(vertex, row)

    def _store_result(self, vertex: int, row: int) -> Result:
        result, self._is_undecoded[vertex] = self._candidates.decode_result(row), False
        if result.output is not None:
            self._parts.outputs.store_output(vertex, result.output)
        return result

    def run_tick(self) -> None:
        parts, budget = self._parts, ceil(MAX_MATCHES_PER_TICK * (1 if self._plan.is_urgent else BACKGROUND_SHARE))
        confirmed, changed = self._rehasher.take_decided()
        for vertex in changed:
            self.discard_candidates(vertex)
        self.offer_tasks(parts.take_runnable() + confirmed + changed)
        while self._unmatched and budget > 0 and not self._awaited_trees and parts.commits.allows_launches:
            vertices = self._unmatched[: budget * BULK_SPEEDUP]
            others = self._verify_in_bulk(vertices) if len(vertices) >= MIN_BULK_COUNT else vertices
            self._unmatched[: len(vertices)] = others[budget:]
            self._match_tasks(others[:budget])
            budget -= len(vertices) // BULK_SPEEDUP + len(others)
            self.offer_tasks(parts.take_runnable())

    # Matching

    def _verify_in_bulk(self, vertices: list[int]) -> list[int]:
        """Verify the simple tasks whose candidate read their verified inputs, and return the other tasks.

        Their attempts and values are created only for the commit or for an execution, so that the tasks that have to
        run start first, and the others take no memory.
        """
        parts, tasks = self._parts, self._parts.tasks
        offered = np.unique(np.array(vertices, np.int32))
        is_selected = (
            self._is_simple[offered]
            & np.frombuffer(self._has_candidates, np.bool_)[offered]
            & (np.frombuffer(tasks.states, np.uint8)[offered] == WAITING)
            & (np.frombuffer(tasks.unverified_counts, np.int32)[offered] == 0)
            & ~np.isin(offered, [*parts.attempts.histories, *parts.omissions.omitted])
        )
        if revocable := parts.attempts.verified:
            inputs = tasks.gather_inputs(offered)
            is_revocable = np.fromiter(map(revocable.__contains__, inputs.values.tolist()), np.bool_)
            is_selected[inputs.row_indices[is_revocable]] = False
        selected: Array = offered[is_selected]
        is_selected[is_selected] = self._candidates.compare_inputs(
            selected, tasks.gather_inputs(selected), np.frombuffer(parts.outputs.digests, DIGEST_TYPE)
        )
        selected = offered[is_selected]
        tasks.verify_reused(selected)
        parts.outputs.set_digest_column(selected, self._candidates.gather_digests(selected))
        np.frombuffer(self._is_undecoded, np.bool_)[selected] = True
        parts.commits.add_reused(selected.tolist())
        others: list[int] = offered[~is_selected].tolist()
        return others

    def _match_tasks(self, vertices: list[int]) -> None:
        tasks, omissions = self._parts.tasks, self._parts.omissions
        matches: list[Match] = []
        executed = []
        for vertex in dict.fromkeys(vertices):
            if tasks.states[vertex] != WAITING or tasks.missing_counts[vertex]:
                continue
            if tasks.unverified_counts[vertex] and self._plan.flags[vertex] & VERIFIED_INPUTS_FLAG:
                continue  # The task is offered again whenever an input is verified.
            if not all(input_digests := list(map(self._find_digest, tasks.get_inputs(vertex)))):
                continue  # The task is offered again when that input is committed.
            read_digest = logged_digest = combine_input_digests(input_digests)
            if vertex in omissions.omitted:
                logged_digest = omissions.compute_input_digest(vertex, self._find_digest)
            row = self._candidates.find_row(vertex, logged_digest)
            if row is not None and self._has_candidates[vertex]:
                matches.append((vertex, row, read_digest))
            else:
                executed.append(vertex)
        self._offer_for_execution(executed)
        if matches:
            self._open_attempts(matches)

    def _find_digest(self, vertex: int) -> bytes:
        """Return the digest of a vertex's output, or nothing for an uncommitted remote input that has no value."""
        parts = self._parts
        if parts.tasks.states[vertex] >= VERIFIED:
            return parts.outputs.get_digest(vertex)
        if vertex < parts.tasks.task_count:
            return parts.attempts.live[vertex].digest
        value = parts.outputs.get_output(vertex)
        return b"" if value is None else compute_output_digest(value)

    def _create_verified_attempts(self, vertices: list[int]) -> list[Attempt]:
        attempts = self._create_attempts(self._candidates.list_first_matches(vertices), CLOSED)
        for attempt in attempts:
            assert attempt.worker and attempt.auditor and attempt.worker.domain != attempt.auditor.domain
        return attempts

    def _open_attempts(self, matches: list[Match]) -> None:
        parts, tasks, vertices = self._parts, self._parts.tasks, [vertex for vertex, _, _ in matches]
        tasks.open_attempts(vertices)
        for attempt in self._create_attempts(matches, REPORTED):
            self._is_offered[attempt.vertex] = False
            parts.attempts.add_reported(attempt)
        tasks.mark_produced(vertices)
        tasks.mark_audited(vertices)
        parts.exports.announce_outputs(vertices)
        parts.frontier.verify_attempts(vertices)

    def _create_attempts(self, matches: list[Match], phase: int) -> list[Attempt]:
        """Create the attempts that the TaskTable has numbered, and store their outputs."""
        parts, candidates, key = self._parts, self._candidates, self._key
        first_task, numbers, hubs = parts.tasks.first_task, parts.tasks.attempt_numbers, parts.tasks.hubs
        attempts = []
        for vertex, row, input_digest in matches:
            output, command = self._store_result(vertex, row)
            attempt = Attempt(
                vertex,
                numbers[vertex] << TASK_BITS | first_task + vertex,
                key,
                hubs.get(vertex, b""),
                phase=phase,
                worker=candidates.sites[candidates.workers[row]],
                auditor=candidates.sites[candidates.auditors[row]],
                digest=candidates.get_digest(row),
                input_digest=input_digest,
                file_count=len(output.files) if type(output) is FileSet else 0,
                command=command,
                reused_from=candidates.get_origin(row),
                original_number=candidates.attempt_numbers[row],
            )
            attempts.append(attempt)
        return attempts

    # ReuseHooks

    def offer_earlier_copies(self, vertex: int) -> bool:
        """The task may no longer reproduce its output, so the plan, the earlier workers and the stores come first."""
        parts, candidates, attempt = self._parts, self._candidates, self._parts.attempts.live.get(vertex)
        if self._is_offered[vertex] or (attempt and not attempt.reused_from):
            return False
        self._store_undecoded([vertex])
        digest = attempt.digest if attempt else parts.outputs.get_digest(vertex)
        for row in candidates.list_rows_with_digest(vertex, digest):
            output, is_known = candidates.decode_result(row).output, parts.outputs.values[vertex] is not None
            has_blobs = isinstance(output, FileSet) and output.list_blob_digests()
            if output is None or ((has_blobs or is_known) and not parts.outputs.has_verified_sizes(vertex, output)):
                continue
            if not is_known:
                parts.outputs.store_output(vertex, output)
            if has_blobs:
                workers = [candidates.sites[column[row]].worker for column in (candidates.workers, candidates.auditors)]
                parts.replicas.add_holders(parts.tasks.get_task(vertex), digest, workers)
                parts.outputs.mark_presumed(vertex)
                self._is_offered[vertex] = True
            return parts.outputs.is_available(vertex)
        return False

    def may_match_consumers(self, vertex: int) -> bool:
        tasks, has_candidates = self._parts.tasks, self._has_candidates
        is_matching = bool(self._unmatched or self._rehasher.is_hashing)
        return is_matching and all(
            has_candidates[each] or tasks.has_output(each) for each in tasks.get_consumers(vertex)
        )

    def discard_candidates(self, vertex: int) -> None:
        self._has_candidates[vertex] = 0
