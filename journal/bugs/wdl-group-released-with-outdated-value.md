# A WDL sample was released with the value of a replaced call

A model-run check of the [durable frontier](../durable-frontier.md) found this. `align` wrote the time into a BAM and into a `String`, and `report` took both, so it ran in the second job with the string in its command.
Both workers of `align` were replaced between the jobs. The second job reused `align`, recomputed the BAM, got other bytes, replaced the task, and released the group with the new BAM beside the old string.
A third job then corrected the final outputs, but a reader of groups already had the mixture.

**Cause.** A value in a command has no edge and no tag, and a call whose consumer is in the next job has no cut.

| Option | Problem |
| --- | --- |
| Publish or copy every file of a call that yields a value | Every BAM would go to the stores. |
| Fail the consumers of a reused task that is replaced | It needs a new kind of reuse in the scheduler, and a recovery in the series of jobs. |
| Release no group from a job that could replace such a call (chosen) | One more job, which only reuses results, and groups are released together at its end. |

The condition is that some task is both an ancestor of a new line and an ancestor or the source of a value, and has an unpublished file that is not inline. Which commands hold the value is not tracked, so all groups wait.
The mixture can still commit in the intermediate job, under a group named `.../incomplete`, and is kept in `previous/`. One open job, in which the value's source is committed with its cut, would remove that and the extra job.

**Test.** `test_job_that_could_replace_the_source_of_a_value_releases_no_group`. Two tests that count jobs expect one more, and the example's test reads the groups of the last job instead of the second. With real processes and lost workers, the second job no longer released the group.
