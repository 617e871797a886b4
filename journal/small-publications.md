# A store's CPU time for a small publication

On [the whole night](full-night.md), 120,000 small publications saturated each store's main process.

`python -m benchmarks.store --only small-publications` imitates them: each of 32 partitions has two results of 50 kB pulled, and then logs both. Its profile is flat apart from the hand-over of calls to
threads, which has 18% of the samples that hold the GIL. A pull made three such calls: one for the digests that its bucket lacks, one for copies in other buckets, and one for the write.

All five variants ran at the same time, on tmpfs and on a machine at load 70 to 200. Each row includes those above it.

| Variant | CPU ms of a store for each publication, in five rounds | Mean | Its own gain |
| --- | --- | --- | --- |
| Before | 6.42, 5.81, 6.57, 4.71, 5.62 | 5.83 | |
| One call finds both kinds of digest | 5.89, 5.62, 6.57, 4.62, 5.00 | 5.54 | 5% |
| Concurrent pulls share that call (`Batcher`) | 6.24, 5.33, 6.65, 4.49, 4.86 | 5.51 | None measurable |
| Reads use `ThreadPool`, with one future for a call | 6.04, 5.44, 6.09, 4.23, 4.93 | 5.35 | 3% |
| A pull that lacks nothing skips its further sources | 6.06, 4.95, 5.91, 3.96, 4.47 | 5.07 | 5% |

Together they gain 13%, and 6 to 20% in single rounds. The single gains are within the noise. A run on the dedicated machine passed its timeout and left no figures, and the whole night was not repeated.

We expected the most from the shared lookups. Batches form only while a store is saturated, and here each used at most half of a core, so their gain is unproven.

## What remains

- A result above 128 KiB gets its own write, flush and index transaction. `WriteBatcher` hashes on the event loop, so its limit was left.
- From reading the code, not from a trace: the store that was "catching up" for 232 s may have served throughout. It reports that state until a whole repair has begun and ended since it last missed a quorum probe,
  and a saturated store can miss the next probe sooner.
