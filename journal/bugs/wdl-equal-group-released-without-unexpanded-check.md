# A sample was released although its check in a separate group was never expanded

A model-run check of WDL found this. A second scatter checked the samples `1` and `2` by names that calls printed. One call failed, so the group `2+2` never existed, and `2` was released.
Ordinary names did the same with the checks in a subworkflow.

**Cause.** A scatter counted as continuing another one only if they shared a label, and `1+2` is not `1`.

**Fix.** That comparison includes the separate groups of equal items.

**Cost.** An unknown chromosome can withhold numbered samples. The time was not measured.

**Test.** `test_unknown_item_withholds_the_group_that_it_could_equal` in `tests/wdl/test_groups.py`.
