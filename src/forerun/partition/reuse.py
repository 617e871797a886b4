"""Takes over the results of earlier jobs (journal/reuse.md).

A task whose inputs exist and have the digests that a candidate read gets an attempt that is audited from the start.
Like any other attempt, it is rolled back with its inputs and released after them.
"""

from collections import deque
from collections.abc import Sequence
from functools import partial
from math import ceil

import numpy as np

from forerun.job.codec import unpack_column
from forerun.job.graph import HUB_FLAG, PUBLISH_FLAG
from forerun.job.reuse import DELAYED_FLAG, UNNEEDED_FLAG, ReusePlan
from forerun.lineage.tags import TASK_BITS
from forerun.lineage.tasks import COMMITTED, PRODUCED, SUPERSEDED, VERIFIED, WAITING, copy_to_array
from forerun.outputs import DIGEST_BYTES, FileSet, Output, combine_input_digests, compute_output_digest
from forerun.partition.attempts import CLOSED, REPORTED, Attempt
from forerun.partition.components import Components
from forerun.partition.imports import SubscriptionState
from forerun.partition.interfaces import Claim
from forerun.partition.retries import Site

MAX_MATCHES_PER_TICK = 12_288  # Bounds the time for which the scheduler answers nothing else.
BACKGROUND_SHARE = 1 / 16
MIN_REVIEW_INTERVAL_S = 0.05
MIN_REVIEW_INTERVAL_PER_ATTEMPT_S = 0.00004  # Keeps reviews to a tenth of a core.

Match = tuple[int, int, bytes]  # A vertex, its candidate's row, and the digest of the inputs that it does not omit.


