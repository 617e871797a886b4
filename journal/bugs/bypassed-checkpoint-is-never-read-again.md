# A bypassed checkpoint was never read again

**Found by** a model-run test of the core. [Another fix](checkpoints-only-copy-deleted-after-failed-reads.md) had caused it, and it was never released.

**How it showed.** Workers could not reach one store for 20 s. The job then waited for ever to recompute outputs whose tasks fitted no remaining worker, although that store held them.

**Cause.** Only the end of a recomputation ended a bypass.

**Fix.** A bypass expires after 4 times the wait that led to it, which is at least the estimated recomputation. Its expiry cancels that recomputation, so a fixed timeout could starve one that is slow; each
further bypass lasts twice as long. No other fix was tried.

**Cost.** While the store stays unreachable, a recomputation that exceeds the timeout starts again. Not measured.

**Test.** `test_bypassed_checkpoint_is_read_again_if_no_worker_can_recompute_it` in `tests/simulation/test_unreproducible.py`.
