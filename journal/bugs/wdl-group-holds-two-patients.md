# One WDL group held two patients

A model-run check of WDL found this. Two scatters over `i in range(...)`, of cases and of controls, both had the group `i-0`,
whose export held both patients' files.

**Cause.** A label did not depend on its scatter. Equal file stems or names in two scatters collided likewise.

**Fix.** One table owns all labels of a run. A second scatter shares one only for an equal item in the same workflow, or for an
item made of that group's outputs; otherwise it gets `+2`. Separate labels for every scatter would have been simpler, but would
split a sample that passes through two scatters.

**Cost.** Not measured.

**Test.** `test_indexed_scatters_share_no_group` in `tests/wdl/test_groups.py`.

**Sample `1` and chromosome `1`** still shared a group, as a later model-run check suspected, so that sample's export held a joint call. A letter or a number of up to two digits,
which exports already treat as generic, is now shared only if both arrays derive from a common node or have the same text. Rejected on paper: requiring that for every name.
A second input that lists the samples to check would split each sample, which would be released without its check.
The test is `test_number_shares_a_group_only_if_both_scatters_have_one_source`.

**Chromosomes that were read from a sample's output** had a common node, and still shared. So did two members of one struct, and an array whose condition mentioned the samples.
`origins.py` now follows only the text of the items, and stops at a call's output, a read, a member and a nested collection. The cost is that a sample `1` whose call prints `1`
continues in the group `1+2`: nothing tells that from a chromosome. The test is `test_number_shares_a_group_only_if_its_text_has_one_origin`.

**That split numbered samples**, as the next model-run check suspected: with a second input that lists the samples to check, `1` was released although `1+2` failed. So was any sample whose check lay in
a subworkflow's own scatter. No rule tells a sample from a chromosome, so the groups keep separate exports, and each counts as incomplete until the other has succeeded. That costs a further job, which only reuses
results, and such groups are released no earlier; not measured. The test is `test_groups_of_equal_items_wait_for_each_other`.

**Origins by an expression's text split samples again.** A model-run check found that `sample.id` and `candidate.id` over one array were two origins, and that `pair.left` of `zip(samples, depths)`, the usual
filter, was a third. The export of `11` lacked its second stage, and one failure withheld unrelated scatters. An origin is now a declaration with a path of members, which is followed through pairs, structs and
maps. The tests are `test_origin_of_a_member_does_not_depend_on_the_scatters_variable` and six more cases of `test_number_shares_a_group_only_if_its_text_has_one_origin`.

The next check split `11` again, with `transpose(rows)[0]` against `row[0]`, and with a pair against its members: origins were compared for equality. Two now count as one if either is part of the other.
The cost is that a row selected from a literal, as in `[ids, chromosomes][0]`, counts as part of both arrays.
A third check split `rows[i][0]` from `rows[j][0]`: the same mistake with an index. One that varies with a scatter now matches any other (`test_origin_of_a_cell_does_not_depend_on_the_scatters_index`).
