# A mount for each of 6,000 samples blocked the scheduler

A model-run check of the schedulers found this. A job of priority 10 with three instant tasks had not ended after 82 s, of which the scheduler computed for 77.

**Cause.** Each set of mounts was a size class, which every step of the dispatcher and every check for shortages visited. Trees were pinned 256 at a time, and each batch chose all remaining donors again and sent every worker all trees.
Three further places had been quadratic in the number of trees, and a fourth on the worker.

**Fix.** Mounts that no worker's eligibility and no refusal can tell apart are one class (`JobTools.classify_mounts`). An error still names the task's own mount. The donors are chosen once for all batches, the workers hear of them after the last,
and exchanges with the workers are spaced by their cost.

| On a busy machine | The scheduler's CPU time during the slowest small job |
| --- | --- |
| The quadratic places alone | It had not ended after 82 s. |
| And merged classes | 31 and 49 s, while the trees were pinned |
| And one choice, with spaced exchanges | 2 s; every small job took 1 to 4 s, for 300 s |

**Cost.** With 6,000 mounts on two workers, an exchange waits 1.4 s for the previous one.

**What remains.** An exchange still visits each tree of each worker, which was not measured with thousands of mounts on hundreds of workers. The large job itself stays slow: on 4 slots of a busy machine it commits 3 to 8 tasks a second after 2 minutes of scanning, against 190 with the parent directory as one mount.
While trees are scanned and copied, every request and answer names all of them, which took 60% of a worker's event loop in one sample.

**Tests.** `tests/simulation/test_many_mounts.py`.
