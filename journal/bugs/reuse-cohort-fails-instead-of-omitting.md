# With --reuse, a cohort step failed instead of omitting a bad sample

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

A model-run check of clients' histories edited a step and added a bad sample. With `--reuse` the cohort step failed.

**Cause.** The good samples' results stayed unverified behind [deferred results](reuse-with-failing-step-never-ends.md). The survey
took the job for idle, and failed the bad task before any domain had qualified.

**Fix.** Deferred results keep a job busy. Also, [only exit status 65 omits](omission-signal-inside-pipeline.md), which needs no
evidence from the step. Those files have the costs.

**Test.** `test_data_error_is_omitted_while_the_rest_of_its_step_awaits_a_deferred_result`.
