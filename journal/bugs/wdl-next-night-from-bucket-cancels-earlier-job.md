# With a sample sheet in S3, the next night cancelled the last night's job

A model-run check of the clients found this. The second night continued the first one's run, so the remaining samples of its interrupted job were never processed.

**Cause.** Only local files decided whether an invocation is a new run. A replaced object counted as an edit of the workflow.

**Fix.** The run's state records the ETag of each object that is an input or that an expression has read. Those and the staged objects are compared like files.

**Cost.** A repetition lists them at its start, which also serves its expansion.

**Test.** `test_other_object_starts_a_new_run` in `tests/wdl/test_continuation.py`.
