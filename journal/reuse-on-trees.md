# Reuse on trees and revocable rows

## Problem

Reuse asked every worker for the fingerprint of its host, a stamp of each mount, and the version of each file that any earlier
command had opened. It then rebuilt the pins of the new job from claims, references and pages of installed files. With one pinned
root none of those exists. And once intermediates commit by segment, a cancelled night has most of its work in revocable rows, so
"cancel, fix, `--reuse`" would have redone every open sample.

## Which trees make a result valid

A result's primary saw the first donor's tree and its audit the second's, and they agreed. So it holds on both. None of the
rejected options was built.

| Option | Outcome |
| --- | --- |
| The new job inherits the earlier job's pins | Rejected: a user who repairs a tool and resubmits would run the broken one again, and an ended job holds no trees. |
| Both new pins equal both old ones | Rejected: a fleet that finishes an upgrade, from (old, new) to (new, new), would lose results that were audited on the new tree. |
| Each new pin has the reuse digest of one of the old ones | Not enough. A mount's reuse digest covers modification times, which differ between copies made by `cp -r`. Reuse would then depend on which two of the equal hosts become donors. |
| The same, or it is an equal copy while some worker still has the old times | Chosen. It is what stamps allowed. |

One case is now reused that was not: an upgraded minority. It used to prevent reuse, because tasks might have run there. Now it is
outvoted, and the new job runs on the old tree.

The plan carries, for each tree, the reuse digests on which all its candidates hold. The scheduler drops it if it pins another.
The names of a task's trees come from its definition and not from the worker's record, so a damaged record cannot hide a mount.

Commands of earlier releases need no case of their own: the sandbox version went from 3 to 4.

## The trees of a reused result

A log entry names the job's pins, and a reused result is logged in the new job. The first design read the audit's tree from the
entry. That is wrong for a reused row: the last job of a WDL run takes results over whatever the hosts have, so its entries would
have certified them on a tree that never ran them, for the ledger and for the next reuse. The planner therefore writes
`ToolSet.audit_trees` into each candidate, and readers prefer it. An executed row does not store it, because the entry has it once.

The ledger keeps `host_programs` and `mounts`, now with the trees' digests, and adds `audit_trees` only where the donors differed. Lines of
stored jobs are unchanged byte for byte (`tests/cluster/test_upgrade_from_2a12099.py`).

## Revocable rows

| Option | Outcome |
| --- | --- |
| Each reader process keeps revocable rows too, and the parent removes those that were committed or revoked | Rejected unbuilt: nearly every row of a night is logged twice, so the columns would double. |
| Read each log backwards until the summary's `verified_count` rows are found | Chosen. A job that succeeded reads nothing more, and a cancelled one only its last entries. `explain` and `logs` use the same reader. |

The summaries and the lengths of the logs come from one revision, so no task is both committed and revocable. A revocable
published output counts as being on workers, not in the sink. The old ancestors of a failed task can make the scan read a whole log.

The planner no longer marks results as delayed: a needed result is simply verified, and commits with its cut.

## Checks

`tests/unit/client/test_reuse.py` has the table of trees, and `tests/cluster/test_verified_tasks.py` cancels, fixes and reuses.
