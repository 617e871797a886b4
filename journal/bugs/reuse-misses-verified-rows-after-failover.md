# After a failover, reuse found 1 of 6 verified results

A model-run check of reuse and retries found this. The job had been cancelled after a scheduler's loss.

**Cause.** A reader stops after `verified_count` revocable rows. A new owner wrote its first entry before it had heard that the rows' remote inputs were committed, and so did not count them. The simulator had allowed a count that was too low.

**Fix.** The count is that of the rows that apply in the log, whatever their state in memory. The simulator requires equality.

**Cost.** One set entry for each revocable row.

**Tests.** `test_summary_of_a_new_owner_counts_the_rows_whose_remote_inputs_it_has_yet_to_learn` in `tests/simulation/test_outcomes.py`.
