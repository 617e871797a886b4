# A mount for each of 6,000 samples blocked the scheduler

A model-run check of the schedulers found this. A job of priority 10 with three instant tasks had not ended after 82 s, of which the scheduler computed for 77.

**Cause.** Three places were quadratic in the number of trees: the ranking of donors, the list of trees to copy, and the description of errors in every status. The first was repeated for each 256 pins. Fixing only it, as the finder's stack samples suggested, moved the 80 s to the status.

**Fix.** Each is linear now.

**Cost.** Each set of mounts is still a size class, which every step of the dispatcher visits. A small job beside 6,000 of them therefore waits for seconds. Mounting their parent directory avoids that.

**Tests.** `tests/simulation/test_many_mounts.py` counts executed lines for 40 and 160 mounts.
