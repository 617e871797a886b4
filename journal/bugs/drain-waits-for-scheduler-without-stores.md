# A drain waited for a scheduler that reached no store

**Found by** a model-run test of [the handover of ended jobs](drain-discards-outputs-kept-for-retry.md). It was never released.

**How it showed.** One of two schedulers was cut off from the stores. Workers that held outputs of cancelled jobs never finished their drains.

**Cause.** That scheduler reported progress every second while it retried in vain, so the workers never asked the other one.

**Fix.** A scheduler reports progress only while its heartbeats reach the stores. No other fix was tried.

**Cost.** If no scheduler reaches the stores, such a drain ends after its usual timeout for silent schedulers, without the copy.

**Test.** `test_drain_turns_from_a_scheduler_that_reaches_no_store_to_another` in `tests/faults/test_turnover.py`.
