# An edited WDL run waited for its interrupted job

A model-run check of WDL found this. After Ctrl-C and a fix of a hanging command, the local cluster resumed the old command in all
slots.

**Cause.** Nothing cancelled the superseded job.

**Fix.** A new job's submission, and the end of the series, cancel the run's other jobs. On a shared cluster, the job of an
earlier run with other inputs keeps running.

**Cost.** Unchanged calls that the old job was still executing start again. Not measured.

**Test.** `test_edit_cancels_the_interrupted_job` in `tests/wdl/test_continuation.py`.
