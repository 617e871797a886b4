# An output that nothing used failed the audit

A task declared `String started = read_string("started.txt")`, the workflow never used it, and the date in that file failed every audit.

**Cause.** Only an unused output of the type `File` or `File?` was discarded.

**Rule.** An output of any type is discarded if neither the workflow nor a kept output refers to it, and the call's script can check that it has a value. Those checks existed already, for releasing
a group with its commit. So an unused `read_int` of text still fails the call, as in miniwdl, but its file is neither kept nor compared.

| Option | Problem |
| --- | --- |
| Discard every unused output without a check | An output whose only purpose is to fail, such as `select_first` of a missing report, would release its sample. |
| Keep the file, but leave it out of the audit | Unverified bytes would reach the stores and decide whether a call fails. |

**Limit.** The file of an unused `read_json` or `read_map` at first only had to exist and be UTF-8, which [released samples with malformed metrics](wdl-unused-malformed-json-releases-sample.md).

**Tests.** `test_unused_output_of_any_type_is_not_audited` and the next one, in `tests/wdl/test_task_outputs.py`.
