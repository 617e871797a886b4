# An input that a WDL task returned was another file

A model-run check of the WDL fixes found this. A returned FASTA lost the files beside it and was no key of a map, and a
chain of 16 calls exceeded the limit on paths.

**Cause.** The failed first fix for [edited inputs](wdl-edited-input-is-published-unedited.md) made each input that the output
section names a new output of the call. Its path got one more prefix for each call.

**Fix.** The path names the original, and the call fails if its command changed it. That entry has the cost.

**Test.** `test_input_that_an_output_names_is_the_original` in `tests/wdl/test_task_outputs.py`.
