# A sample with malformed metrics was released

A model-run comparison with miniwdl found this. A task's output was `read_json` of a truncated file, and the workflow did not use it. miniwdl fails the call. `read_map` and `read_object` did the same.

**Cause.** An unused output [is not audited](wdl-unused-output-fails-audit.md), so that it may hold a date. The call's script checks instead that it has a value, but of these functions it checked only the encoding.

**Rule.** An output is either checked or audited. JSON of a given WDL type without structs is a regular language, so `wdl/content_syntax.py` derives an expression from the type, and bash matches it. That
checks the types too. A loop checks a table's widths, keys and numbers. Any other type is audited and parsed by miniwdl.

| Option | Problem |
| --- | --- |
| Audit all of them | Metrics often hold a date or a duration, which would fail every audit again. |
| Audit a copy whose digits are masked | `chr1` and `chr2` become one key, and `01` becomes valid. |
| Keep the file only if the quick check fails | Every such call would need `keep`, and its sample would wait for the client. |

**Limits.** miniwdl turns any array into a `String`. From its second level of nesting, only the tokens of such an array are checked. An unused struct with a date needs `--postprocess`.

**Cost.** On a busy machine, 0.2 to 0.4 s for 300 kB of JSON and 1.1 to 3.2 s for 3 MB. A `read_map` took 0.8 s for 10,000 rows and 8 s for 100,000.
The first version cut each field off its line, which is quadratic: a model-run test had no result after 75 s for five rows of 40,000 columns. `read` takes 2.7 s, and a `read_tsv` of strings needs no check.

**Tests.** `test_parsing_check_agrees_with_miniwdl` in `tests/wdl/test_script_checks.py`, and `test_unused_output_without_a_value_fails_its_call` in `tests/wdl/test_task_outputs.py`.
