# A cancellation skipped the required checkpoints

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run check that followed leads from reading the code.

**How it showed.** A job was cancelled just after the outputs of an unreproducible step had committed. Its workers drained with status 0, and `retry` failed:
the outputs were gone, and came out differently.

**Cause.** The copy followed the commit, in the ticks of a running partition. The step was also marked only after the release of the attempt that revealed it.

**Fix.** The step is marked before that release, and its outputs are [retained](checkpoints-store-restart-fails-job.md) before they commit. Those that had passed by chance
and committed earlier are copied before the partition's next log entry, so a report that names the step implies that copy.

**A first version** held the log back while any such copy was in flight, and repeated failed copies at once. A holder that the stores cannot reach would have stopped
the partition's commits for good. Only the first pass over a step's outputs delays them now. That was found by reading.

**Cost.** Not measured. When a step is found unreproducible, its partition commits nothing until the step's earlier outputs are copied.

**Test.** `test_outputs_are_on_the_stores_when_the_step_is_first_named` in `tests/simulation/test_unreproducible.py`.
