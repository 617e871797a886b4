# A job's own checkpoints blocked its result

**Found by** a model-run check of the stores.

**How it showed.** A drain made checkpoints of 36,000 files of a few bytes, which took 37 MB on each store. A result of 57 MB then fitted only without them. The stores stayed `full`,
and the checkpoints waited for that result's commit.

**Cause.** The cache counted the files' lengths. A store evicts nothing if the whole cache is smaller than the shortage, and by that count it was.

**Fix.** The cache counts the blocks that its files and manifests occupy, admission rounds each file up to a block, and a store evicts and measures until the write fits or the cache is too small.
Rounding to the file system's block size instead of measuring was rejected unbuilt, because ZFS and NFS report sizes far above what a small file takes.

**Cost.** One `stat` for each file that arrives or is restored. Not measured.

**Test.** `test_small_files_count_with_their_blocks` in `tests/unit/store/test_checkpoints.py`.
