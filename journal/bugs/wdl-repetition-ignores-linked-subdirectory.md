# A repeated WDL run returned results of a directory's old content

A model-run check of WDL corrected a file below a linked subdirectory of an input, and repeated the interrupted run. It continued the old job and exited 0.

**Cause.** Staging follows symbolic links. The comparison had a listing of its own, `Path.rglob`, which does not.

**Rule.** The comparison calls the compiler's `list_source`. It also covers what else staging sees: the targets of links, empty directories and the executable bit. All three were ignored too.

**Cost.** The run's state has version 6, with a digest of that layout. An earlier state is compared without it.

**Test.** `test_repetition_sees_each_change_that_staging_sees` in `tests/wdl/test_input_versions.py`.
