# A `File?` beside an input became null

A model-run check of WDL found this. The command created `a.bam.csi` beside its input and printed the path. The run succeeded
without it.

**Cause.** For printed names only the working directory is kept, and a path that was not in the listing counted as absent.

**Fix.** A path outside what the task kept is never absent. The first version raised an error, where miniwdl returns the file.
Keeping all input directories would hash every reference genome and exceed 10,000 files in a gather. Keeping the files that are
newer than the command's start depends on clocks, so audits could differ. Instead the expansion adds the path to the call's
outputs, and a further job executes the call again.

**Cost.** Such a call is executed in two jobs. Not measured.

**Test.** The cases `*printed*` in `tests/wdl/test_task_outputs.py`.
