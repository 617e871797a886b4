# Late retention stopped at a partition's edge

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of the fix that introduced [retained outputs](checkpoints-store-restart-fails-job.md). It was never released.

**How it showed.** A step was found unreproducible after its outputs had been consumed in another partition and released. The workers were replaced, and the consumers' consumers failed.

**Cause.** The consumers of a released output stand in for it, but the search followed only the partition's own edges. That was known when it was written, and the manual did not say so.

**Fix.** `UnreproducibleSteps` also lists the exported tasks that were released, and each receiver continues the search. No other fix was tried.

**Cost.** Not measured. The list is repeated every 2 s. Another partition's copy follows by up to that long, and delays no commit.

**Test.** `test_output_that_another_partition_derived_from_a_released_one_stays_available` in `tests/simulation/test_unreproducible.py`.
