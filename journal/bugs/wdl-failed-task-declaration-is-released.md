# A WDL sample was released although a declaration of its task failed

A model-run check of the clients found this. A task asserted on its input with a private declaration that its command did not use.
The first job released the sample, and the second failed it.

**Cause.** An unknown declaration that nothing uses does not delay a call. Only outputs and the workflow's declarations were checked for
whether they can still fail.

**Fix.** A task's declarations and a call's inputs get the same check, and defer the release of every group that depends on them.
That alone would add a job to each workflow that computes `disks`, so arithmetic on sizes and integers now counts as safe. A Float
that a command prints does not, because `ceil` fails for NaN.

A search for variants found three more gaps in that check: a map literal whose unknown keys may be equal, a scatter's own expression, and a read
inside an expression whose value is already known, such as `length([read_int(f)])`.

**Cost.** One job that only reuses results. Not measured.

**Tests.** `test_sample_whose_unused_task_declaration_fails_is_never_released`,
`test_sample_with_a_failing_part_of_an_expression_is_never_released` and `test_disk_size_costs_no_appended_task` in `tests/wdl/test_groups.py`.
