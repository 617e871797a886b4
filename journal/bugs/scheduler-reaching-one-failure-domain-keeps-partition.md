# A scheduler that reached one failure domain kept its partition

A model-run check of the core found this. The owner lost its links to one of two racks, and its job stalled while another scheduler reached both.

**Cause.** Heartbeats counted workers. Two of four were half, which sufficed, although they could complete no attempt.

**Fix.** The workers of a single domain count as one, which the existing rule treats as too few if a peer has more. It costs a pass over the
workers for each heartbeat; not measured.

**Test.** `test_heartbeat_counts_the_workers_of_a_single_domain_as_one` in `tests/unit/scheduler/test_core.py`.
