# A reused result committed between the check and the change of pins

A model-run check of the fixes found this, by pausing the client for that instant. The job failed for good.

**Cause.** The client checks that no uncommitted task needs a result without bytes, and then retries. The stores did not verify what it had seen. That gap had been judged too small to close.

**Fix.** The command names the job's count of reused commits, and has no effect with another. The client then checks again.

**Cost.** While a job commits reused results, this retry may need several checks.

**Tests.** `test_pins_stay_if_a_reused_result_has_committed_since_the_client_checked_them` in `tests/unit/store/test_late_commands.py`.
