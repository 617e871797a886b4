# Timeouts completed the evidence for an omission

A model-run check of the core caused an outage that gave exit status 1 once and then two timeouts. The sample was omitted.

**Cause.** The set of domains with a conclusive error only grew, and timeouts used the same three attempts.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.
Data errors are counted by attempt, and one attempt that fails in two domains without a data error prevents the omission.

**Tests.** `test_status_65_before_attempts_with_other_errors_is_not_omitted`.
