# The next night took over a WDL run whose sheet was a default

A model-run check of the operator's tools found this. With `File sheet = "sheet.tsv"`, Tuesday's patients replaced Monday's in `calls/`, and Monday's running job was cancelled.

**Cause.** A run's identity covered only the files given with `-i`.

**Fix.** Before each submission, the run's state records the digest of every file that an expression has read, and of every staged file or directory, compared as
those of `-i` are. Other content starts a new run. The state has version 4; an older one has no such digests until its next invocation.

The first attempt covered only the staged files that a string literal names, to spare the reads. It missed `root + "/sheet"` and a sheet in a staged directory.
Rejected on paper: evaluating the defaults in advance, which misses computed paths too.

**Cost.** Staged files of up to 64 MiB are hashed once more in each invocation. Not measured. One repaired FASTQ file starts a new run, which reuses the
other results but exports them again.

**Test.** `test_other_sheet_that_the_workflow_names_starts_a_new_run` and `test_other_staged_file_with_a_computed_path_starts_a_new_run` in `tests/wdl/test_continuation.py`.

**A staged directory with a growing log** started a new run at each invocation, and an interrupted job on a cluster ran on to its end. By size and time, the log cannot be told from a new sheet,
and cancelling the previous night's job is worse than a redundant job. The state (version 5) now has each staged file's size and SHA-256, from the submission, and a file whose first bytes still have that digest continues the run.
A rotated log, a new file, and a file in place or above 64 MiB still start a new one. The tests are `test_growing_log_in_a_staged_directory_leaves_one_job_running` and `test_longer_sheet_in_a_staged_directory_starts_a_new_run`.
An attempt to omit the runs' own files, for a directory that contains `--dir`, was dropped: such a directory changes during the submission, which is refused, or whose job fails at once with `--in-place`.
