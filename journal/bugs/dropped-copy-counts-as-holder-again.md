# A dropped copy counted as a holder again, and the last one was deleted

An unrelated change of timing made `test_speculative_outputs_yield_their_space_to_the_audits_of_their_ancestors` recompute an output. The unchanged code did so with 6 of 10 other seeds of that test. No result was wrong.

**Cause.** A worker without space dropped an unaudited output while one of its executions read it. That execution's report marked the input as held and complete. When the audit's copy arrived on another full worker, it was dropped as a second one.

**Fix.** A report completes only a hold that still exists (`ReplicaIndex.confirm_hold`). That exposed a second mistake, which the failed fetches had hidden from the checker: an unaudited output lost its last copy although its audit's input was gone too, so it was rolled back.
It now keeps that copy. Eight seeds then recomputed nothing.

Keeping the inputs of running executions instead, with the second fix, rolled back speculative attempts needlessly with 5 of 8 seeds.

**Cost.** One more lookup when an input's hold is first completed.

**Tests.** That test, and `test_report_of_a_reader_does_not_restore_a_copy_that_was_dropped_meanwhile` in `tests/unit/placement/test_replicas.py`.
