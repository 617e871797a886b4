# A WDL sample was released without a file of a struct

A model-run check of the WDL fixes found this. The struct held a literal name and another output that came from `glob`. A
further job published the latter.

**Cause.** The [first fix for early releases](wdl-sample-without-its-last-calls-is-released.md) reused the search for files to
keep as the list of files that a value can hold. That search skipped a reference to another output, whose files are kept anyway.

**Fix.** The search follows the reference. Through a member it yields only candidates, which defers the release. Likewise, an
index into an unknown array selects a glob's match only if the item is a file.

**Cost.** Not measured.

**Test.** `test_group_is_released_with_the_output_that_a_pair_refers_to` in `tests/wdl/test_groups.py`.
