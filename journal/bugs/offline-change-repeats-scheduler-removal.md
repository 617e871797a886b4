# An offline change from a backup removed a scheduler again

The backup was from between `remove-scheduler` and `add-scheduler` of one name. After `revoke --offline`, that scheduler exited, and no job ran. No release had this. A model-run check of [the merged membership](../membership-merging.md) found it.

**Cause.** A removal counted with the version of its record, which every later change raises.

**Fix.** `removal_versions` keeps the version of each removal.

**Test.** `test_later_change_from_an_old_copy_does_not_repeat_the_removal_of_a_scheduler` in `tests/unit/net/test_membership.py`.
