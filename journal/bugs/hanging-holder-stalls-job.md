# Hanging reads on one node nearly stopped a job

A model-run check of the core made reads of one worker's cache hang. A majority of stores retained every output, yet only 6 of 60 consumers had
committed after 714 s. With hanging checkpoints on one store and no holder left, 22 had. Killing the node instead finished the job in 5 s.

**Cause.** The blob client waits for a slow disk only after its other sources, but peers and stores were two calls. So each output waited 120 s
for the peer before a store was asked. The fetch then succeeded, and the scheduler never heard of a failure. A store gave up a hanging blob
after 10 s, but had no such rule for checkpoints, while the scheduler counts a failed read of one as 1 s of waiting.

**Fix.** A fetch asks peers and stores without waiting, and only then waits for those that were slow. While any read of a store has hung for
10 s, it answers that a slow checkpoint is missing. It keeps and lists the checkpoint, which may be the only copy of an output that cannot be recomputed.

**Rejected.** Treating that store as absent would let one unreadable file hide all of its checkpoints for ever. Failing fast on a worker's hanging
cache would remove a holder during a passing stall. So an output whose only copies are on hanging workers still waits 120 s before it is recomputed.

**A regression.** The first version never waited: an error that is raised again on the way dropped its list of slow sources. So an input on
disks that took 1.5 s for each read counted as missing. The tests covered only a hanging peer beside a fast store; a model-run check of the fix found it.

**Wrong guess.** The first test read with the long timeout at once, and hung: the thread that blocks never reaches the new check.
Clients always ask with the short timeout first.

**Cost.** The two cases now take 47 s and 15 s, in one run each on a loaded machine. A slow peer costs one more request to each store.

**Tests.** `test_store_is_asked_before_a_hanging_peer_is_awaited`, `test_slow_peer_is_awaited_if_no_store_has_the_input` and `test_hanging_checkpoint_is_kept_but_not_awaited`.
