# A failed WDL call ran again in a further job

A model-run check of WDL found this. It happened when a value made the failed call's file an output of the workflow.

**Cause.** A failure was recognized by its whole line, including `publish`.

**Fix.** The comparison ignores `publish`, and `group`, which now changes between jobs too.

**Cost.** Not measured.

**Test.** `test_failed_call_does_not_run_again_when_it_is_published_later` in `tests/wdl/test_groups.py`.
