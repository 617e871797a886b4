# A fully reused sample was not released until a late one had finished

A model-run check of reuse and retries found this. `wait --group` timed out on idle slots, for a sample whose tasks were all reused.

**Cause.** Its result had an input whose bytes were gone, and which the cohort step would read. Such an input is not recomputed while its consumers may yet be reused and join its commit, and that wait ignored the result's deadline.

**Fix.** An input that delays a published result past its deadline is recomputed, unless all its consumers have candidates and the partition is still matching or hashing. Without that exception, hashing a large reference for a minute would recompute every alignment of a night.

**Cost.** If an edited sample turns out to give its earlier output, the recomputation was needless.

**Tests.** `test_reused_sample_is_released_while_another_one_runs` in `tests/simulation/test_outcomes.py`.
