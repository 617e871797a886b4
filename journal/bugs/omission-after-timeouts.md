# Timeouts completed the evidence for an omission

A model-run check of the core caused an outage that gave exit status 1 once and then two timeouts. The sample was omitted.

**Cause.** The set of domains with a conclusive error only grew, and timeouts used the same three attempts.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.
Data errors are counted by attempt, and one attempt that fails in two domains without a data error prevents the omission.

**Tests.** `test_status_65_before_attempts_with_other_errors_is_not_omitted`.

**The original case no longer sets itself up.** It breaks a host by changing a file in `/usr/local/share`, which tracing now pins, so the task waits
for its tools instead of failing. A copy that differs only in naming that file `site.jsa`, which is not pinned, kept the sample with exit status 1
and with 65. A model-run second reading found it as strict: both variants show the bug at 9f95422. Only the one with 65 reaches this fix.
Without its checks of the set-up, the original also ends with both samples.
