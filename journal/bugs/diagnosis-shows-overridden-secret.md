# A diagnosis quoted the header's value of an overridden variable

A model-run check of secrets found this. The failing task had its own value under the name, and its input held the header's.

**Cause.** The values came from the merged environment, in which the task's had replaced the header's.

**Fix.** Both environments count.

**Cost.** None.

**Tests.** `test_value_of_the_header_is_redacted_if_the_task_overrides_it` in `tests/unit/worker/test_redaction.py`.
