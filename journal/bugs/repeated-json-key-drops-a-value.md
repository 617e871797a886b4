# Of a repeated JSON key, only the last value counted

A model-run reading of the clients found this. A WDL `Map` that listed one sample twice lost the first entry, and so did a task's
`files` with one name twice.

**Cause.** msgspec, like most decoders, overwrites a repeated key.

**Fix.** Job files and the JSON options of `forerun wdl` use the check that `verify` had. Keys that start with `#` may repeat in WDL's
inputs, where they are comments. The standard library's hook runs only if decoding and encoding again changes the number of colons.

**Cost.** Parsing a synthetic task's line takes 5.7 to 6.3 µs of CPU instead of 3.7 to 4.3 µs, in three alternating runs.

**Tests.** `test_repeated_key_is_refused` in `tests/unit/job/test_job_file.py`, and
`test_repeated_input_key_is_refused_unless_it_is_a_comment` in `tests/wdl/test_command.py`.
