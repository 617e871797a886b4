# An old store that restarted never reported its own writes

It had run behind a partition during its offline move, saved the record, and restarted before the moved cluster served. A succeeded job was then absent without a notice. A model-run check of [the merged membership](../membership-merging.md) found it.

**Cause.** The comparison ran only if the record arrived in a running process. After a restart, the process takes the new address for its own.

**Fix.** Every store asks once who answers at its address. If that is another process, it sets its own writes aside and reports them. Taking the identity from `store.json` was rejected, because a moved store must also run with an earlier file.

**Test.** `test_stores_that_ran_during_their_offline_move_set_their_writes_aside` in `tests/faults/test_membership.py`.
