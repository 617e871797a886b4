# Reuse waited for ever for a mount that no remaining task had

A model-run check of reuse and retries found this. After `retry --accept-changed-mounts`, a task without mounts was neither reused, executed nor failed.

**Cause.** No candidate is matched until every tree of the plan is pinned. The retry had deleted the pins, and a mount that only a committed task had used was gone.

**Fix.** A void plan awaits no tree. A plan that is not void has either its pins or an uncommitted candidate that needs the tree. Waiting only for a candidate's own trees was rejected: a result could commit without its bytes before another tree voids the plan. So if a mount vanishes between the submission and the start, every candidate still waits until it is back, or until `retry --accept-changed-mounts`; `test_reused_task_does_not_wait_for_the_missing_mount_of_another` is expected to fail.

**Cost.** None.

**Tests.** `test_no_task_waits_for_a_mount_that_only_a_committed_one_had` in `tests/simulation/test_changed_pins.py`.
