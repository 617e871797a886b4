# `check` really sent "the cohort failed QC"

A model-run check of `check` found this. With one sample, the cohort's gate failed and its joint call was skipped. A `network` task with optional inputs then ran, twice.

**Cause.** Such a task needs confirmed inputs, and every skipped input counted as confirmed.

**Rule.** A skip is a result like any other. It is confirmed only if its task's inputs are complete, and confirmed themselves.

**Cost.** None.

**Test.** `test_network_task_does_not_run_behind_an_unconfirmed_skip` in `tests/cluster/test_check_coverage.py`.
