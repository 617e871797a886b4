# `cancel` returned a running job

A model-run check of the stores and the operator's tools found this. It happened when a `retry` overlapped.

**Cause.** The request named the previous run.

**Fix.** The client repeats it for the new run. `delete` already refused in this case. The cost was not measured.

**Test.** In `tests/cluster/test_store_commits.py`.
