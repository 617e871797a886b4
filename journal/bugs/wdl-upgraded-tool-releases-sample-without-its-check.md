# A tool upgrade between two WDL jobs released a sample without its check

A model-run check of the [ordering by references](wdl-ordering-input-is-ignored.md) found this. The check had committed in the first
job. The second ran it again with the new tool, where it failed, while the report committed and its sample was released.

**Cause.** A further job has no edge from a call whose success or value it took from the job before. That assumes that the call is reused.

**Fix.** If the submission's plan of reuse rejects a result of the previous job for its tools, the job is submitted with every group
deferred instead. The next expansion sees the new results. Rejected on paper: failing the run, because an upgrade is an ordinary event.

**A second upgrade** before that next job released the samples while their check ran again. The job was not deferred twice, so that a run ends even
where results are never reusable, as while one worker has programs with which no call has run. That job only renames groups. It now reuses the previous
job's results and pins whatever programs the workers have (`PreparedJob.keeps_programs`). On a real cluster whose tool changed after every job, the run took
three jobs, and the last reused all five results. Before, it took five, and two of them released samples while reusing nothing.
Rejected on paper: deferring until nothing runs again, which never ends on such a cluster; a larger fixed number of deferrals, which only moves the limit;
and deferring only if the workers' fingerprints have changed, which misses a rolling upgrade that has stopped halfway.

**Cost.** One more job after an upgrade. Not measured.

**Later.** A run is [one open job](../wdl-open-job.md), which pins its tools and executes no committed call again. The fix and its two tests are deleted.
