# `env String status` reached the command as 0

A model-run check of WDL found this. The command printed `0` instead of the declared value.

**Cause.** The wrapper assigned its own variable `status`, which the declaration had exported.

**Fix.** The variables that the wrapper sets before the command start with `_`, which no WDL name can, or live in a subshell.

**Cost.** Not measured.

**Test.** The case `env_status` in `tests/wdl/test_task_outputs.py`.
