# Each deletion of cuts voided every commit in flight

Slow stores committed 2 to 4 times less, and refused some commits for over 10 s. A model-run check of the system's limits found it.

**Cause.** The fence before a deletion revoked all of the store's acknowledgements, not only those of what it deleted.

**Fix.** A store keeps a freed cut that an open acknowledgement covers, and deletes the others without a command. See [deletion-fence.md](../deletion-fence.md).

48 chains of tasks, each of whose outputs is a cut, ran for 45 s on stores that got 3% of a core. These are two alternated runs on a busy machine:

| | Before 964f68f8 | With it |
| --- | --- | --- |
| Appends that were voided | 23 and 21 | 0 and 0 |
| Commits that were refused for 10 s | 4 and 6 | 0 and 0 |
| Tasks committed at the last sample within the 45 s | 1,286 and 355 | 1,248 and 386 |

So this change alone showed no gain in throughput, probably because the stores had too little CPU either way. With 7% or 17% of a core, the old code refused no commit for 10 s on that day.

**Cost.** See that entry.

**Tests.** `tests/unit/store/test_fence.py`, and `test_restart_revokes_acknowledgements_but_deletion_of_another_job_does_not` in `tests/cluster/test_store_records.py`.
