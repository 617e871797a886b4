# `SQUEUE_PARTITION` hid the autoscaler's allocations

It ran 6 allocations under a limit of 2, and no job ran. A model-run check of autoscaling found it.

**Cause.** `squeue` reads filters from the environment, and an allocation that is not listed counts as ended.

**Fix.** [Slurm's commands get none of its variables](autoscaler-inherits-slurm-memory.md).

**Test.** `test_allocations_do_not_depend_on_the_callers_environment_or_on_a_banner` in `tests/cluster/test_autoscale.py`.
