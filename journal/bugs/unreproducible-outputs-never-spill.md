# An unreproducible step's outputs never left full workers

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of [retention for full workers](released-output-has-one-evictable-copy.md). It was never released.

**How it showed.** 320 MB of intermediates, three stores with 379 MB each, two workers with 64 MB: good tasks failed for space at about 112 of 241 commits. 9f95422 finished that job.

**Cause.** The last holder could release such an output only once it was retained, and retention ends at half of one store. Checkpoints had used all three.

**Fix.** When a full worker has refused an execution and nothing is in progress, it releases those outputs that have a confirmed checkpoint. The stores are told that these are only copies.
Each is first copied to a majority of stores, unless that leaves no space for one copy of the step's other outputs, estimated from the mean size.

**Wrong guesses.** Failing the job was first thought better than an evictable copy. With the further copies, the loss of one store still started 69 futile recomputations in the simulator,
because the second copy counted only at its store's next listing. It now replaces the first at once. Copies on every store were rejected unbuilt: results would evict all of them sooner.

**Cost.** The job above took 146 s on a loaded machine, with no recomputation. Such checkpoints are not repaired or backed up, and a result that needs their space evicts them.
The further copies are tried once and never yield to first ones, so a job whose later outputs are much larger can still fail for space until `retry`.

**Test.** `test_irreplaceable_outputs_beyond_retention_spill` in `tests/simulation/test_durability.py`.
