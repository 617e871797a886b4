# A WDL sample with Latin-1 text, or a directory as a `File`, was released first

The [fix for failed outputs](wdl-sample-with-failed-output-is-released.md) left this open. The first job released the sample, and
the evaluation of its output section then failed it.

**Cause.** The wrapper's preconditions said only that a path exists. A job file's `outputs` accept a file or a directory.

**Fix.** Every path of a used output has a precondition with its type, also an optional one. Text that is read must be UTF-8, and the
client decodes it as that in any locale. A search for the same mistake found three more early releases, which are fixed too: a NUL in
a number, which bash's `$(<file)` drops; a path below another call's `Directory`, which had no precondition; and a `Directory` that
the workflow turned into a `File` through a string.

**Rejected on paper.** `iconv` is missing from many images, and bash's own decoding needs a locale that they may lack. One regular
expression for a whole valid file would hold it in the task's memory. The wrapper therefore searches overlapping chunks for an invalid sequence.

**Cost.** The check took 0.3 to 0.4 s for 10 MB of text. A call with a `File` output now keeps its wrapper's bash alive; not measured.

**Tests.** `test_sample_whose_output_has_the_wrong_encoding_or_type_is_never_released` in `tests/wdl/test_groups.py`, and
`tests/wdl/test_script_checks.py`, which compares the check with Python's decoder.
