# A WDL task's String output named a client's file by its sandbox path

A model-run check of WDL suspected this. `String path = reads` gave `/forerun/work/files/0/reads.fq`, which is no file on the client
and can be another file in the next call. miniwdl returns its container's path too.

**Cause.** Only `File` values and [written manifests](wdl-manifest-keeps-sandbox-paths.md) were translated.

**Fix.** A task's strings are translated when they leave it. Text that the command may have printed is changed only if it is exactly an input's
path. Rejected on paper: translating at the export, where a string no longer knows its call.

**Cost.** A next call can no longer open that string because its own numbering happens to match.

**Test.** `test_string_output_names_the_file_of_the_client` in `tests/wdl/test_task_outputs.py`.
