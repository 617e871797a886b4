# A worker deleted a flushed pack before it had flushed the replacement

**Found by** a model-run reading of the code. No power cut has shown it; the manual admitted the loss.

**Cause.** Compaction wrote the live blobs of sparse packs to a new pack and deleted the old ones. The new pack waited for the next periodic flush, so a power cut could lose outputs
that had been durable for hours. Producing or fetching a blob a second time did the same, and even deleted the old pack before the new one was written.

**Fix.** A pack that replaces blobs of other packs is flushed, with its directory, as it is written. A second copy leaves the first in place until then.

**Cost.** Two flushes for each rewritten pack, outside the event loop. Not measured.

**Test.** `tests/unit/worker/test_packs.py` checks the order of the flushes and the deletion.
