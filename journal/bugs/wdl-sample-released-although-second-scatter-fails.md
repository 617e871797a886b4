# A WDL sample was released although its check in a second scatter failed

A model-run check of the clients found this. The second scatter iterated over `glob("*.bam")[0]` of each sample, and got the groups `bam-0` and `bam-1` instead of the samples'.

**Cause.** A scatter was expanded as soon as its length was known. Unknown items have no names, and a label never changes.

**Fix.** If named groups exist and its items can be names, a scatter waits for them, which also defers those groups. If a failure leaves an item unknown, the scatter is expanded once
[no further job would help](wdl-failed-sample-blocks-selection.md), and only that item gets an index.

Rejected on paper: expanding only the known items, which would block a third scatter that indexes the second's outputs; and taking each item's group from the task that yields it,
which differs from the documented name once the item is known.

**Cost.** A further job for the calls of such a scatter that needed only the known part of an item. Their groups and directories get the documented names, so earlier results are not reused. Not measured.

**Test.** `test_scatter_over_globbed_files_continues_their_groups` in `tests/wdl/test_groups.py`.

**The fix withheld unrelated samples.** A later model-run check found that one failed tumor kept every normal of another scatter from being released, because the unknown item could have any name.
It now withholds only the groups of scatters that share a group with this one, or that yield its array; all groups if there is no such scatter.
Rejected on paper: all transitive dependencies, which include the normals if the tumors use a panel of them; and the unknown item's prerequisites, which name no task if its call was never expanded.
The test is `test_unknown_item_withholds_no_group_of_an_unrelated_scatter`.
