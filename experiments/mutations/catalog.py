"""Deliberate bugs. Each replaces text that occurs exactly once in its file."""

from typing import NamedTuple


class Edit(NamedTuple):
    path: str
    original: str
    replacement: str


def edit_source(module: str, original: str, replacement: str) -> Edit:
    return Edit(f"src/forerun/{module}.py", original, replacement)


MUTATIONS = {
    "skip-audited-descendant": edit_source(
        "lineage/tasks", "if RUNNING <= state <= AUDITED:", "if RUNNING <= state < AUDITED:"
    ),
    "release-on-own-audit": edit_source(
        "lineage/tasks", "filterfalse(self.unverified_counts.__getitem__, candidates)", "candidates"
    ),
    "release-without-own-audit": edit_source(
        "lineage/tasks", "and state == AUDITED:", "and state in (PRODUCED, AUDITED):"
    ),
    "record-only-direct-inputs": edit_source("lineage/tasks", "if input_vertex < self.task_count:", "if False:"),
    "tag-only-last-input": edit_source(
        "lineage/tasks", "get_inputs(vertex), repeat", "get_inputs(vertex)[-1:], repeat"
    ),
    "tag-keeps-verified-hubs": edit_source("lineage/tasks", "self.hub_table.mark_verified(hubs)", "pass"),
    "export-omits-hubs": edit_source("partition/edges/exports", 'tasks.hubs.get(vertex, b"")', 'b""'),
    "append-misses-supersessions": edit_source(
        "partition/edges/exports",
        "self._split_by_subscriber(attempt_ids).items()",
        "self._split_by_subscriber(attempt_ids).items() if partition in self._vertices",
    ),
    "unbounded-tag": edit_source("lineage/tags", "if len(unverified) > MAX_HUBS:", "if False:"),
    "alias-omits-a-hub": edit_source("lineage/tags", "sorted(unverified[MAX_HUBS - 1 :])", "unverified[MAX_HUBS:]"),
    "pass-every-audit": edit_source("partition/reactor", "attempt.digest == attempt.audit_digest and ", ""),
    "audit-ignores-sizes": edit_source("partition/reactor", " and value.files == audit_files.files", ""),
    "trust-reported-task-id": edit_source(
        "partition/reactor", "self.parts.specs.read_task_id(attempt.vertex)", "output.task_id"
    ),
    "accept-superseded-attempt": edit_source(
        "partition/failures/rollbacks", "withdraw_executions(own,", "withdraw_executions([],"
    ),
    "accept-old-epoch-messages": edit_source(
        "partition/edges/handler",
        "return subscription.owner.epoch == envelope.sender_epoch and is_in_sequence",
        "return True",
    ),
    "reuse-attempt-numbers": edit_source(
        "partition/takeover/replay", "(claim.ownership.epoch - 1) * ATTEMPTS_PER_EPOCH", "0"
    ),
    "announce-before-commit": edit_source("partition/edges/exports", "== COMMITTED else", ">= COMMITTED - 1 else"),
    "confirm-fenced-append": edit_source(
        "scheduler/core", "self.partitions.abandon_partition(claim)", "self.confirm_commit(claim)"
    ),
    "drop-epoch-fence": edit_source("store/commands", "current.decode_owner(self.partition) != self.ownership or ", ""),
    "snapshot-supersedes-everything": edit_source(
        "partition/edges/handler", "if tasks.get_attempt_id(each) not in current_ids", ""
    ),
    "snapshot-omits-running-attempts": edit_source("partition/edges/handler", ".union(snapshot.running_ids)", ""),
    "audit-in-same-domain": edit_source("placement/selection", "excluded.union(domain for", "frozenset(domain for"),
    "accept-results-from-one-domain": edit_source("partition/state/attempts", "partner.is_independent(site)", "True"),
    "count-speculative-errors": edit_source(
        "partition/failures/handler",
        "attempt.role == PRIMARY and self._tasks.unverified_counts[attempt.vertex] > 0",
        "False",
    ),
    "count-held-errors": edit_source("partition/failures/retries", "if not is_speculative:", "if True:"),
    "one-domain-fails-a-task": edit_source(
        "partition/failures/retries", "if len(kinds) > 1 else None", "if kinds else None"
    ),
    "omit-published-output": edit_source("partition/commit/row_encoder", "(is_published | (outputs", "((outputs"),
    "trust-recomputed-output": edit_source(
        "partition/reactor", "digest == parts.outputs.get_digest(attempt.vertex)", "True"
    ),
    "forget-delayed-audits": edit_source(
        "placement/executions", "if not execution.is_suspect:", "if execution.cpus and not execution.is_suspect:"
    ),
    "skip-resubscription": edit_source(
        "partition/reactor", "self.parts.imports.reset_subscriptions(scheduler)", "pass"
    ),
    "never-report-consumed": edit_source(
        "partition/edges/imports", "self._send_if_synchronized(partition, Consumed(tasks))", "pass"
    ),
    "ignore-memory": edit_source(
        "worker/slots/machine",
        " or dispatch.memory_mb > self._free_memory_mb:\n                self",
        ":\n                self",
    ),
    "revoke-in-every-job": edit_source("worker/slots/machine", "partition.key.job_key == job_key and ", ""),
    # Adoption
    "adopt-logged-supersession": edit_source(
        "partition/takeover/adoption", "return attempt_id in self._superseded_ids", "return False"
    ),
    "adopt-what-an-earlier-owner-omitted": edit_source(
        "partition/takeover/adoption", "if get_attempt_epoch(attempt_id) < self._adoption_epoch and", "if False and"
    ),
    "adopt-without-inputs": edit_source(
        "partition/takeover/adoption", "not RUNNING <= tasks.states[each] <= COMMITTED:", "False:"
    ),
    "adopt-any-remote-input": edit_source(
        "partition/launch/builder", "[numbers[each] for each in input_vertices if", "[1 for each in input_vertices if"
    ),
    "launch-before-adoption-is-logged": edit_source(
        "partition/commit/pipeline", "self._is_adoption_logged and unlogged", "unlogged"
    ),
    "replace-before-supersession-is-logged": edit_source(
        "partition/commit/pipeline",
        "        self._superseded += attempts\n",
        "        self._tasks.reopen_tasks([each.vertex for each in attempts], self._min_attempt_number)\n",
    ),
    "log-only-the-root-of-a-rollback": edit_source(
        "partition/commit/pipeline", "for attempt in self._superseded],", "for attempt in self._superseded[:1]],"
    ),
    "replace-adopted-attempt-in-its-epoch": edit_source(
        "lineage/tasks", "if numbers[vertex] < min_attempt_number:", "if False:"
    ),
    "forget-executions-that-no-inventory-has": edit_source(
        "partition/takeover/adoption", "self._instructions.request_executions(attempts, role)", "pass"
    ),
    "ignore-logged-launches": edit_source(
        "partition/takeover/adoption", "yield from self._add_pending(candidates)", "pass"
    ),
    "ignore-inventoried-holds": edit_source("scheduler/takeover", "split_slices(inventory.replicas)", "()"),
    "never-discard-results": edit_source("partition/commit/pipeline", "self._instructions.discard_results(", "len("),
    "trust-recomputed-sizes": edit_source(
        "partition/state/outputs", "return not isinstance(output, FileSet) or", "return True or"
    ),
    "apply-part-of-a-snapshot": edit_source("partition/edges/imports", "if not part.is_last:", "if False:"),
    # Omissions
    "omit-any-failure": edit_source("partition/failures/omissions", "elif is_omissible:", "elif True:"),
    "omit-machine-faults": edit_source(
        "partition/failures/handler", "message, command=command)", "message, True, command)"
    ),
    "omit-without-data-error": edit_source(
        "partition/failures/attribution", "is_omissible=history.has_only_data_errors", "is_omissible=True"
    ),
    "omit-one-too-many": edit_source("partition/failures/omissions", ">= limit:", ">= limit + bool(limit):"),
    "omit-before-it-is-logged": edit_source(
        "partition/failures/omissions",
        "self.unlogged += [",
        "tasks.confirm_omissions([each for each, _ in edges]); [",
    ),
    "omission-outside-input-digest": edit_source(
        "partition/commit/rows", "input_digests[row] = omissions", "omissions"
    ),
    "retry-runs-omitted-input": edit_source("partition/failures/omissions", "if not self._kept_failures:", "if True:"),
    "retry-keeps-uncommitted-omissions": edit_source(
        "partition/takeover/replay",
        "if batch.run == claim.job.run for each in batch.omissions",
        "for each in batch.omissions",
    ),
    # Reuse
    "reuse-on-any-inputs": edit_source("partition/reuse/candidates", "] == input_digest:", "]:"),
    "reuse-in-bulk-on-any-inputs": edit_source(
        "partition/reuse/candidates", "return is_equal", "return is_equal | True"
    ),
    "reuse-ignores-spec": edit_source(
        "client/reuse/identity", "~job.specs.compare_rows(tasks, specs, counterparts[tasks] - start) | ", ""
    ),
    "reuse-ignores-environment": edit_source("client/reuse/identity", "(job.settings != earlier.settings)", "False"),
    "reuse-ignores-resources": edit_source(
        "client/reuse/identity", "add_reason(has_other_resources, Reason.RESOURCES)", "pass"
    ),
    "reuse-ignores-host-programs": edit_source(
        "client/reuse/trees",
        "for name in names:\n            trees =",
        "for name in names - {SYSTEM}:\n            trees =",
    ),
    "reuse-ignores-pinned-mounts": edit_source(
        "partition/reuse/handler", "each.reuse_digest not in expected_digests for", "False for"
    ),
    "reuse-names-the-latest-job": edit_source("client/reuse/sources", "= len(self.job_ids)", "= 0"),
    "commit-reused-result-at-once": edit_source(
        "partition/state/outputs", " and self._is_dispensable[attempt.vertex]", ""
    ),
    "plan-ignores-other-inputs": edit_source(
        "client/reuse/planner", "concatenate([job.list_consumers(tasks), ", "concatenate(["
    ),
    "recompute-reused-result-that-a-worker-has": edit_source(
        "partition/reuse/handler", "if self._is_offered[vertex] or (attempt", "if True or (attempt"
    ),
    # The durable frontier
    "commit-output-that-is-gone": edit_source(
        "partition/commit/copier", "if unavailable.isdisjoint(", "if True or unavailable.isdisjoint("
    ),
    "exempt-synthetic-output-from-cut": edit_source(
        "partition/commit/cuts", "if outputs.needs_copy(each)]", "if outputs.needs_copy(each) and each.command]"
    ),
    "split-commit-across-entries": edit_source(
        "partition/commit/row_queue", "attempts[:-1] if is_atomic else ()", "()"
    ),
    "plan-cut-for-whole-segment": edit_source(
        "partition/commit/pending",
        "members.issuperset(tasks.get_consumers(vertex))",
        "not self._segments.is_boundary[vertex]",
    ),
    "free-cut-when-consumers-are-verified": edit_source(
        "partition/commit/cuts",
        "        vertices = sorted(self.blobs.keys()",
        "        for each in self.blobs:\n"
        "            if set(map(self._tasks.states.__getitem__, self._tasks.get_consumers(each))) == {4}:  # VERIFIED\n"
        "                self._unneeded.append(each)\n"
        "        vertices = sorted(self.blobs.keys()",
    ),
    "only-published-tasks-are-roots": edit_source(
        "partition/commit/planner", " & PUBLISH_FLAG or not tasks.count_consumers(vertex):", " & PUBLISH_FLAG:"
    ),
    "evict-revocable-output-without-copy": edit_source(
        "partition/state/outputs",
        "return need is Need.LAST and self._tasks.states[vertex] in (RUNNING, PRODUCED)",
        "return need is not Need.SURPLUS",
    ),
    "checkpoint-unverified-output": edit_source("partition/checkpoints/table", " or self._tasks.is_live(vertex)", ""),
    "commit-only-with-published-results": edit_source(
        "partition/commit/segments", "units.astype(np.int64) << 32 | stages + 1", "0 * stages"
    ),
    "revoke-without-descendants": edit_source("lineage/tasks", "if states[consumer] == VERIFIED:", "if False:"),
    "restore-row-with-old-omissions": edit_source(
        "partition/takeover/restoration", " or task in batch.omitted_inputs", ""
    ),
    "recompute-irrevocable-output": edit_source(
        "partition/failures/recovery", "return is_committing or self", "return self"
    ),
    "keep-speculation-on-full-disk": edit_source(
        "placement/disk", "any(_stop_speculation(each, load) for", "any(False for"
    ),
    "partition-without-commands-ignores-pins": edit_source(
        "scheduler/partitions", "tools.has_commands or assignment.trees", "tools.has_commands"
    ),
}
