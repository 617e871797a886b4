# A normal was released without a check whose item was unknown

A model-run check of WDL found this. Each tumor's call printed the name of its normal, and a third scatter checked those names. Every tumor's call failed, and `N1` was released unchecked.

**Cause.** A regression of the [rule that spares unrelated scatters](wdl-sample-released-although-second-scatter-fails.md). It assumed that an item continues its producer's group, but a `String` can name any group.

**Fix.** If the items can hold a string and no known item names a group, every named group is withheld.
Rejected on paper: withholding them also if some items are known, because one failed tumor would again withhold all normals.

**Cost.** Such a run also withholds unrelated samples until a repetition succeeds. The time was not measured.

**Test.** `test_scatter_without_a_known_string_withholds_every_named_group` in `tests/wdl/test_groups.py`.

**Some known strings** had the same effect, as reading the code suggested: with `T1` printed by one tumor and the other failed, `N1` was released although the missing string could be `N1`.
If a scatter continues some groups, and its strings have an origin that the items of those groups lack, the groups of every scatter over strings are now withheld. A filter that only repeats the
tumors' names still spares the normals. The test is `test_unknown_string_withholds_each_group_that_it_could_name`.

**No known string names a group.** At first nothing was then withheld, because such a scatter cannot be told from one over the read groups that each sample prints, and one failed sample would withhold all others.
That inference released a sample early, so it is deleted: a scatter with a missing item withholds the groups that it could name, whatever its known items are. The only exception needs no guess. If the known items do not
have distinct names, no further item can make them distinct, so the iterations are numbered and join no group. The feared cost is real for distinct printed strings, and lasts until a repetition succeeds;
no other test of the package depended on the inference. The case `known_string_names_no_sample` was the expected failure.

**An edited name counted as a repetition.** A model-run check derived a patient's name with `sub(sample, "_relapse$", "")`. `Bob_relapse` failed, and `Bob` was released without its report. An origin now records
each expression that does more than select text, so such names withhold every group that they could name. The cost is that a failure then withholds unrelated groups of strings. Two more cases of the same test show it.
