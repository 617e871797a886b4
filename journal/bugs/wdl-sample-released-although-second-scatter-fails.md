# A WDL sample was released although its check in a second scatter failed

A model-run check of the clients found this. The second scatter iterated over `glob("*.bam")[0]` of each sample, and got the groups `bam-0` and `bam-1` instead of the samples'.

**Cause.** A scatter was expanded as soon as its length was known. Unknown items have no names, and a label never changes.

**Fix.** If named groups exist and its items can be names, a scatter waits for them, which also defers those groups. If a failure leaves an item unknown, the scatter is expanded once
[no further job would help](wdl-failed-sample-blocks-selection.md), and only that item gets an index.

Rejected on paper: expanding only the known items, which would block a third scatter that indexes the second's outputs; and taking each item's group from the task that yields it,
which differs from the documented name once the item is known.

**Cost.** A further job for the calls of such a scatter that needed only the known part of an item. Their groups and directories get the documented names, so earlier results are not reused. Not measured.

**Test.** `test_scatter_over_globbed_files_continues_their_groups` in `tests/wdl/test_groups.py`.
