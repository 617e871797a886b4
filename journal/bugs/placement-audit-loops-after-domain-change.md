# A worker that changed its domain got its own audit without end

A model-run check of the fleet restarted a worker with another `--failure-domain` while its result awaited an audit.

**Cause.** Placement excluded only the recorded domain, and preferred the worker because it held the input. The verdict refused
the result for its worker's name, and requested the audit again.

**Fix.** An attempt whose two results have different domain names and are [not independent](placement-rebooted-machine-audits-itself.md)
is superseded. Excluding the first result's worker as well was the obvious fix, but leaves no candidate if two workers swap
their domains. A new attempt can always run in two present domains.

**Cost.** One wasted attempt: the case that showed the bug takes 7 executions, against 5 without the change of domain.

**Test.** `test_audit_on_the_primarys_worker_in_another_domain_is_not_repeated`.
