# The next night took over a WDL run whose sheet was a default

A model-run check of the operator's tools found this. With `File sheet = "sheet.tsv"`, Tuesday's patients replaced Monday's in `calls/`, and Monday's running job was cancelled.

**Cause.** A run's identity covered only the files given with `-i`.

**Fix.** Before each submission, the run's state records the digest of every file that an expression has read, and of each staged file of up to 64 MiB that a string of the
workflow or its inputs names. Other content starts a new run. The state has version 3; an older one has no such digests until its next invocation.

Rejected on paper: evaluating the defaults in advance, which misses computed paths; and covering every staged file, which would hash all reads once more and start a new run for one repaired FASTQ file.

**Cost.** Those files are hashed at each repetition. Not measured.

**Test.** `test_other_sheet_that_the_workflow_names_starts_a_new_run` in `tests/wdl/test_continuation.py`.
