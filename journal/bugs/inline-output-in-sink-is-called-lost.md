# A small output that the log held was called lost

**Found by** a model-run test of the core.

**How it showed.** A header of 6 bytes with an unnoticed date fed a deterministic task, whose output was lost with its workers. Recomputing that ran the header again, which differed, and the job failed.

**Cause.** A scheduler forgot an inline output once its consumers had committed, and never read it back from the log.

**Fix.** A partition records which entry holds each command's inline output, and reads a missing one from there. It is never recomputed.

**Failed attempt.** The first fix kept all such outputs in memory until the job ended. It passed the case, but takes up to 1 KiB a task, and the simulator's check for leaks refused it.

**Cost.** 4 bytes for each task, and a read of the whole entry. Not measured.

**Test.** `test_recomputation_reads_the_committed_bytes_of_a_small_input` in `tests/simulation/test_unreproducible.py`.
