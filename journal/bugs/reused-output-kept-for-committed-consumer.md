# A scheduler kept a reused output that nothing could read

The simulator's first runs that combine reuse with changes of pins found this, as a leak in seed 1000000000005.

**Cause.** News of a remote input offers all its consumers, committed ones too. One without a candidate had its other inputs loaded from the plan, and no reference was left to drop them.

**Fix.** Committed tasks load nothing.

**Cost.** None.

**Tests.** `test_random_runs_with_sources_reuse_and_changed_pins_keep_every_promise` in `tests/simulation/test_seeds.py`.
