# `--ntasks=4` became one core

Tasks of 4 cpus waited for ever. A model-run check of autoscaling found it.

**Cause.** The autoscaler appended `--nodes=1 --ntasks=1`, and `sbatch` takes the last of each.

**Fix.** `--ntasks` is no longer set: a batch script runs once and gets all cores of its node's allocation, so refusing it, our first plan, was needless. More than one node is refused. The refusals now parse abbreviations as `sbatch` does, so `--arr=1-3` no longer passes.

**Test.** `test_allocations_do_not_depend_on_the_callers_environment_or_on_a_banner` in `tests/cluster/test_autoscale.py`.
