# An inline Perl script read nothing from another WDL call's file

A model-run check of the clients found this. With `open(VCF, "~{vcf}")`, a run succeeded with 0 variants instead of 2. Both executions agreed.

**Cause.** A call's directories were named `@work`, `@streams` and `@sandbox`, to mark where the task id ends in a path. Perl
interpolates `@work` as an empty array.

**Fix.** They are `_work`, `_streams` and `_sandbox`. No WDL name starts with an underscore, and a sample's name is only ever a task id's
first segment. Rejected on paper: links with the new names beside the old directories, because `realpath` would still show those.

**Cost.** The paths in `calls/` change, and calls of earlier releases are not reused.

**Test.** `test_paths_survive_a_double_quoted_string_of_perl` in `tests/wdl/test_task_outputs.py`.

**Other characters.** A model-run search of the WDL translator and the builder found one more in the paths that commands are given: `+`, from the
suffix of a second scatter's group and from names such as `CD4+T`. Such a path does not match itself in `grep -E`. It is `_` in task ids now, and groups keep
their names. `+publish` is only in exported paths, and `@snapshot`, `@copy` and `@links` only in the generated script. The builder adds only letters, digits, `.` and `-`.
The test is `test_path_of_a_call_output_matches_itself_as_a_regular_expression` in `tests/wdl/test_paths.py`.
