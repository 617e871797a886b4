# A command from a copy of the authority undid a revocation

`revoke alice` returned. Later `revoke bob` ran from a backup of the directory, failed twice because the stores were unreachable, and succeeded the third time. Alice could then delete another user's job. A model-run check of the operator's commands found it.

**Cause.** Each failed command signed one more version without any store's answer, and the greatest version replaced the record, whatever it lacked.

**Fix.** Nothing is signed before a majority of stores has answered, and a version replaces another only if it contains its changes. The first rule alone passes the reproduction, but not an offline change from the backup. See [membership-merging.md](../membership-merging.md).

**Cost.** While no majority of stores is reachable, `revoke` changes nothing. It used to reach the minority.

**Test.** `test_old_copy_of_the_authority_signs_nothing_without_the_stores_and_undoes_nothing` in `tests/faults/test_membership.py`, and `test_later_record_of_another_copy_of_the_authority_undoes_no_revocation` in `tests/unit/net/test_membership.py`.
