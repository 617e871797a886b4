# Three log entries that waited for space kept their scheduler from freeing it

A model-run check of the schedulers found this. The stores were full of one job's cuts, and its last commit, which would have freed them, was never sent. Four jobs stayed `running`.

**Cause.** A scheduler has at most three entries in flight for all its jobs, and a refused entry is repeated without a timeout. So is one that waits for a bucket.

**Fix.** An entry counts against that limit for 5 s. Releasing its turn only after a refusal for space was rejected, because it would leave the bucket and any later cause.

**Cost.** During an outage of the stores, three more partitions send an entry every 5 s. Each partition still has at most one.

**Tests.** `test_entries_that_the_stores_keep_refusing_delay_no_other_job_for_long` in `tests/simulation/test_outcomes.py`.
