# A stalled read made the stores delete an intact output

A model-run check of the core stalled reads of one pack for 25 s on each store. Afterwards another small output of the job was retained and
freed. The first output, of an unreproducible step, was then on no disk. One passing `EIO` had the same effect on one store.

**Cause.** An unreadable pack leaves the index, but the writer went on appending to it. The append recorded the pack as indexed up to its new
end, so the indexer never scanned the gap. Compaction took "not in the index" for "deleted", and unlinked the pack.

**Fix.** The indexed size of a pack advances only over a contiguous prefix. A pack with a gap has size 0: the indexer scans it again, and
compaction leaves it alone until then. The rule is in the index's own transaction, so it also covers a discard during an append or a scan.

The same check found that a published result stayed unavailable for up to 600 s after such a stall, because the only rescan ran during it.
The end of a hanging read now makes the indexer list that bucket again. After a passing `EIO` on every store, the wait is still up to 600 s.

**Rejected.**
- Closing a discarded pack in the writer leaves the race with an append that is in progress.
- Compacting from the pack's content, minus the digests that this process deleted, copies the garbage from before a restart into the new pack,
  on a store that may be compacting because it is full.
- Resetting the size after one corrupt blob too would hide a truncated pack, which the indexer finds by that size.

**Cost.** One more statement for each append. Not measured.

**Tests.** `test_compaction_keeps_a_blob_whose_pack_was_unreadable` and `test_file_is_served_again_when_its_hanging_read_ends`.
