# Retained outputs blocked results for ever

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of [the retention of moved outputs](released-output-has-one-evictable-copy.md), which caused it.

**How it showed.** After a drain, a cancelled job kept half of each store. The next job's result of 60% waited until that job was deleted. Commit 9f95422 finished.

**Cause.** Outputs that had been evictable checkpoints became unevictable. Only an entry of their own partition could free them, and a failed or cancelled job writes none.

**Fix.** Each entry lists the blobs that it *pins*: those of unreproducible steps, and those that stand in for them. A store that has refused results for 15 s evicts unpinned blobs by the
size of the shortage, from ended jobs first, and none if all would not suffice. A submission evicts only from ended jobs. A consumer then has them copied or computed again, as after any loss. An evictable output no longer
makes a pinned ancestor obsolete, because its recomputation would read that.

**Failed attempts and rejected designs.**
- The first fix let a partition free outputs for its own results. It missed other partitions, other jobs, ended jobs and outputs that only the stores held. It stays, because it frees what needs no recomputation.
- Truncating the index's log let one reproduction pass, with little space to spare.
- Excusing every missing unpinned blob would hide real losses from `status` and `backup`. A store therefore writes a marker blob for the job first, which repair, backup and restore copy.

**Cost.** `published-list` has version 4. A blocked result waits 15 s. An evicted output with an unnoticed stamp that no clock restores is lost, as an evicted checkpoint was. After a job's first eviction, its
other unpinned blobs are neither repaired nor reported as lost. Pinned outputs can stay longer. Time was not measured.

**Tests.** `tests/cluster/test_retained_eviction.py` and `tests/simulation/test_pinned_outputs.py`.

**The first rule also evicted reused outputs.** Those come from another day, and no clock restores them, so one job's result could destroy what another job's `retry` needed.
They are pinned too, at the cost that such a result waits for space or for that job's deletion. The test is `test_stores_do_not_evict_a_reused_result_that_a_retry_needs`.
