# The body of `if (defined(check.report))` ran after the check had failed

A model-run check of the clients found this.
Its samples were released. A command could likewise print `defined(check.report)` as true.

**Cause.** A required `File` counts as defined before its commit, and only unused inputs were searched for such references.

**Fix.** The [ordering by references](wdl-ordering-input-is-ignored.md) covers sections and used inputs. That entry has the cost.

**Test.** `test_condition_or_known_member_of_a_failed_call_releases_no_sample` in `tests/wdl/test_groups.py`.
