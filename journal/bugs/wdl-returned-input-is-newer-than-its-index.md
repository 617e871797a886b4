# A BAM that a WDL task returned was newer than its index

A model-run check of the WDL fixes found this. After a gate such as `File checked = bam`, a strict tool refused the
pair.

**Cause.** The failed first fix for [edited inputs](wdl-edited-input-is-published-unedited.md) made each input that the output
section names a new output of the call. It was staged with that call's time, and the index with its own.

**Fix.** The path names the original, and the call fails if its command changed it. That entry has the cost.

**Test.** `test_input_that_an_output_names_is_the_original` in `tests/wdl/test_task_outputs.py`.
