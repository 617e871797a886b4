# Reuse filled the stores and never ended

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of the core.

**How it showed.** A job reused 480 MB of intermediates beside stores of 400 MB. It stopped for ever, and so did another job's result. Without `--reuse` it succeeded.

**Cause.** Reused intermediates are retained until the job succeeds, and waited for space that only that success frees. The [limit on retention](two-corrupt-executions-fill-stores-and-stall-job.md)
had left them out, because a reused result may not commit without its bytes. That overlooked that it need not commit at all.

**Fix.** They share that limit. A task whose output exceeds it runs afresh, like one whose output is gone.

**Failed attempt.** The first version waited for the stores' free space before it marked the result as requested. A review of deferrals released it meanwhile, without its bytes,
which the simulator's check for dead ends caught. Now only the request to the worker waits.

That fix left [a job's own results](reuse-blocks-own-results.md) and [concurrent jobs](concurrent-reuse-deadlocks-on-retention.md) blocked.

**Cost.** Tasks beyond the limit run again, even if a store has their bytes for another job. Each partition has an equal share of it. Not measured.

**Test.** `test_intermediates_beyond_half_of_the_stores_space_run_afresh` in `tests/simulation/test_reuse.py`.
