# `renew` from a backup of the authority cut off the moved stores

The renewal exited 0, and the cluster did not form at its next restart. Likewise, a key from `add-user` could be revoked from its first moment. A model-run check of the operator's commands found the first, and reading found the second.

**Cause.** Both commands used the membership in `authority.json`. The etcd certificate then lacked the new hosts, and the key had a version from before its name's revocation.

**Fix.** Both first read the record of the stores' majority, and ask the schedulers if no store answers. If the cluster is down they use the file's, and say that the command must be repeated if that is old. A repetition needs only the stores' processes, not their quorum.

**Test.** `test_files_from_an_old_copy_of_the_authority_have_the_membership_of_the_stores` in `tests/faults/test_membership.py`.
