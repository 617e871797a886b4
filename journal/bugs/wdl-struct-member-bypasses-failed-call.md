# A member of a failed WDL call's struct reached a released report

A model-run check of the clients found this.
A check returned its input and a file of its own in one struct, and the report took only the input.

**Cause.** One file of the call made the whole value known in advance, but the other member gave no edge to the call.

**Fix.** The [ordering by references](wdl-ordering-input-is-ignored.md) does not look at values. That entry has the cost.

**Test.** `test_condition_or_known_member_of_a_failed_call_releases_no_sample` in `tests/wdl/test_groups.py`.
