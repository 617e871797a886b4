# `move-store --offline` can leave two majorities

If a majority of stores is moved while it still runs, and the successors start from copies of its disks, both sides commit.

**Cause.** A store that did not answer within 1 s counted as stopped.

**Fixed part.** The command refuses while a store's address accepts a connection, as that of a paused or overloaded store does.

**Open.** Stores behind a network partition look like machines that are switched off. [membership.md](../membership.md#offline-moves) shows that no rule separates the two.

**Cost.** Up to 2.5 s for each address that drops packets, in that command only.

**Test.** `test_offline_move_is_refused_while_a_store_is_paused` in `tests/faults/test_membership.py`. `test_offline_move_of_a_majority_is_refused_while_it_is_cut_off` is expected to fail.
