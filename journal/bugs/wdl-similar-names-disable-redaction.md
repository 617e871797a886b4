# Two similar names made every WDL export name all patients

A model-run check of the clients scattered over `Andersen`, `Høie` and `Håie`. The groups were `sample-0` and so on, so no name was redacted.

**Cause.** Items named their groups only if their forms in task ids were distinct, and both names become `H_ie`.

**Fix.** Only the names must be distinct. The label table gives each label a segment of its own, such as `H_ie_2`.
Rejected on paper: the group `Håie+2`, whose redaction would miss `Håie`; and a hash in each such segment, which changes every non-ASCII sample's paths.

**Cost.** Which name gets the number depends on their order, so an inserted sample can prevent reuse for a similar one. Not measured.

**Test.** `test_names_with_equal_id_segments_keep_their_groups` in `tests/wdl/test_groups.py`.

**The fix made a job invalid.** A model-run check of it let a declaration fail for both names in a scatter without calls, which claims no label. Their two failing placeholders had one id, so
the last job was refused and no deferred sample was released. All placeholders now get their ids from one function. The test is `test_failed_declarations_of_names_with_equal_id_segments_withhold_no_other_sample`.
