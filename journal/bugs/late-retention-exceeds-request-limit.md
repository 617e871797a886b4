# Late retention had no bound in its log entry

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model's reading of the code. It was not run at full size, and never released.

**How it would show.** Once a step is found unreproducible, one request to a store names every blob of its earlier outputs. Several hundred thousand blobs
exceed the request's limit of 64 MiB, so the partition could never commit again.

**Cause.** The copies were made in bounded batches, but commits waited for the last batch, and one entry then logged them all.

**Fix.** An entry logs earlier outputs up to the limit on its own files, and the next entries follow at once. The partition does not settle before the last.
No other fix was tried. The other messages that were suspected have bounds: launches and listings of checkpoints their own, and dispatches and inventories
[travel in fragments](dispatch-of-wide-join-exceeds-frame-limit.md).

**Cost.** Beyond 32,768 blobs, a cancellation between those entries leaves the rest to the workers and the checkpoints until `retry`. No time was measured.

**Test.** `test_late_retention_is_logged_in_entries_of_bounded_size` in `tests/simulation/test_unreproducible.py`.
