# Repeated audit failures looked like progress

A model-run check saw this: while a step with a timestamp failed its audits, the time left stayed near a minute, and the progress
line said `rolled back 0`, because a task without descendants invalidates nothing.

**Cause.** The forecast presumes that each task's next attempt passes, and the line had no count of audits.

**Fix.** The line counts failed audits. A step that has failed every audit is announced at once by the progress line, `status` and the
dashboard, and the job then has no time left. A single task that keeps failing follows the rule for overdue tasks: it is presumed to need
its failed attempts, less the first, again, and the estimate is uncertain once that dominates.

Dropping the estimate for any task with two failed audits was rejected unbuilt: at a failure rate of 1%, a night of 2 million tasks has 200 of them.

**Tests.** `test_repeated_audit_failures_make_the_time_left_long_and_uncertain` in `tests/simulation/test_time_left.py`, and
`test_progress_names_a_step_that_never_agrees_and_counts_its_audits` in `tests/cluster/test_verified_tasks.py`.
