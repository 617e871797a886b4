# Three ways to wait for, or to delete, an output's last copy

**Found by** a model-run reading of the schedulers. Each was then shown in the simulator only.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A consumer was retried for ever after every store had lost its retained or published input | The log's word counted as a copy. | A failed read publishes the output again. If nothing supplies it, it is recomputed, and then published again. |
| After a failed recomputation, a job waited for ever for one dead store | That store might have had the checkpoint. | After 10 minutes the consumers fail and say so. `retry` finds the checkpoint if the store returns. |
| Both checkpoints of an output were deleted | Seeing a second one, the owner dropped the first, while an earlier drop of the second was in transit. | Both stay while the output is needed. |

**Cost.** A duplicate checkpoint keeps its space. Not measured.

**Tests.** The last three of `tests/simulation/test_durability.py`.
