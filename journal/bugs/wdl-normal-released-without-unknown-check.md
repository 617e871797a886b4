# A normal was released without a check whose item was unknown

A model-run check of WDL found this. Each tumor's call printed the name of its normal, and a third scatter checked those names. Every tumor's call failed, and `N1` was released unchecked.

**Cause.** A regression of the [rule that spares unrelated scatters](wdl-sample-released-although-second-scatter-fails.md). It assumed that an item continues its producer's group, but a `String` can name any group.

**Fix.** If the items can hold a string and no known item names a group, every named group is withheld.
Rejected on paper: withholding them also if some items are known, because one failed tumor would again withhold all normals.

**Cost.** Such a run also withholds unrelated samples until a repetition succeeds. The time was not measured.

**Test.** `test_scatter_without_a_known_string_withholds_every_named_group` in `tests/wdl/test_groups.py`.
