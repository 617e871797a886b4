# A transposed row of chunks bypasses a failed check

A model-run check of the WDL fixes scattered over `transpose(flatten(chunk([a, b], 1)))`. A sample's report was published although its call of `b` had failed.

**Cause,** from reading: `chunk` drops `has_literal_items`, as `flatten` had. That flag is passed on function by function, so each fix has missed the next function.

**Open.** No fix was tried. The flag should survive by default, and be dropped only where items are known to be separate samples.

**Test.** The case `transposed_chunks` in `tests/wdl/test_ordering.py` is expected to fail.
