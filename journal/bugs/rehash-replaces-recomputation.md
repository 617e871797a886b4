# A scheduler crashed when it hashed the source of a restored row

A model-run check of reuse and retries found this. After `cancel` and `retry`, `close_auxiliary` raised `KeyError`, and the scheduler dropped all its partitions.

**Cause.** A task has one auxiliary attempt. Sources were hashed for every task with a candidate, also one whose row was restored, and the row's recomputation then replaced the hash.

**Fix.** Only a waiting task is hashed, and it cannot start before the hash ends. Voiding a plan withdraws its hashes. `open_auxiliary` asserts that the task has none.

**Cost.** None; a failover hashes less.

**Tests.** `test_source_of_a_restored_row_is_not_hashed_again` in `tests/simulation/test_outcomes.py`.
