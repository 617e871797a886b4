# A task counted as both failed and blocked

A model-run check of the schedulers found this. A job ended without an independent task that was still running. Without such a task, it never ended.

**Cause.** A task had failed and waited for evidence from its step. Its input was revoked and failed, which blocked it. The step's review then failed it too, so the count of unsettled tasks was one too low. With `max_failed_inputs`, it got two failures instead.

**Fix.** `CommitPipeline.fail_task` is the only way to a failure. It makes the transition, which checks the state that it leaves, and ignores a task that is blocked or has a failure. Replaying a log uses the same check, so an old log with two failures of one task counts one.

**Cost.** One set entry for each failed task.

**Tests.** `test_undecided_task_whose_input_fails_has_one_outcome` in `tests/simulation/test_outcomes.py`. The simulator now checks the counts at every log entry, not only at the end.
