# Reuse after dropped pins mixed two versions

A model-run check of the workers repaired a job with `retry --accept-changed-mounts`, reused its results in a second job, and upgraded a program while that ran.
The second job committed results of both versions.

**Cause.** The new job took over only those tools of a reused result that its source had pinned, because a file that only one of the two executions saw needs no pin.
The retry had deleted the source's pins, and no later task had used the program again.

**Fix.** For a source that was ever retried, each tool that a reused result saw is pinned. The job's record does not say whether a retry dropped the pins.

**Cost.** After a retry, results that differ in a file that only one execution saw are not both reused. This was not measured.

**Test.** `test_job_keeps_to_the_large_files_of_the_results_that_it_reuses[True]`.
