# A WDL sample was released before an unneeded operand failed

A model-run check of the clients declared `select_first([given, 1000 / count.reads])`. The first job released a sample without reads, and the second failed it.

**Cause.** The value was known before its second operand. For a known value, only unconditional reads were checked. A task's outputs and the known parts of an unknown value were not checked at all.

**Fix.** All three now check each pending operand that a later expansion will evaluate.

**Cost.** Such a sample is released by a further job, unless the operand cannot fail. The operands are evaluated once more. Not measured.

**Test.** The cases `INNER` and `OUTPUT` of `test_sample_is_not_released_before_a_pending_division_fails` in `tests/wdl/test_groups.py`.
