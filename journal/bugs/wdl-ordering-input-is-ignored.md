# A WDL report was released although the check that supplied its input had failed

A model-run check of the WDL fixes found this. WDL 1.0 has no `after`, so workflows pass `check.passed` to an input that the task
never uses. The check failed, and the report committed.

**Cause.** An unknown input that nothing used neither delayed the call nor made an edge.

**Fix.** An input that the callee never refers to orders the call, also for a subworkflow. The call waits while it is unknown, and comes
after the tasks whose files it holds or names, also through `defined`, `length` or `basename`.

**The first version had two faults,** which a second model-run check found. Any mention counted as a use, even in an unused declaration or
an input that a subworkflow only forwards, and `defined` was missed behind a variable. A use is now what reaches a command, an output or an applied
runtime key. And each call walked the whole operand of an unused `length(samples)`: 64 s instead of 2 s for 5,000 samples, with an edge to every
item's task. Operands are now cached, and the tasks of an array are awaited by a further job.

**Rejected on paper.** Waiting for every unknown input would cost a job for each step of the many workflows that compute the ignored
`disks` from an earlier output's size.

**Cost.** Ordering by a value instead of a file takes a further job. Not measured.

**Test.** `test_unused_input_orders_calls` in `tests/wdl/test_groups.py`.

**Still open,** from a third model-run check. `defined(check.f[i])` orders nothing, nor does a variable with `defined(check.f)` that is read outside its
`scatter` or `if`: the analysis skips indexing and does not enter sections. `test_unused_input_orders_calls_through_sections_and_indices` is the expected failure.
