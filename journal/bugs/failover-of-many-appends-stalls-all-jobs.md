# A scheduler's loss beside 1,000 appends stalled every job

Another job waited for over a minute, and for over 8 with 4,096 appends. A `retry` reloaded them all too. A model-run check of the system's limits found it.

**Cause.** Finished appends were claimed and loaded like running ones. Each claim rewrote all owners, each load read all summaries, and other jobs' loads waited behind them.

**Fix.** One command claims a job's partitions. A finished append is loaded only when a message arrives for it, and jobs take turns to load. [The options and figures](../many-appends.md).
With 4,090 appends, another job took 0.8 s after the loss, and at most 2.0 s if none of the appends had run yet.

**Cost.** After a takeover, the kept outputs of finished appends are read from the stores, and a later append waits for the load of each one that it reads. The step costs that
those appends had measured are lost unless the scheduler had received them. A scheduler's count of partitions in `status` omits finished appends.

**Tests.** `tests/simulation/test_dormant_partitions.py`, `tests/faults/test_many_appends.py`, and `test_many_partitions.py` in `tests/unit/scheduler` and `tests/unit/store`.
