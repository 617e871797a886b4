# A WDL sample's export held a table of all patients

A model-run check of the WDL fixes found this. A task looked up its sample with `read_map(table)[sample]` in its output
section.

**Cause.** The failed first fix for [edited inputs](wdl-edited-input-is-published-unedited.md) made each input that the output
section names a new output of the call. An expression read that output, so it was published in the sample's group.

**Fix.** The path names the original, and the call fails if its command changed it. That entry has the cost.

**Test.** `test_input_that_an_output_names_is_the_original` in `tests/wdl/test_task_outputs.py`.
