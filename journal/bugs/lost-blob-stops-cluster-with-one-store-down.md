# One lost file stopped a majority

A model-run check of the stores found this. The fix of `restart-forgets-damage-and-store-is-ready-without-results.md` had caused it; no
release has it.

**Cause.** That fix wrote no fingerprint for a job with lost blobs, so that a restart would not forget them. Each catch-up then confirmed
the loss again, which needs every store. With one store down, the other two never served.

**Fix.** Such a job gets a marked fingerprint. A catch-up looks for its blobs again and reports them, but waits for nobody. New damage clears
the mark. Remembering the loss in memory was not enough, because a restarted store would have waited. No cost.

**Test.** `test_confirmed_loss_does_not_keep_a_majority_waiting_for_an_absent_store` in `tests/cluster/test_store_restore.py`.
