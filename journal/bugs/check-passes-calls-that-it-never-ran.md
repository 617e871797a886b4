# `check` passed calls that it never ran

A model-run check of `check` put a negative control first. It failed the QC gate, `check` printed "1 reproducible" and exited 0, and the real run failed for every patient.

**Cause.** The report listed the steps that the one sample's expansion had. For a job file it listed the others as `not checked`, but that counted as a pass too.

**Rule.** The steps are those that the workflow may run with all of its inputs, so a call that an input disables is not among them, also in `qc.passed && is_somatic`, which the first version missed. Only a report in which each is reproducible passes.
If the sample skips a step, a second sample runs.

Trying samples until every step has run was rejected: a branch that no sample takes would run the whole night.

**Cost.** `check` exits 1 for a job with a step that the selected samples do not reach, or with a `network` task above a join, until `--group` names enough samples.

**Tests.** `test_check_lists_the_calls_behind_a_condition_that_its_sample_fails` in `tests/wdl/test_check.py`, and the second of `tests/cluster/test_check_coverage.py`.
