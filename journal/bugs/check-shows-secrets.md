# `check` quoted the values of `environment`

A model-run check of secrets found this. Errors and differing lines had the token, as text and with `--json`.

**Cause.** Only the worker's server redacted errors, and `check` calls the executor directly.

**Fix.** The one function that creates a verdict redacts its message and its differences, with the variables of the header, the task and its ancestors. `debug` is unchanged: its shell has the variables by design, and its errors come from the set-up, before any script.

**Cost.** One pass over each message. It was not timed.

**Tests.** `test_check_names_the_variable_instead_of_its_value` in `tests/cluster/test_diagnosis_secrets.py`.
