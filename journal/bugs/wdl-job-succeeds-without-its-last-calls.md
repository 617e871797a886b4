# The job of a failed WDL run was `succeeded`

A model-run check of WDL found this. A `read_json` failed, so the last call was never appended. `forerun wdl` exited 1, but `wait`, `results --follow` and `verify` exited 0.

**Cause.** The client closed the job both to finish and to give up, and marked the second case only in open groups. A workflow without a scatter has none. The same held for a job that the
next run closed, for a refused append, and for an input that had changed. If the failing expression came after the last call, the job was closed before it was evaluated.

**Rule.** A job stays open while any expression can fail. `create_placeholders`, which both ways of giving up use, always adds a failing task without a group. It follows a failed call where
there is one, so it counts as blocked, and `retry` cannot make the job succeed either. The run's error does not count it as a failed call, as the first version did.

**Open.** An operator's `forerun close` adds no placeholder, so that job succeeds although the run fails. The job format cannot reserve closing for one client. `tests/wdl/test_known_issues.py`
has an expected failure for this, and for the limits of the other WDL fixes.

**Cost.** A workflow that ends in an expression such as `read_json` needs its client until that is evaluated, and one more poll. A failed run has one more task.

**Tests.** `test_job_fails_with_an_expression_outside_every_sample` and the next two in `tests/wdl/test_closing.py`.
