# A WDL report was released although the check that supplied its input had failed

A model-run check of the WDL fixes found this. WDL 1.0 has no `after`, so workflows pass `check.passed` to an input that the task
never uses. The check failed, and the report committed.

**Cause.** Order came from values: a call had an edge for each file, and waited for each unknown value that it needed. A value such as
`defined(check.f)` is known in advance and holds no file. The specification orders by references instead.

## Failed attempts

1. An input that the callee never mentioned ordered the call, also through `defined`, `length` or `basename`. A second model-run check
   found that a mention in an unused declaration or a forwarding subworkflow counted as a use, and that a variable hid `defined`. Each call
   also walked the whole operand of an unused `length(samples)`: 64 s instead of 2 s for 5,000 samples, with an edge to every item's task.
2. A use became what reaches a command, an output or an applied runtime key, and variables were followed. Numbers for ignored keys
   were exempt, because waiting for each `disks` would cost a job per step. A third check found that exemption, `defined(check.f[i])`
   and variables of sections. It also found the opposite fault: an unused index from `range(length(align.f))` let one failed sample
   block all reports.

Both asked how a value is used, and each answer left another form out. Neither looked at conditions.

## Fix

`wdl/dependencies.py` gives each name the calls that its expression references, whatever the value. A call inherits those of its
inputs, `after` clauses and sections. The analysis of uses is deleted. The specification's graph would let one sample block a whole
second scatter, so a gathered array keeps each item's dependencies apart. A function that is not known to move items depends on all of them,
so an omission blocks too much and never too little.

`wdl/ordering.py` enforces the result. A dependency that is already an ancestor in the job costs nothing, which covers the usual
`disks` from an input's size. For any other, the call waits for a further job. A sample that depends on an expression which can still
fail is released by a further job too.

Rejected on paper:

- An edge for each dependency. It stages all of that task's files, such as every sample's BAM for a cohort call, is quadratic between
  two scatters, and changes the lines of existing runs, which would then not be reused.
- Marking miniwdl's values with their origin. Its coercions create new values, and a lost mark would silently drop an order.
- Waiting even for a call that is known to have failed. The waiting call's paths would stay unknown, so `select_all` of them would block
  the good samples. That call gets an edge, which never stages anything.

**Cost.** A further job where a call references one from which none of its files descends, as with `basename(other.f)` or a check in a
subworkflow. `if (length(align.bam) > 0)` now depends on every sample. Expanding 25,033 calls took 10.1 s instead of 8.6 s, in one run
each on a loaded machine.

**Tests.** `tests/wdl/test_ordering.py` compares generated workflows with miniwdl's `workflow_node_dependencies`, taken per sample.
The second attempt differs in 36 of its 60 seeds. The rule agreed in all of them, and in 1,400 more.
In `tests/wdl/test_groups.py`: `test_unused_input_orders_calls`, `test_unused_input_orders_calls_through_sections_and_indices`,
`test_number_for_an_ignored_runtime_key_orders_calls` and `test_sample_that_references_a_failed_expression_is_never_released`.

A scatter over `select_all` of read values [needed a fix of its own](wdl-failed-sample-blocks-selection.md).
