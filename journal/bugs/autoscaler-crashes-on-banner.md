# A banner from `sbatch` ended the autoscaler

It exited with a traceback after its first submission. A model-run check of autoscaling found it.

**Cause.** All of stdout went to `int`, and each line of `squeue` was split into four fields.

**Fix.** The job id is the one line of that form, and an allocation is a line with the autoscaler's job name. Output that lacks the first, or has a malformed second, is a `SlurmError`, which is reported and backed off from.

**Test.** `test_allocations_do_not_depend_on_the_callers_environment_or_on_a_banner` in `tests/cluster/test_autoscale.py`.
