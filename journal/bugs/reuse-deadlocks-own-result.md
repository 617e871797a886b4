# A job's reused outputs blocked its own cohort result

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of the core, in 3 of 3 runs.

**How it showed.** Reused alignments took 42% of the stores and a cohort result needed 62%. Reports read both. The job stayed at 16 of 25 commits, and finished without `--reuse`.

**Cause.** A reused output yielded only if all of its readers were waiting results. The reports could not be verified before the cohort result was stored.

**Fix.** A reused output that two workers hold also yields: last, and only if a result then fits.

**Cost.** If both workers are then lost, the output is recomputed, which fails if it has a stamp that no clock restores. Time was not measured.
With fewer than two holders the result still waits for space, as it does beside another job's pinned outputs. Failing the job instead was not attempted.

**Test.** `test_result_does_not_wait_for_a_reused_output_whose_consumer_waits_for_it`, whose second case is expected to fail.

## A result within one reserve of the limit

A model-run test of the stores found that the job still waited, in 2 of 2 runs, if the result needed 95% of the space. "Then fits" was computed from the
checkpoints' allowance, which leaves two reserves free, while a result leaves one. The stores now report their reserve too, and the outputs also yield if
the result then fits the larger limit. Raising the reported space instead was rejected, as it would also have changed how much is retained.

**Test.** `test_reused_output_yields_to_a_result_that_needs_the_checkpoint_reserve`.

## Why the other cases wait

The result and a pinned output do not fit the stores together, and an uncommitted task or a `retry` needs that output. Every way to end the wait without more space gives up something worse.

| Option | What it gives up |
| --- | --- |
| Evict another job's pinned output | Workers release an ended job's files when they need space, so it may be the last copy. |
| Free an unreproducible output that two workers hold | Losing those workers would lose a committed output for certain. A reused one can usually be recomputed. |
| Free an output that fewer than two workers hold | One fault would lose it. |
| Commit the result with the output's last consumer | The stores must hold the result before that entry frees anything. |
| Fail the job | Its results would no longer resume when space is freed, and a `retry` would need the same space. |

The stores show as `full`, so `status` and `wait` say that results wait for disk space, and that deleting jobs frees it.
`test_result_beside_pinned_blobs_shows_full_stores_until_their_job_is_deleted` checks that state and that remedy.

**Still open**, and expected to fail: `test_result_beside_pinned_blobs_of_another_job_commits_or_fails` and
`test_result_does_not_wait_for_an_unreproducible_output_whose_consumer_waits_for_it`.
