# A drain dropped the last copies of an evicted output

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run check of durability. It was a regression from retaining unreplayable outputs, unpinned, at their commit.

**How it showed.** Another job's result made the stores evict three of six dated intermediates. That job was deleted. Both workers, which held all six,
drained 30 s later and exited with status 0. Three consumers failed with "was lost and cannot be recomputed".

**Cause.** A partition learned of an eviction only from a failed read. Until then the log's word counted. Five decisions relied on it: a drain, a release under disk
pressure, dropping a checkpoint, freeing the output's retained inputs, and the drain of a failed or cancelled job, which has no partition.

**Fix.** The reply to the checkpoint request, which a partition sends to each store every second, has a token that changes with each eviction and restart.
After a change or a takeover, the next requests look up every retained blob. Until the answers arrive, no retained output counts as durable. One that no store has is treated
as never retained. It is copied again once there is space, as is one that only a minority has. The drain of an ended job asks the stores for its retained blobs.

| Rejected unbuilt | Why |
| --- | --- |
| Publishing every output again after an eviction, as after a failed read | The copy would compete with the result for the freed space, and a publication to full stores does not return. |
| Listing the eviction markers in each reply | A restarted store knows them only after its repair, and a marker outlasts a new copy by seconds. |
| Treating a minority's copy as absent | It may be the only one. For the same reason, an output without a holder or checkpoint stays readable while a store is silent. |

**Cost.** One index lookup on each store for each retained blob, after each eviction, store restart and takeover. Not measured.

**What remains.** An eviction after a drain, or in the second before its end, still takes the only copies. In a simulated drain of under 1 s, an eviction 0 or 0.05 s
after its start lost nothing, and one after 0.3, 1 or 2 s failed the consumer, in five runs each. `test_output_survives_an_eviction_during_or_after_a_drain` is an expected
failure. A last query would only shift the window, and was not built.

**Failed attempt.** A drain pinned each needed, unreplayable output that it would leave with fewer than two holders, and waited until the log had the pin.
That took about ten lines. The expected failure then passed at 0.3 and 2 s, and no other test of five simulation modules on retention changed its outcome. It was undone for two findings in the simulator:

- A job that was cancelled after the drain kept its pin on an output without any date: the stores could evict 0 blobs instead of 1. Another job's result would
  wait until that job is deleted. Nearly all unreplayable outputs hold no date, so the pin turns a successful recomputation into a hang more often than it prevents a loss.
- A job that was cancelled before the drain has no partition that could log a pin. Its output stayed evictable, so the loss remained there.

A fix needs a pin that can be withdrawn without an owner, which the log's format lacks.

**Tests.** `tests/simulation/test_evicted_outputs.py`, `tests/faults/test_evicted_outputs.py`, and `test_checkpoint_reply_reports_an_eviction` in `tests/cluster/test_retained_eviction.py`.
