# A sample that was named like a call failed the WDL run

A model-run check of WDL scattered over `gatk.vcf`, the output of a call `gatk`. The append with `gatk/annotate` was refused in every repetition.

**Cause.** An append may have no id below an earlier one, and the segments of groups did not avoid the ids of calls outside the scatter.

**Fix.** Those ids are reserved before the expansion, so the tasks lie in `gatk_2/`. The group keeps its name.

**Cost.** Such a sample's ids change, also in a workflow without an append.

**Test.** `test_sample_may_have_the_name_of_a_call` in `tests/wdl/test_paths.py`.
