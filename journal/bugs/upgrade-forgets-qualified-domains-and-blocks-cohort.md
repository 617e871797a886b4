# An upgrade blocked the cohort of a bad sample

A model-run check of operations upgraded from 903259a after the good samples had committed. The bad one then blocked its
cohort, also after `retry`.

**Cause.** Log entries of 903259a name no qualified domains.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases. A
declared failure needs no evidence from its step, and the step's flag is derived from the committed tasks, which every
version logs.

**Tests.** `test_data_error_is_omitted_while_the_rest_of_its_step_awaits_a_deferred_result` omits a sample without earlier
evidence of its step. The original case was rerun on real processes.
