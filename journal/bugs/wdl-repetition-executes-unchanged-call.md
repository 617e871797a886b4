# A repeated WDL run executed an unchanged call again

A model-run check of WDL found this. `report` came `after` `filter`, and each needed a value. In the first run the values committed apart, so `report` waited for `filter` and had no edge.
In the repetition both values were reused at once, so it got an edge. Reuse compares a task's inputs, which include those edges.

**Cause.** The rule "an edge only if both are in one append" was meant to be independent of timing, but which calls share an append depends on it.

**Fix.** An appended call that a reusable job has committed repeats that job's edges. It waits for a prerequisite that had none, and gets an edge from a committed one that had.

The first version repeated every earlier input. A model-run test corrected a swap of two samples, and the new ledger still listed the other patient's call. An edge is now repeated only
if the call was seen to reference that task. One behind a pending condition may therefore still run again.

| Option | Problem |
| --- | --- |
| Edges only in the first submission | Behind a condition, each subworkflow would wait for the last one's commit, and the stores would keep all of its outputs. |
| An edge from every referenced call, committed or not | Reuse would then depend on each file of a gate, and not only on its value. |
| Let reuse ignore edges that only order | A commit checks the digests of all its inputs, so that changes the commit protocol. |

**Cost.** A run with appends reads the records of the jobs that it reuses once. Not measured.

**Tests.** `test_reuse_does_not_depend_on_which_values_commit_together` and the next one in `tests/wdl/test_continuation.py`.
