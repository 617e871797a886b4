# One audit on two faulty machines filled the stores

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of the fix that introduced [retained outputs](checkpoints-store-restart-fails-job.md). It was never released.

**How it showed.** Two workers with bad memory ran one task. Its deterministic step was marked unreproducible, all its outputs were retained, the stores filled, and the job never ended.
9f95422 finished that job. With 0.5% of failed audits, about 12 of two million tasks have two wrong executions in an ordinary night.

**Cause.** A wrong mark used to cost a warning and some evictable checkpoints, and its criterion was chosen at that price. Retention raised the price without changing the criterion, and had no limit on space.

**Fix.** Two rules.
- A partition counts a step's tasks with failed audits, by whether an execution of each audit had the verified output. Faulty machines nearly always leave one right, and a date rarely does.
  While those tasks are the majority, and at least two, the step is not marked and nothing more of it is retained. The log has the counts of marked steps.
- A job's retained outputs of such steps take at most half of the median store's available space. The others get checkpoints. This also covers a step that really writes the time and outgrows the stores.

| Rejected unbuilt | Why |
| --- | --- |
| Retain only after a second such audit | A step whose other tasks pass by chance is noticed through exactly one. |
| Count first audits that pass | A date with a coarse resolution passes them too. |
| Run the task once more to confirm | A task that passes by chance would have to pass twice, and a day stamp would be cleared. |
| Free each output after its last consumer | A wrong mark would still send the whole step through the stores. |

**Cost.** Not measured. The first such output waits for one reply of a store. Beyond the limit, or in a step with more hardware faults than differing dates, an irreplaceable output has only a checkpoint.
Reused outputs have no limit, because a reused result may not commit without its bytes.

**Tests.** `test_retained_outputs_leave_half_of_the_space_to_the_results` and `test_audit_on_two_faulty_machines_is_outweighed_by_audits_on_one` in `tests/simulation/test_unreproducible.py`.

**Later.** The first rule also [ended the retention of steps that do write a date](corrupt-audits-end-retention.md). A marked step is now always retained.
