# A WDL call got a file's old size and its new content

A model-run check of [the fix for replaced inputs](wdl-sheet-replaced-during-run-loses-results.md) found this. A scatter split a file into chunks by `size`. A larger
file replaced it before the job that first staged it, and the run succeeded with one chunk of three.

**Cause.** Sizes kept their first value, and only read and staged contents were compared. That gap was known and wrongly judged harmless.

**Fix.** Staging a path also compares its size with the first one, or records it for later expressions.

**Cost.** Up to four more `stat` calls for each staged file and job, and a walk of each staged directory. Not measured.

**Test.** The case `measured_then_staged` in `tests/wdl/test_input_versions.py`.

**A wrong guess.** A file that is only measured is not part of a run's identity, so a repetition was suspected of keeping the old size. It does not: each invocation measures anew,
and a job is found again only by its content. `test_repetition_sees_the_new_size_of_a_file_that_is_only_measured` in `tests/wdl/test_continuation.py` passes without any change.
