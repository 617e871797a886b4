# The index's write-ahead log kept a result from fitting

**How it showed.** On stores with 76 MB available, a cut of 36,000 tiny files took 4 MB, and a result of 57 MB then waited for ever. Those files used to be checkpoints, which have no rows in the index.

**Cause.** SQLite reuses its log without shrinking it, and its limit of 32 MB was far above the 13 MB that such a disk reserves for the index and the records.

**Fix.** The log's limit is a quarter of the reserve, and still 32 MB from a disk of 2.7 GB on. Truncating it before each refusal was rejected: the available space would have stayed wrong until then.
A cut's reservation also counts 160 bytes for each blob.

**Test.** `test_log_of_the_index_stays_within_the_reserve`.
