# An audit waited for disk space behind the tasks that hung on its output

A model-run check of workers and placement found this. A primary was corrupt, its consumers hung on it, and its auditor was killed.
The new audit got a slot, but waited for disk budget until the consumers would end.

**Cause.** Preemption looked only at executions without a worker.

**Fix.** A worker reports the executions that wait for the disk space of others. If one of them decides the input of speculative
executions, its wait counts as starvation on that worker. Both such waits, for the cache's budget and for a share of the disk,
go through `Slot.report_blocked`.

Counting every long preparation would have needed no new field. But an audit that fetches a large input for minutes would then
preempt healthy executions, and gain nothing.

**The first attempt was incomplete.** The scheduler restarted the waiting audit as a hung execution, which reset its wait. The nth
victim needs a wait of n times its head start, and each restart lengthened that head start. The third of three consumers was still
running after 150 simulated seconds. An execution that waits for space is no longer restarted, and the three are stopped after 11, 22 and 33 s.

**Cost.** Not measured.

**Tests.** `test_audit_with_a_slot_preempts_only_for_disk_space` in `tests/simulation/test_preemption.py`, and
`test_slot_is_told_of_a_wait_for_the_space_of_another_execution` in `tests/unit/executor/test_budget.py`.