class ResultReuse:
    def __init__(self, claim: Claim, plan: ReusePlan, parts: Components) -> None:
        self._key = claim.key
        self._plan = plan
        self._parts = parts
        row_counts = unpack_column(plan.row_counts)
        self._row_offsets = copy_to_array(np.concatenate(([0], row_counts.cumsum())))
        self._has_candidates = bytearray((row_counts > 0).tobytes())
        is_unneeded = np.frombuffer(plan.flags, np.uint8, len(row_counts)) & UNNEEDED_FLAG > 0
        self._may_be_needed = (~is_unneeded | (np.frombuffer(parts.tasks.flags, np.uint8) & PUBLISH_FLAG > 0)).tobytes()
        self._digests, self._input_digests = bytes(plan.digests), bytes(plan.input_digests)
        sites = [Site(*each) for each in plan.sites]
        self._workers = list(map(sites.__getitem__, unpack_column(plan.workers).tolist()))
        self._auditors = list(map(sites.__getitem__, unpack_column(plan.auditors).tolist()))
        self._attempt_numbers = copy_to_array(unpack_column(plan.attempts, np.int64))
        self._origins = list(map(plan.job_ids.__getitem__, unpack_column(plan.origins).tolist()))
        self._are_mounts_pinned = not plan.mount_fingerprints
        self._unmatched: deque[int] = deque()  # Entries are validated when they are taken.
        self._needed: list[int] = []  # Held results that are to be copied.
        self._next_review_at = 0.0
        parts.recovery.set_inline_source(partial(_find_inline_output, plan, self._row_offsets))

    def set_mount_fingerprints(self, pinned: dict[str, bytes]) -> None:
        expected = self._plan.mount_fingerprints
        self._are_mounts_pinned = expected.keys() <= pinned.keys()
        if self._are_mounts_pinned and not expected.items() <= pinned.items():
            self._has_candidates = bytearray(len(self._has_candidates))

    def offer_tasks(self, runnable: list[int]) -> None:
        """Keep the tasks that have candidates for the next tick, and pass the others to the ready queue."""
        has_candidates = self._has_candidates
        self._unmatched += [vertex for vertex in runnable if has_candidates[vertex]]
        self._offer_for_execution([vertex for vertex in runnable if not has_candidates[vertex]])

    def _offer_for_execution(self, vertices: list[int]) -> None:
        parts = self._parts
        parts.queue.offer_tasks(vertices)
        for vertex in dict.fromkeys(vertices) if parts.holds.held else ():
            self._needed += filter(parts.holds.held.__contains__, parts.tasks.get_inputs(vertex))

    def run_tick(self, now: float) -> None:
        parts, remaining_count = (
            self._parts,
            ceil(MAX_MATCHES_PER_TICK * (1 if self._plan.is_urgent else BACKGROUND_SHARE)),
        )
        self._copy_needed()
        self.offer_tasks(parts.take_runnable())
        while self._unmatched and remaining_count and self._are_mounts_pinned and parts.commits.allows_launches:
            count = min(remaining_count, len(self._unmatched))
            remaining_count -= count
            self._match_tasks([self._unmatched.popleft() for _ in range(count)])
            self.offer_tasks(parts.take_runnable())
        if not (self._unmatched or self._needed) and parts.holds.held and now >= self._next_review_at:
            self._review_holds(now)

    # Matching

    def _match_tasks(self, vertices: list[int]) -> None:
        tasks, omissions, digests = self._parts.tasks, self._parts.omissions, self._parts.outputs.digests
        states, missing_counts, unverified_counts = tasks.states, tasks.missing_counts, tasks.unverified_counts
        edges, offsets = tasks.inputs, tasks.input_offsets
        row_offsets, has_input_digest = self._row_offsets, self._input_digests.startswith
        outputs, histories = self._plan.outputs, self._parts.attempts.histories
        may_be_needed, is_exported = self._may_be_needed, self._parts.exports.is_exported
        matches: list[Match] = []
        verified: list[Match] = []
        executed = []
        for vertex in dict.fromkeys(vertices):
            if states[vertex] != WAITING or missing_counts[vertex]:
                continue
            inputs = edges[offsets[vertex] : offsets[vertex + 1]]
            if not unverified_counts[vertex]:
                input_digests = [digests[each * DIGEST_BYTES : (each + 1) * DIGEST_BYTES] for each in inputs]
            elif not all(input_digests := list(map(self._find_digest, inputs))):
                continue  # The task is offered again when that input is committed.
            read_digest = logged_digest = combine_input_digests(input_digests)
            if vertex in omissions.omitted:
                logged_digest = omissions.compute_input_digest(vertex, self._find_digest)
            row, end_row = row_offsets[vertex], row_offsets[vertex + 1]
            while row < end_row and not has_input_digest(logged_digest, row * DIGEST_BYTES):
                row += 1
            if row < end_row and self._has_candidates[vertex]:
                may_be_held = may_be_needed[vertex] and type(outputs[row]) is not bytes
                is_live = may_be_held or unverified_counts[vertex] or is_exported[vertex] or vertex in histories
                (matches if is_live else verified).append((vertex, row, read_digest))
            else:
                executed.append(vertex)
        self._offer_for_execution(executed)
        if verified:
            self._verify_matches(verified)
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

    def _verify_matches(self, matches: list[Match]) -> None:
        """Queue results for their commit without live attempts. _match_tasks has checked the verified input digests."""
        parts = self._parts
        parts.tasks.verify_reused([vertex for vertex, _, _ in matches])
        attempts = self._create_attempts(matches, CLOSED)
        for attempt in attempts:
            assert attempt.worker and attempt.auditor and attempt.worker.domain != attempt.auditor.domain
            parts.outputs.set_digest(attempt.vertex, attempt.digest)
        parts.commits.add_verified(attempts)

    def _open_attempts(self, matches: list[Match]) -> None:
        parts, tasks, vertices = self._parts, self._parts.tasks, [vertex for vertex, _, _ in matches]
        for vertex in vertices:
            tasks.open_attempt(vertex)
        for attempt in self._create_attempts(matches, REPORTED):
            parts.attempts.add_reused(attempt)
        for vertex, row, _ in matches:
            output = self._plan.outputs[row]
            if self._may_be_needed[vertex] and (output is None or parts.outputs.find_blob(vertex)):
                parts.holds.add_hold(vertex)
                if tasks.flags[vertex] & (PUBLISH_FLAG | HUB_FLAG) or parts.exports.is_exported[vertex]:
                    self._needed.append(vertex)
        tasks.mark_produced(vertices)
        tasks.mark_audited(vertices)
        parts.exports.announce_outputs(vertices)
        parts.frontier.release_attempts(vertices)

    def _create_attempts(self, matches: list[Match], phase: int) -> list[Attempt]:
        """Create the attempts that the TaskTable has just numbered, and store their outputs."""
        parts, plan, key, digests = self._parts, self._plan, self._key, self._digests
        first_task, numbers, hubs = parts.tasks.first_task, parts.tasks.attempt_numbers, parts.tasks.hubs
        store_output, attempts = parts.outputs.store_output, []
        for vertex, row, input_digest in matches:
            output = plan.outputs[row]
            attempt = Attempt(
                vertex,
                numbers[vertex] << TASK_BITS | first_task + vertex,
                key,
                hubs[vertex],
                phase=phase,
                worker=self._workers[row],
                auditor=self._auditors[row],
                digest=digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES],
                input_digest=input_digest,
                audit_files=output if type(output) is FileSet else None,
                command=plan.commands.get(row),
                reused_from=self._origins[row],
            )
            if numbers[vertex] != self._attempt_numbers[row]:
                parts.commits.set_original_attempt(attempt.id, self._attempt_numbers[row])
            if output is not None:
                store_output(vertex, output)
            attempts.append(attempt)
        return attempts

    # Held results

    def _review_holds(self, now: float) -> None:
        parts, tasks = self._parts, self._parts.tasks
        if any(each.state is not SubscriptionState.SYNCHRONIZED for each in parts.imports.subscriptions.values()):
            return
        self._next_review_at = now + max(MIN_REVIEW_INTERVAL_S, tasks.live_count * MIN_REVIEW_INTERVAL_PER_ATTEMPT_S)
        released, boundary = parts.holds.review_holds()
        parts.frontier.release_attempts(released)
        may_wait = bool(released) or self._expects_progress()
        self._needed += [vertex for vertex in boundary if not may_wait or self._has_certain_reader(vertex)]

    def _has_certain_reader(self, vertex: int) -> bool:
        """A failed or blocked consumer counts, because `retry` may run it."""
        lost_vertices = self._parts.omissions.lost_vertices
        consumers = self._parts.tasks.get_consumers(vertex)
        return any(not self._has_candidates[each] or each in lost_vertices for each in consumers)

    def _expects_progress(self) -> bool:
        """Return whether some outcome is due that no hold delays. It may show that a held result is not needed."""
        parts, task_count = self._parts, self._parts.tasks.task_count
        states = np.frombuffer(parts.tasks.states, np.uint8)
        is_open = (states[:task_count] <= PRODUCED) | (states[:task_count] == SUPERSEDED)
        is_delayed = np.frombuffer(self._plan.flags, np.uint8)[task_count:] & DELAYED_FLAG > 0
        awaited_inputs = task_count + np.flatnonzero((states[task_count:] != COMMITTED) & ~is_delayed)
        return bool(
            (is_open & (np.frombuffer(parts.tasks.unverified_counts, np.int32) == 0)).any()
            or not parts.omissions.lost_vertices.issuperset(awaited_inputs.tolist())
            or parts.publisher.list_attempts()
        )

    def _copy_needed(self) -> None:
        parts = self._parts
        needed, self._needed = self._needed, []
        for vertex in needed:
            if parts.holds.held.get(vertex) is not False:
                continue
            attempt, blob = parts.attempts.live[vertex], parts.outputs.find_blob(vertex)
            assert attempt.worker and attempt.auditor
            if blob is None:
                self._discard_candidates(attempt)
                continue
            parts.holds.mark_copying(vertex)
            parts.replicas.add_holders(blob.task, blob.digest, [attempt.worker.worker, attempt.auditor.worker])
            has_consumers = parts.tasks.count_consumers(vertex) or parts.exports.is_exported[vertex]
            parts.publisher.store_reused(attempt, is_urgent=bool(has_consumers))

    def end_copies(self, stored: list[Attempt], gone: list[Attempt]) -> None:
        parts = self._parts
        vertices = [attempt.vertex for attempt in stored if attempt.reused_from]
        parts.holds.remove_holds(vertices)
        for vertex in vertices:
            parts.outputs.mark_published(vertex)
            parts.recovery.resume_if_available(vertex)
        for attempt in gone:
            if attempt.phase == REPORTED:
                self._discard_candidates(attempt)

    def _discard_candidates(self, attempt: Attempt) -> None:
        """Run the task of a reused attempt whose bytes are gone."""
        self._has_candidates[attempt.vertex] = 0
        self._parts.rollbacks.supersede_attempt(attempt)


def _find_inline_output(plan: ReusePlan, row_offsets: Sequence[int], vertex: int, digest: bytes) -> Output | None:
    """Return a verified task's value if a candidate holds all of it. The task may no longer reproduce it."""
    for row in range(row_offsets[vertex], row_offsets[vertex + 1]):
        output = plan.outputs[row]
        is_inline = not output.list_blob_digests() if isinstance(output, FileSet) else output is not None
        if is_inline and plan.digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES] == digest:
            return output
    return None
