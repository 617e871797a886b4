# An append with `--reuse` or a source failed in a stall of the stores

**Found by.** A model-run check of buckets and sources. It exited 3 after 12 to 39 s, although a store replied.

**Cause.** Only the appender's own requests were repeated, and not the check of the sources or the planning of the reuse.

**Fix.** Both steps are repeated as a whole by `repeat_while_stores_reply`. One deadline inside `StorePool` was considered, but these steps have their own pools and child processes.

**Cost.** An interrupted plan starts again.

**Test.** `test_append_outlasts_an_outage_while_it_plans_its_reuse` in `tests/cluster/test_store_stalls.py`.
