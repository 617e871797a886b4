# A mount for each of 6,000 samples blocked the scheduler

A model-run check of the schedulers found this. A job of priority 10 with three instant tasks had not ended after 82 s, of which the scheduler computed for 77. It is open.

**Cause.** Three places were quadratic in the number of trees: the ranking of donors, the list of trees to copy, and the description of errors in every status. The first was repeated for each 256 pins. Fixing only it, as the finder's stack samples suggested, moved the 80 s to the status.

**Fix.** Each is linear now, which is not enough. While the trees are being scanned, the small job takes 3 to 6 s; once pinning starts, it still had not ended after 82 s.

**What remains.** Each set of mounts is a size class. Every step of the dispatcher and every check for shortages visits all of them, and each batch of pins rebuilds them. Classes with the same eligible workers would have to be merged. Mounting the parent directory avoids the problem.

**Tests.** `tests/simulation/test_many_mounts.py` counts executed lines for 40 and 160 mounts.
