# A result evicted only copies while recomputable outputs stayed

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

A model-run check of the [eviction of retained outputs](retained-outputs-block-results.md) found this. After drains, a large result deleted the only checkpoints of a running job's
unreproducible outputs, while a cancelled job's recomputable outputs took 40% of each store.

**Cause.** Checkpoints yielded to a result at once, and retained outputs only after 15 s of refusals.

**Fix.** Before it deletes what may be an only copy, a store evicts unpinned retained outputs if they cover the shortage. That runs as a separate task, and the write is refused for now
if it takes long, because the eviction writes a marker through the same admission.

**Cost.** Those outputs may be computed again. Not measured.

**Test.** `test_result_evicts_unpinned_blobs_before_an_only_checkpoint`. The same check noticed that the first tests of eviction had overwritten a file with three others, which are restored.
