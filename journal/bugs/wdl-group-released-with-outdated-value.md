# A WDL sample was released with the value of a replaced call

A model-run check of the [durable frontier](../durable-frontier.md) found this. `align` wrote the time into a BAM and into a `String`, and `report` took both, so it ran in the second job with the string in its command.
Both workers of `align` were replaced between the jobs. The second job reused `align`, recomputed the BAM, got other bytes, replaced the task, and released the group with the new BAM beside the old string.
A third job then corrected the final outputs, but a reader of groups already had the mixture.

**Cause.** A value in a command has no edge and no tag, and a call whose consumer is in the next job has no cut.

| Option | Problem |
| --- | --- |
| Publish or copy every file of a call that yields a value | Every BAM would go to the stores. |
| Release no group from a job that could replace such a call | The first fix. It cost most workflows one more job, and released their groups together at its end. The mixture still committed, under a group named `.../incomplete`. |
| Fail a reused task that is revoked | It misses a call that runs again because its tools have changed, and it fails one whose new output is equal. |
| Require the earlier digests (chosen) | A replacement costs one more job and one more attempt of the replaced call. |

A second check reproduced what the first fix had left: the mixed report was exported to `previous/*/calls/s1/report`, whose path does not name the group.

**Fix.** The reuse plan lists the digest of each source of a value, and of each of its ancestors. The frontier fails an attempt that has another one, which rolls back its descendants.
The series of jobs then treats those calls as not yet run. Ancestors count because a command can hold `measure`'s value and read `trim`'s file without descending from `measure`.
The extra job and the deferral of groups are deleted.

**Later.** A run is [one open job](../wdl-open-job.md), which keeps such a call's files and never replaces a commit. The required digests are deleted.

**Test.** `test_value_is_not_committed_beside_a_replacement_of_its_source` deletes the file from both workers before the append.
