# Failed reads deleted the only copy of an output

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run check of placement and workers.

**How it showed.** A step that writes the time was reported as unreproducible, and all workers drained. For 20 s their successors could
not reach one store. The scheduler told that store to delete its intact checkpoints. The job failed, and so did `retry`.

**Cause.** Two mistakes. Bytes that cannot be computed again were kept as a cache: one copy, evictable, never repaired. And the rule that
stops waiting for an unreadable checkpoint did so by deleting it.

**Fix.** A failed read only *bypasses* a checkpoint: the output is recomputed, and the checkpoint stays. If the recomputation fails, the checkpoint is
offered again without a timeout. Outputs that are known to be irreplaceable are no longer checkpoints at all: a majority of stores *retains*
them ([checkpoints-store-restart-fails-job.md](checkpoints-store-restart-fails-job.md)).

**A first version** skipped the recomputation for a step that was marked unreproducible, and waited at once. The mark can be wrong, and a date may not have
changed yet, so a store that never returns would have stopped a job that could finish. The recomputation now always comes first.
That version also waited only when the task's own recomputation failed, and not when an ancestor's did.

**Cost.** Not measured. A job whose only copy may be on an absent store waits until that store returns or is replaced, instead of failing.

**Tests.** `test_failed_reads_delete_no_checkpoint` and `test_checkpoint_that_cannot_be_recomputed_is_awaited` in `tests/simulation/test_unreproducible.py`.
