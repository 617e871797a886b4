# A replaced owner dropped its successor's only checkpoint

A model-run check of the promises suspected this from reading the code, and the simulator reproduced it. A scheduler whose watch, heartbeats and appends hung, as they do on a store
that is cut off from the others, still listed the stores' checkpoints every second. It found one of an attempt whose result it had never seen, took it for garbage, and dropped it.
The worker had drained, so the output had to be computed again. No commit was lost, because a checkpoint is never the copy on which a promise rests.

The first attempt at a reproduction failed: the old owner's next append was refused, and it gave the partition up before its next listing.

**Cause.** `SyncCheckpoints` named no epoch, so a store obeyed any scheduler.

**Fix.** The request names its generation, partition and epoch. A store ignores its drops if it has seen a later epoch, in a request or in its own records. Either alone leaves a gap:
the records of a cut-off store lag, and a restart empties its memory. A linearizable read would have no gap, but would cost a round trip for most requests, and would stop drops without a majority.
A store that has both restarted and fallen behind can still obey an old owner until the successor's next listing, which comes within a second.

**Cost.** One local read of the job's record for each request that drops something. A replaced owner may still add checkpoints, which its successor drops.

**Tests.** `tests/simulation/test_replaced_owner.py` and `tests/cluster/test_store_checkpoint_owners.py`.
