# A tool upgrade between two WDL jobs released a sample without its check

A model-run check of the [ordering by references](wdl-ordering-input-is-ignored.md) found this. The check had committed in the first
job. The second ran it again with the new tool, where it failed, while the report committed and its sample was released.

**Cause.** A further job has no edge from a call whose success or value it took from the job before. That assumes that the call is reused.

**Fix.** If the submission's plan of reuse rejects a result of the previous job for its tools, the job is submitted with every group
deferred instead. The next expansion sees the new results. Rejected on paper: failing the run, because an upgrade is an ordinary event.

**Limit.** If that next job has the same lines and the tools have changed once more, it is not deferred again, so that a run ends even
where results are never reusable. That is so while one worker has programs with which no call has run, and the plan of reuse gives the same reason for both cases.
Rejected on paper: deferring until nothing runs again, which never ends on such a cluster; and a larger fixed number of deferrals, which repeats all of its calls that often
and only moves the limit. `test_second_upgrade_releases_no_sample` is the expected failure.

**Cost.** One more job after an upgrade. Not measured.

**Test.** `test_job_that_runs_committed_calls_with_other_tools_releases_no_sample` in `tests/wdl/test_groups.py`, which simulates the plan's reason.
