# `move-store --offline` left two majorities

Two stores were moved offline while they ran behind a network partition, and their successors started from copies of their disks. Both sides acknowledged jobs. When the partition healed, the old stores exited, and a succeeded job was gone without a word. A model-run check of the operator's commands reproduced this on separate network namespaces.

**Cause.** Silence counted as a stopped store: at first no reply within 1 s, and then a connection's timeout. And a moved store exited without comparing its history with the cluster's.

**Fix.** Only a refused connection counts as stopped. The operator names every other store with `--without`, and the refusal says what may be lost. Before the old process of any moved store exits, it asks the stores whether their history has its writes. If not, it sets its copy aside, and a majority notes where, for `status`. [membership-merging.md](../membership-merging.md#offline-changes) has the options.

A firewall that answers with a reset still looks like a stopped store. The second half of the fix covers it.

**Cost.** An offline change with a machine that is switched off needs the new option. The old process of a moved store stays, without listening, until a majority of stores serves.

**Test.** `test_offline_move_of_a_majority_is_refused_while_it_is_cut_off`, which was an expected failure, and `test_stores_that_ran_during_their_offline_move_set_their_writes_aside` in `tests/faults/test_membership.py`.
