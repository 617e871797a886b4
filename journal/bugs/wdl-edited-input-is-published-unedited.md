# An input that a command edited was published unedited

A model-run check of WDL found this. After `sed -i` on an input that was also an output, the output was the original, with the
patient's name still in it.

**Cause.** The output section resolved an input's path to the original file, and nothing checked that the command had left it alone.

**Failed first fix.** The path named the sandbox's copy, which was collected and audited as a new output. That changed every
workflow that edits nothing: it [published a cohort's table](wdl-output-expression-publishes-cohort-table.md), and a returned input
[was another file](wdl-returned-input-is-another-file.md) and [newer than its index](wdl-returned-input-is-newer-than-its-index.md).
An existing test had shown the extra published tasks, and its expectation was changed instead of being believed.

**Fix.** The path names the original again. The wrapper runs `cksum` on each input that the output section names, before and after
the command, and fails the call if they differ. miniwdl mounts inputs read-only, so the edit fails there too. A printed path that
was not checked makes a further job execute the call with the check. Rejected on paper: comparing mtimes refuses `touch` and misses
`cp -p`; ctimes refuse a hard link; collecting only a changed file makes the value unknown until the commit.

**Cost.** Each execution reads such an input twice more, also for `size`. Not measured. At first,
[its image needed `cksum`](wdl-image-without-cksum-fails.md).

**Test.** `test_changed_input_that_an_output_names_fails_the_call` in `tests/wdl/test_task_outputs.py`.
