# Three differences from the WDL specification

A model-run check of WDL showed these, of which the manual admitted the first. A report was released although the check that it
came `after` had failed. A `File?` that was a directory became null. A date in an unused `File?` failed its call.

**Cause.** `after` was ignored, the existence check did not tell another type from absence, and only required files were discarded
when unused.

**Fix.** The tasks named in `after` become inputs, which orders the commits and still speculates. If the predecessor has an output
that can still fail to evaluate, the call waits for a further job. A constant output is unknown until its task commits. The other
type is an error, and an unused `File?` is not kept.

This fix did not make a call wait for the other items of a gathered array or the other calls of a subworkflow. Those edges would let
one bad sample block the others, and would stage every file of the subworkflow. The [later rule](wdl-ordering-input-is-ignored.md)
waits for a subworkflow without edges.

**Cost.** The predecessor's files are staged, and `after` or a constant output may take a further job. Not measured.

**Test.** `test_call_is_blocked_by_its_failed_predecessor` in `tests/wdl/test_groups.py`; `test_invalid_path_is_an_error` and
`test_unused_optional_output_is_not_audited` in `tests/wdl/test_task_outputs.py`.
