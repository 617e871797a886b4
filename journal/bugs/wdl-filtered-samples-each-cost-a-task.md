# Each filtered sample cost a task

A model-run check of WDL found this. A scatter without calls selected 2 of 3,000 rows. The job had 3,000 tasks, and took 66 to 70 s instead of 6 s on two slots.

**Cause.** Exports redact the names of a job's groups, and a group exists only through a task. So [each filtered sample gets an empty one](wdl-suffixed-group-exports-other-patients.md).

**Fix.** An [open job](../wdl-open-job.md) can declare a group without tasks, and exports redact its name.
Rejected on paper: omitting the names that no command holds, because a path or a log can also hold one. An exposed name is worse than a slow run.

**Test.** `test_filtered_samples_add_no_task_each` in `tests/wdl/test_groups.py`.
