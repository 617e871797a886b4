# `status JOB_ID` reported an outage with a file from before the moves

It exited 3 although the schedulers in its file still ran. A model-run check of the operator's commands found it.

**Cause.** Only the constructor of `Client` asked the schedulers for the stores' addresses, and only once.

**Fix.** `StorePool` asks them whenever a client suspects every store, at most every 2.5 s.

**Test.** `test_scheduler_and_earlier_file_follow_an_offline_move_of_every_store` in `tests/faults/test_membership.py`.
