# An inline Perl script read nothing from another WDL call's file

A model-run check of the clients found this. With `open(VCF, "~{vcf}")`, a run succeeded with 0 variants instead of 2. Both executions agreed.

**Cause.** A call's directories were named `@work`, `@streams` and `@sandbox`, to mark where the task id ends in a path. Perl
interpolates `@work` as an empty array.

**Fix.** They are `_work`, `_streams` and `_sandbox`. No WDL name starts with an underscore, and a sample's name is only ever a task id's
first segment. Rejected on paper: links with the new names beside the old directories, because `realpath` would still show those.

**Cost.** The paths in `calls/` change, and calls of earlier releases are not reused.

**Test.** `test_paths_survive_a_double_quoted_string_of_perl` in `tests/wdl/test_task_outputs.py`.
