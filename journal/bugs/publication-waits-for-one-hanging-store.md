# A publication waited 120 s for one hanging store

**Found by** a model's reading of the code, during the fix of [a hanging submission](submit-hangs-while-one-store-disk-hangs.md).

**How it showed.** With a result's workers gone and the reads of one store blocked, the two healthy stores did not answer its publication. The scheduler recomputes the result
only after that answer, and the other results of the batch wait with it.

**Cause.** A store that gets a blob from no worker asks the other stores, and waited for a slow one, which may hold a checkpoint.

**Fix.** It waits only if the stores that may hold the blob are a majority: the slow, the unreachable and itself. Otherwise the blob was never committed, and the slow store counts
as absent. The pull then continues in the background, so a disk that is only slow still supplies its copy to the next request. Commits and submissions follow the same rule.
Repairs wait as before, because no request waits for them.

**Rejected unbuilt.**
- Never waiting: when load slows every disk, stored results would count as lost, and `--reuse` would compute them again.
- Keeping the background pull exclusive, like any other: the publication of the recomputed result, with the same digest, would wait behind it.

**Cost.** A result whose only copy is on one slow store may be computed again. Not measured.

**Test.** `test_publication_without_workers_does_not_wait_for_a_store_whose_reads_hang` in `tests/cluster/test_store_stalls.py`.
