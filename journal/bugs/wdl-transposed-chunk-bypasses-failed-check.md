# A transposed row of chunks bypasses a failed check

A model-run check of the WDL fixes scattered over `transpose(flatten(chunk([a, b], 1)))`. A sample's report was published although its call of `b` had failed.

**Cause,** from reading: `chunk` drops `has_literal_items`, as `flatten` had. That flag is passed on function by function, so each fix has missed the next function.

**Fix.** The flag is gone. Dependencies record the outermost scatter whose iterations a value spans, and every merge and function keeps that depth.
The cells of a transposed row are independent only if no row of the operand spans a scatter as far out as the operand does. No function needs a case.
Eight more forms had the bug, among them `unzip`, `values`, `collect_by_key` and a scatter without calls.
Rejected on paper: inverting the flag, which again needs a list of functions, now of those that keep samples independent.

**Cost.** The cells of a row of `transpose(chunk(bams, 2))` now depend on each other, because it has the form of `transpose(chunk(flatten([a, b]), n))`. The time was not measured.

**Test.** The case `transposed_chunks`, `test_transposed_row_depends_on_each_cell_of_its_sample` and `test_transposed_samples_stay_independent` in `tests/wdl/test_ordering.py`.

**The depth was too coarse for scatters without calls.** A model-run check of the fix copied a member out of a matrix of samples and chromosomes with two nested scatters. Both had the depth of their
position, so one failed sample blocked every cell. Such a scatter now has the depth of the gathered array that it iterates over. Counting it as a level of its own was rejected on paper: a scatter over
columns would then look like one over samples. The same check saw that an inner scatter with calls over a gathered array joins its cells. That stays, because its items may be the samples; in that check it only cost a further job.

**Later.** If the inner scatter without calls iterated over a range or a constant, its cells were still joined, so one failed sample blocked the others. An iteration without calls over one sample's item now counts as that
sample's, as one with calls does. The case `transposed_copies` covers it.
