# Misreported file sizes marked a step as unreproducible

**Found by** the simulator's `needless retention` check, with seeds 7100863, 7102070 and 7102586. A deterministic step was reported as unreproducible,
so its outputs were copied to the stores.

**Cause.** A step is marked if neither execution of a failed audit computed the verified output. That comparison covered everything that the audit
compares, including the reported sizes. An execution with the right bytes and a wrong size therefore counted as another output.

**Fix.** It compares output digests, which cover paths, contents and executable bits. The audit and the blame of workers still compare sizes.

**Cost.** One more digest for each execution of a failed audit, in memory. Not measured.

**Test.** The three seeds in `test_seed_that_once_failed_passes`.
