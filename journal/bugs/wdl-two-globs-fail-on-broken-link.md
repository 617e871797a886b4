# A WDL call with two globs failed on a broken link

A model-run check of the WDL fixes found this with `glob("*")` and `glob("*/*")`. miniwdl skips such a link.

**Cause.** The wrapper deletes matches that are no files, but kept any whose name could be an ancestor of another output.

**Fix.** It keeps such a match only if it is a directory. No cost.

**Test.** `test_task_output[broken_link_beside_a_deeper_glob]` in `tests/wdl/test_task_outputs.py`.
