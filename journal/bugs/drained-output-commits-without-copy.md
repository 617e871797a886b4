# An output that left in a drain committed without a copy

**Found by** a model-run test of the core.

**How it showed.** Both workers of an unverified output drained, and returned under their names with empty disks. The output committed, and its consumer failed because it had a date.

**Cause.** The check read whether a holder was draining now, which a new connection resets. It also missed a worker that had expired, and a drain between two of its polls.

**Fix.** A partition remembers every worker that has drained during its epoch. Withholding every output without a holder, also after crashes, was not built: it rolls back all descendants where one recomputation normally does.

**Cost.** Not measured.

**Test.** `test_output_that_a_drain_left_unverified_is_not_committed_after_its_workers_return_empty` in `tests/simulation/test_turnover.py`.
