# A restart of the only two hosts with a mount failed a verified task

**Found by.** A model-run check of lost outputs. A task of 45 s was verified, and its two hosts restarted. No other host had its mount. The job failed after 36 s of outage, although it had survived 43 s before.

**Cause.** A revocable output is [recomputed while its holders may still return](../fleet-size.md#a-lost-rack), on the premise that this discards nothing. But a recomputation whose trees no worker has fails after 30 s, which revokes the attempt.

**Fix.** A lack of trees fails no recomputation until 30 s after the time for which the holders would otherwise have been awaited. Each partition keeps the latest such time, because the recomputations of a chain wait for each other.

**Cost.** If the hosts never return, the task fails as late as it did without early recomputation.

**Test.** `test_early_recomputation_without_its_mount_waits_for_the_holders` in `tests/simulation/test_lost_chains.py`.
