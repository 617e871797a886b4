# The last worker's drain handed over nothing after a failover

**Found by** a model-run check of placement and workers.

**How it showed.** A machine with the scheduler and one of two workers crashed. After the scheduler's restart the other worker drained with status 0, and all 12 committed outputs were recomputed.

**Cause.** A scheduler claimed no partition with fewer than two workers, since one cannot complete an attempt. So nobody copied the outputs, and the worker gave up as if the scheduler were absent.

**Fix.** A scheduler also claims with one worker if that worker drains and no peer reaches more. A worker that has restarted has no partitions defined, and used to exit at once;
it now [waits for those whose outputs it holds](drain-discards-outputs-kept-for-retry.md). No other fix was tried.

**Cost.** Not measured.

**Test.** `test_drain_hands_over_the_outputs_of_a_partition_without_an_owner[failover]` in `tests/faults/test_turnover.py`.
