# A first submission failed while the disks of two stores stalled

`run.py panel --appends 200` showed [the stall](../open-jobs.md#speed): the workers' writeback holds the disk that they share with the stores for over 10 s. [An append outlasts it](append-fails-while-stores-stall.md), but a first `submit` exited 3.

**Cause.** The client could not tell a stall, which ends by itself, from a lost majority, which the manual says is reported after 10 s.

**Fix.** After a failure it asks every store whether an operation on its records has taken 10 s, now or in the last 30 s. It repeats the step, for up to 5 minutes, if a majority answers and the stalled stores are needed for one.

**Not fixed.** Nothing commits during the stall, and the history records it as an outage. Nothing may be acknowledged before a majority has flushed it.
The test blocks the stores' flushes; the night on a shared disk was not repeated.

**Cost.** If the disks of a majority hang for good, `submit` fails after 5 minutes instead of 10 s.

**Test.** `test_append_and_close_outlast_stalled_disks_of_a_majority` in `tests/cluster/test_store_stalls.py`.
