# A WDL sample whose output failed was released first

A model-run check of the WDL fixes found this. `glob("*.vcf")[0]` had no match. The first job released the sample, and a second
one failed it.

**Cause.** An output section is evaluated after the commit. The [first fix for early
releases](wdl-sample-without-its-last-calls-is-released.md) asked only whether the files of an unknown value were listed, not
whether it could fail.

**Fix.** An unknown value in a group defers the group unless it is shown to have a value. For the usual forms,
`preconditions.py` derives conditions that the wrapper checks: a file or a glob's match exists, and a number or a Boolean
parses. Deferring every group with a `read_` function was rejected, because most workflows would take another job and lose their
early releases. The first version deferred too much, as the job counts of existing tests showed: an index into a gathered array
of known length, and `read_lines` as numbers. It also missed
[encodings and file types](wdl-sample-with-wrong-encoding-or-type-is-released.md).

**Cost.** A sample with any other expression over a result is released by a further job that only reuses results. Not measured.

**Test.** `test_sample_whose_output_fails_is_never_released` in `tests/wdl/test_groups.py`.
