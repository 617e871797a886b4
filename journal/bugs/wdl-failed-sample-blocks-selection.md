# One failed sample blocked a whole WDL scatter over `select_all`

A model-run check of the [ordering by references](wdl-ordering-input-is-ignored.md) found this. If a failed sample's item held a value that is read from
its result, a scatter over `select_all`, `flatten` or `as_map` of the gathered array never started for the other samples.

**Cause.** Those functions had a value only if every item had one.

**Fix.** Their unknown results now have partial items (`wdl/partial_collections.py`): the known ones in order, with a gap for each unknown one. A scatter iterates over
the known ones, a map yields known keys, and the scatter's own outputs are partial again. Everything else still sees an unknown value, so no cohort call takes a part for the whole.
A node may use partial items only when a further job would have the same calls, and one node at a time, in the order of evaluation.

Rejected on paper:

- Treating a struct with an unknown member as not `None`. It misses the usual form, `if (qc.depth > 30) { call ... }`, and would name the groups of every successful run by index.
- Using partial items from the start. An item that becomes known later changes labels and so task ids, and a released group could then hold another sample.
- Indexing partial items like ordinary ones. A gap may be empty, so `select_all(x)[1]` would depend on the wrong sample.

**Wrong guess.** The first tests put the samples' values into an array literal, and stayed blocked. A literal depends on all of its operands, as the specification says; only a gathered array keeps them apart.

**Cost and limits.** After a failure, one further job and expansion for each such scatter or lookup; not measured. Successful runs submit the same jobs. `length`, an index and `zip` of a partial array
stay blocked. If the scatter continues named groups, one without a known item is not released, because the missing item could be its own.

**Tests.** `tests/wdl/test_partial_collections.py`, and `test_failed_sample_does_not_block_a_scatter_over_select_all_of_read_values` in `tests/wdl/test_groups.py`.
