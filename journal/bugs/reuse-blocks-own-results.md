# Reused intermediates took the space of their job's results

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of the schedulers.

**How it showed.** A job with `--reuse` whose results needed 70% of the stores' space stopped at 61 of 80 tasks. 9f95422 finished it.

**Cause.** Only the job's success freed a retained output.

**Fix.** A log entry frees the outputs from which no uncommitted task could be recomputed, normally the entry that commits the last consumer. So a failed or cancelled job keeps only what `retry` may read.

| Difficulty | Answer |
| --- | --- |
| A committed consumer's output can be lost, and its recomputation reads the retained one | The search passes through consumers until it meets an output in the sink. A checkpoint does not stop it. |
| Those consumers may be in another partition | The producer asks for an `Obsolete`. The existing final `Consumed` would not do, because it trusts checkpoints. |
| Equal files in several outputs and partitions | A partition counts its own, and a store deletes a blob that no partition retains. |
| A later entry may retain a blob that a store is deleting | The store delays new pulls, renews its incarnation and reads the logs again before it deletes. |
| Small blobs share packs | A pack that is half empty is rewritten. The index's write-ahead log is truncated too: without that, retaining 36,000 tiny files [blocked a result](checkpoints-of-small-files-block-result-for-ever.md) again. |
| A full store refuses the entry that would free space | The entries of a job with retained outputs may use half of the reserve. |
| A batch of results commits only as a whole | Beside retained outputs, a batch takes at most a quarter of the available space. |
| A backup may miss a blob that was freed meanwhile | It continues from a newer image of the job. |

**Rejected unbuilt.** Giving up a retained output that is still needed when results wait. A cohort step that reads every reused output therefore still needs space for those and for the results before it.

**Cost.** `commit-batch` 5 and `published-list` 3. A store renews its incarnation up to every 2 s for each job that frees blobs, which repeats the commits in flight. Time was not measured.
What another partition consumes in a failed job's last second stays until `retry` or `delete`.

**Tests.** `test_reused_intermediate_leaves_its_space_to_results_after_its_last_consumer` and the tests after it in `tests/simulation/test_reuse.py`, and `tests/cluster/test_store_freeing.py`.
The simulator checks every freed output against the job's graph.
