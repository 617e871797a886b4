# Two downloads waited for each other

**Found by** a model-run test of plain use, without any fault.

**How it showed.** `submit --reuse` never ended once both workers that had made a file above 1 MiB had evicted it. Later jobs hung on those workers too, and `status` called them healthy.

**Cause.** Both workers were asked to hold the file, each with the other as its source. Each registered an empty partial blob, and so answered "no pieces yet" instead of "missing". A download gives up
on stalled peers, but polled a source without a limit. The two downloads kept the blob's lock and their permits for ever.

**Fix.** Only a holder of the complete blob counts as a source. One that has not found the blob is skipped at once, and one with some pieces is treated as a peer, so the timeout for stalled peers applies.
Skipping only empty holders would have left the same cycle between two half-finished downloads whose real source had gone. The test's second case shows that.

**Cost.** Not measured.

**Test.** `test_downloads_whose_sources_are_each_other_end` in `tests/unit/executor/test_swarm.py`.
