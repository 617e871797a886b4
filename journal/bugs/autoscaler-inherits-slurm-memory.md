# Workers got the memory of the autoscaler's own allocation

An autoscaler in a Slurm job of 500 MB gave 400 MB to workers that had 4,000, so tasks waited for ever. A model-run check of autoscaling found it.

**Cause.** `sbatch` exports the caller's environment, and Slurm overwrites only the variables that apply to the new allocation.

**Fix.** One function builds the environment of every Slurm command. It removes Slurm's variables and the caller's GPUs, except the three that say how to reach the controller.

**Cost.** Options that were given as `SBATCH_*` variables must follow `--`.

**Test.** `test_allocations_do_not_depend_on_the_callers_environment_or_on_a_banner` in `tests/cluster/test_autoscale.py`.
