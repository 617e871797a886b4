# After a change of pins, a command reused the old tool's result

A model-run check of reuse and retries found this. A job with `--reuse` failed after one commit. The tool was repaired, and after `retry --accept-changed-mounts` an uncommitted command committed the earlier job's result of version 1.

**Cause.** A partition kept its whole plan as soon as any reused result had committed, because such a result may lack its bytes and its consumers must then be reused too.

**Fix.** The retry is recorded in the job, and voids every plan from before it that names a tree. The client refuses the retry if an uncommitted task would read a result that has committed without its bytes. See [One version of everything](../one-version.md).

**Cost.** Uncommitted commands run although their own tools may be unchanged. For a job with reused results, this retry reads the job's graph and logs.

**Tests.** `test_reuse_plan_outlasts_only_a_retry_that_keeps_the_pins` and `test_pins_stay_while_a_commit_without_bytes_relies_on_the_plan` in `tests/simulation/test_changed_pins.py`. The latter replaces `test_new_pins_keep_the_plan_on_which_a_commit_without_bytes_relies`, which asserted the bug. Every simulated log entry is now checked for a row that rests on deleted pins.
