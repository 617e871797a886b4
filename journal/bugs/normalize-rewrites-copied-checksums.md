# `normalize` rewrote a copy of an input's MD5SUMS

A model-run check of the filters saw this once. A task unpacked a dated VCF and copied the supplier's list of checksums, which was released with another digest.

**Cause.** Copies of inputs were exempt from the filters, but not from following a changed file. A copied index was relocated likewise.

**Fix.** Leaving only the list alone would have made it stale. But a file whose digest is in an input is the same in both executions, so it needs no filter. The outputs are
filtered again without it. If only its uncompressed content is listed, its gzip time is still overwritten.

The first fix also spared a file whose index equalled an input. A model-run check found that every VCF without records has the same index, so such a sample failed all its audits.
An index is therefore still relocated, which keeps it valid (`test_file_is_filtered_although_its_index_equals_an_input`).

**Cost.** Such a task filters its other outputs twice.

**Test.** `test_file_that_a_copy_of_an_input_describes_is_unchanged` in `tests/unit/normalize/test_checksums.py`.
