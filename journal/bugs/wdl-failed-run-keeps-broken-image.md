# A failed WDL run kept its broken image

A model-run check of WDL suspected this from reading the code. After the image was repaired and pushed, the repetition used the
old digest.

**Cause.** `images.json` applied to every continuation.

**Fix.** A repetition after a failure resolves the names again, and keeps a digest only if the registry supplies none. Reuse
compares image ids, so versions do not mix. An interrupted run keeps its digests.

**Cost.** If a tag has moved, all of its calls run again. Not measured.

**Test.** `test_repetition_of_a_failed_run_uses_the_repaired_image` in `tests/wdl/test_command.py`.
