# A filtered CRAM file failed `samtools reheader -i`

A model-run check of the filters saw this once. Adding a comment gave "New header will not fit".

**Cause.** The filter dropped the padding of the header's container, because its size depends on the values that differ between executions.

**Fix.** The header gets padding of 10,000 bytes or half of its text, whichever is more, which is at least what htslib writes. That is the cost for each changed file.

**Test.** `test_cram_header_can_still_grow_in_place` in `tests/unit/normalize/test_consumers.py`.
