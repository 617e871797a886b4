# A drain handed over nothing of a cancelled job

**Found by** a model-run check of placement and workers.

**How it showed.** A job was cancelled, its two workers drained with status 0, and `retry` recomputed all 12 committed outputs.

**Cause.** Only a partition's owner copies outputs, and a draining worker waited only for the partitions that were defined on it. A failed or cancelled job has neither.

**Fix.** A draining worker waits for every partition of which it holds an output. If the job has no partition there, it offers those outputs to a scheduler. That one reads the job's log,
because a worker may also hold superseded outputs, and has the stores take the committed ones as checkpoints. The next owner finds them in the stores' listings.

Claiming the partitions of ended jobs was rejected unbuilt: ownership, fencing and every report assume a running job. Copying to other workers would have needed an index of holders.

The time for which a worker awaits an absent scheduler grew for as long as it held a job's outputs. That would have been days for a failed job, so it now stops with the job's run.

**Cost.** Not measured. One scheduler reads the job's logs once for each group of workers that drain together. An output gets a checkpoint even if another worker that holds it stays.

**Test.** `test_drain_hands_over_the_outputs_of_a_partition_without_an_owner[cancellation]` in `tests/faults/test_turnover.py`.
