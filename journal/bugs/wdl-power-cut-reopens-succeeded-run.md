# A power cut reopened a WDL run that had succeeded

A model-run check of WDL found this. The state file came back after a power cut, and the next run took over the directory and
deleted its outputs.

**Cause.** The file's deletion was not flushed, and nothing else marked the run as ended.

**Fix.** The deletion is flushed. A crash can still precede it, so a directory with `outputs.json`, which is now written last, is
never continued.

**Cost.** One fsync. Not measured.

**Test.** `test_succeeded_run_is_not_reopened_by_its_state_file` in `tests/wdl/test_continuation.py`.
