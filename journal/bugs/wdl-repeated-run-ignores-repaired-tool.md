# A repeated WDL run ignored a repaired tool

A model-run check of WDL found this. Each repetition kept the bad file of the old program, and failed again.

**Cause.** It found the job by its content and retried it, with its commits and pins. Only a submission compares tools.

**Fix.** A failed job is never retried: a new one reuses it. The first version did so only after an invocation had seen the
failure, and still retried a job that failed after Ctrl-C. One exception remains: while a later job of the interrupted series runs
on a shared cluster, the repetition attaches to it, since cancelling it would discard running calls.

**Cost.** One more job in the sink for each repetition. Not measured.

**Test.** `test_failed_job_is_submitted_anew_so_that_its_tools_are_compared` in `tests/wdl/test_continuation.py`.
