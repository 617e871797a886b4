# A job's reused outputs blocked its own cohort result

**Found by** a model-run test of the core, in 3 of 3 runs.

**How it showed.** Reused alignments took 42% of the stores and a cohort result needed 62%. Reports read both. The job stayed at 16 of 25 commits, and finished without `--reuse`.

**Cause.** A reused output yielded only if all of its readers were waiting results. The reports could not be verified before the cohort result was stored.

**Fix.** A reused output that two workers hold also yields: last, and only if a result then fits.

**Cost.** If both workers are then lost, the output is recomputed, which fails if it has a stamp that no clock restores. Time was not measured.
With fewer than two holders the result still waits for space, as it does beside another job's pinned outputs. Failing the job instead was not attempted.

**Test.** `test_result_does_not_wait_for_a_reused_output_whose_consumer_waits_for_it`, whose second case is expected to fail.
