# An attempt was rolled back while its audit awaited an evicted input

**Found by** the simulator's check for needless rollbacks, in 8 of about 300 random cohorts on small disks.

**Cause.** A full worker gives up an unaudited output because the audit will supply it. That audit then waited for a committed input that had been evicted.
Every suspended audit counted as unable to supply its output, so the attempt was superseded, although its successor needed the same input.

**Fix.** Only an audit that waits for an unverified input counts so. The output may then arrive one audit delay later. That was not measured.

**Test.** `test_attempt_whose_audit_awaits_an_evicted_input_is_not_rolled_back`.

**Still open.** Nine of those cohorts, all of 10 ms tasks, failed for space or never ended although each task fits. In the one trace that was read, retries started together,
failed for space and had their inputs released, repeatedly. It was not tried on real workers, which admit executions by the size of their inputs.
`test_short_tasks_that_each_fit_a_small_disk_finish` is expected to fail.

Of seven cohorts with the rollback that were run again, five finish, one fails for space, and one still has a needless rollback whose cause is unknown (`test_evictions_roll_back_no_attempt`).
