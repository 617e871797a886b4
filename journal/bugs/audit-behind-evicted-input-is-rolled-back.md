# An attempt was rolled back while its audit awaited an evicted input

A full worker [no longer evicts last copies](../disk-pressure.md#no-last-copy-is-evicted), and no task fails for their space. 2a12099 has the code that did.

**Found by** the simulator's check for needless rollbacks, in 8 of about 300 random cohorts on small disks.

**Cause.** A full worker gives up an unaudited output because the audit will supply it. That audit then waited for a committed input that had been evicted.
Every suspended audit counted as unable to supply its output, so the attempt was superseded, although its successor needed the same input.

**Fix.** Only an audit that waits for an unverified input counts so. The output may then arrive one audit delay later. That was not measured.

**Test.** `test_attempt_whose_audit_awaits_an_evicted_input_is_not_rolled_back`.

**The first fix was incomplete.** Rollbacks remained in 6 of 250 cohorts of two partitions beside full stores. Of a chain of unaudited outputs only the last is evicted,
but a partition does not see that a chain continues in another, so one check evicted an output and its unverified input. An audit that waits for another partition's output now
still counts as supplying its own. After the loss of a worker, that can cost one audit delay for each partition boundary in a chain, which was not measured.
`test_evictions_roll_back_no_attempt` shows it. Its first case had begun to pass through [an unrelated change](retries-fill-small-disks-with-inputs.md) of timing alone.
