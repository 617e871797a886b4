# One store's restart failed the consumers of unreproducible outputs

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run check of placement and workers.

**How it showed.** After a drain, each output of an unreproducible step had one checkpoint. One of three stores was down for 60 s. The scheduler
waited for as long as the task had taken, recomputed it, got another digest and failed the consumers.

**Cause.** The only copy was on a minority, and the wait was priced as if the output could be recomputed.

**Fix.** Such an output is *retained*: it takes the path of a published output, so a majority has it before it commits, the log entry lists its blobs, and repair,
scrubbing and backup cover them. `CommitBatch.stored` tells the next owner.

| Option | Outcome |
| --- | --- |
| Pinned checkpoints on a majority | Rejected unbuilt. A failed or cancelled job has no owner to renew them, so replacing the stores in turn would lose them. They are not backed up, and they are named by task, which does not identify an uncommitted output. |
| The job's result bucket, as 903259a did for reuse | Built first. It never frees them, which is why 23b6702 had given it up. That version also left outputs that were copied after their commit out of the entry's list, so no store would have repaired them. |
| A bucket of their own, deleted when the job succeeds | Chosen. |
| Freeing each output after its last consumer | [Built later](reuse-blocks-own-results.md). Small blobs share packs, equal blobs have several owners in several partitions, and repair and backup would have to read a job's whole log before its first blob. |

**The same mistake elsewhere.**
- The log holds an inline output, but its owner forgot the value once the consumers had committed. Recomputing a consumer then recomputed the date too. Those of an unreproducible step now stay.
- An output may be released before its step is found unreproducible. Its needed descendants in the same partition are then irreplaceable, and are retained.
- A new owner forgot the logged listings as soon as each store had answered *or failed*. A store that returned later was told to drop checkpoints that the owner no longer
  recognised. The listings now stay until every store has answered.
- `UnreproducibleSteps` was sent once, so a partition in a takeover missed it. It is repeated every 2 s.

**Cost.** Time was not measured. Each retained output takes space on every store while it is needed.
`published-list` has a new version.

**Tests.** `tests/faults/test_retained_outputs.py`, and `tests/simulation/test_unreproducible.py` for each item above.
