# A nested mount that two hosts had was never pinned

**Found by** a model-run check of the pins.

**How it showed.** One task mounted `references`, and another `references/kraken`, which two of five hosts had. The job never ended.

**Cause.** [Only the winners of the outer ballot voted on the inner mount](pins-nested-mounts-mix-versions.md), and they lacked it.

**Fix.** A missing or empty directory is no version of a mount. An outer pin restricts the inner ballot only if a worker that matches it has the inner mount, or has yet to answer. An inner pin excludes from the outer ballot only the workers that have another content there.

Preferring the outer version that contains the inner mount was rejected on paper. It would confine the outer tasks to the few hosts with the database, and still hang if those differed beside it or got it later.

**Cost.** The outer task sees no subdirectory where the inner task sees one. If every worker with the outer pin leaves or changes between the two ballots, they are independent.

**Tests.** `test_inner_mount_is_pinned_although_the_outer_pin_lacks_it` in `tests/unit/partition/test_tool_table.py`.
