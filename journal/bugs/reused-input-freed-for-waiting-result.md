# A reused input was freed for a result that still did not fit

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of retention. It was never released.

**How it showed.** A result of 73 MB waited for stores with 40 MB. Its reused input of 2.7 MB, which held a date, was freed. After a backup and a restore on larger stores, the consumer failed for good.

**Cause.** After 10 s, a partition freed every output that only waiting results read, whether or not that helped.

**Fix.** A reused output, or one of a marked step, is freed last, and only if a waiting result then fits. Never freeing it was rejected unbuilt: a result would wait for ever behind its own inputs.

**Cost.** Not measured. Two partitions that could fit a result only by both freeing such outputs now wait for space.

Between the freeing and the result's commit, the input is only on workers or in a checkpoint. The reuse plan now carries its start time, so a recomputation gets
[its original clock](loss-committed-intermediate-with-date.md).

**Test.** `test_reused_input_is_freed_early_only_if_its_waiting_result_then_fits` in `tests/simulation/test_reuse.py`.
