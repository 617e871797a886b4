# After an upgrade, an index was older than its source

A model-run check of operations continued a job of 903259a with several partitions. Half of its samples saw a stale index.

**Cause.** Inputs are dated by their level. Graphs before `partition-graph` 4 lack the levels of inputs from other partitions,
and the decoder made them 0, while local inputs kept theirs.

**Fix.** The decoder leaves them empty, and the scheduler reads them from the other partitions' graphs. `debug` already did.

**Cost.** Loading a partition of such a job reads all of its graphs. That was not measured.

**Test.** `test_graph_without_remote_levels_gets_them_from_the_other_partitions`.
