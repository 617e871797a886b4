# A takeover took the product of the workers and the unlogged attempts

A model-run search for the cause of two schedulers that were silent for 52 and 65 s found this, by profiling a simulated takeover with 600 workers.

**Cause.** An owner that dies after an append has not told the workers to discard those results. For each of them, its successor asks whether a row still needs it. The answer came from a cached set of all unlogged
attempts' executions, which every newly verified attempt invalidated. So the set was built again for most workers: 444 times, for 0.95 of the takeover's 6.1 s under the profiler, after an outage of 10 s.

**Fix.** Newly verified attempts are added to the set.

**Cost.** None measured.

**Test.** `test_unlogged_attempts_are_not_listed_again_for_each_inventory` in `tests/simulation/test_sliced_adoption.py`.

This is not shown to be the whole cause of [those silences](../sliced-adoption.md#the-silences-of-a-minute).
