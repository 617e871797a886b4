# With speculation off, a task started on an unaudited input

A model-run check of the schedulers found this. The task was queued behind a licence while its input was revoked and executed again.

**Cause.** The inputs were checked when the task was queued, not when it was launched.

**Fix.** The launch checks them too. The input's verification offers the task again.

**Cost.** One comparison for each launch.

**Tests.** `test_queued_task_waits_for_the_audit_of_a_replaced_input_if_speculation_is_off` in `tests/simulation/test_outcomes.py`.
