# A restore on other hosts blocked the cohort of a bad sample

A model-run check of operations restored a running job on hosts with other names. Its last, bad sample blocked the cohort,
also after `retry`.

**Cause.** The qualified domains no longer existed, and no task remained that could qualify another.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases. A
declared failure needs no evidence from its step.

**Tests.** `test_data_error_is_omitted_while_the_rest_of_its_step_awaits_a_deferred_result` omits a sample without earlier
evidence of its step. The original case was rerun on real processes.
