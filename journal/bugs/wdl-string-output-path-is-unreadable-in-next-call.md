# A path in a WDL String output named no file in the next call

A model-run check of [the translation of strings](wdl-string-output-keeps-sandbox-path.md) found this regression. One task built `"-n ~{regions}"`, and the
next got that string and the file. Its `sort` found no file, and the run succeeded with an empty output.

**Cause.** The path became the client's when it left the task, and nothing translated it back.

**Fix.** The expansion records the paths that it has translated. In a call's string inputs, each becomes that call's path if the call is given a file of the same
directory. Rejected on paper: translating every mention of such a directory, which would change labels that the user passes.

**Cost.** A string of the user's that has exactly such a path is translated too. The time was not measured.

**Test.** `test_path_in_a_string_output_is_readable_in_a_call_that_has_the_file` in `tests/wdl/test_paths.py`.
