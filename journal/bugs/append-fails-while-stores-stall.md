# An append failed while the disks of two stores stalled

`run.py panel --appends 200` found this, in both of two runs from Python.

**Cause.** A store whose disk has completed nothing for 10 s reports itself unavailable, and 10 s later a client gave up. The job went on, and the request was safe to repeat.
[The stall itself](../open-jobs.md#speed) comes from the workers' writes to the disk that they share with the stores.

**Fix.** Each request of an append or a close is repeated for up to 5 minutes, as long as any store has replied to anything during the last try. A stalled store still answers probes.

| Rejected | Why |
| --- | --- |
| Always wait 5 minutes | A stopped cluster or a wrong address would look like a hang. |
| Wait only after the first answered request, as `wait` does | An append that begins during the stall would still fail. |
| Repeat the whole append | Its job file may be a pipe, which would be empty the second time. |
| The same rule for a first submission | Its 10 s are documented in a release. It has since got [a narrower rule](first-submission-fails-while-stores-stall.md). |

**Cost.** None without an outage. If all stores stop during an append, the error comes after 20 s instead of 10 s. The reads of an append with `--reuse` are not repeated.

**Tests.** `test_append_and_close_outlast_stalled_disks_of_a_majority` and `test_append_and_close_are_not_repeated_while_no_store_runs` in `tests/cluster/test_store_stalls.py`.
