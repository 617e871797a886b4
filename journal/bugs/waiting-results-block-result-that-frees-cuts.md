# Four results that waited for space blocked the one that would free it

A model-run check of the schedulers found this. With 25 MiB available, four results of 30 MiB waited, and the cohort's result of 100 KB, which would have freed 150 MiB of cuts, was never copied.

**Cause.** A partition copies four batches of results at once, and one that is refused for space is repeated without a timeout.

**Fix.** If no batch has ended since the last review and the stores are short of space, the smallest queued result starts too, provided that it is smaller than every batch in flight. The first attempt sent what fitted the stores' reported space. It passed in the simulator and failed on real stores, whose figure omits the reserve that results may use.

**Cost.** While results wait, others pass them one at a time, and the queue is then ordered by size.

**Tests.** `test_result_that_frees_cuts_passes_those_that_wait_for_space` in `tests/simulation/test_full_stores.py`.
