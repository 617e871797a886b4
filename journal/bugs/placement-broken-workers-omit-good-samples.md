# Two broken workers omitted most good samples

A model-run check of the fleet broke one worker in each of two racks. The cohort committed with 4 of 24 good samples.

**Cause.** The healthy workers qualified both domains, and the retries returned to the broken ones.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.
Retries also [wait for an untried worker](placement-retries-return-to-broken-workers.md), so the cohort has all 24.

**Tests.** `test_retries_wait_for_the_untried_workers_of_a_domain`.
