# An offline change from a backup told the operator to copy an outdated `etcd/`

The certificate lacked the hosts of two moved stores, and the cluster did not start. No release had this. A model-run check of [the merged membership](../membership-merging.md) found it.

**Cause.** The new notice named `etcd/` for every change, although only a moved store needs it. And the command asked the schedulers only after writing the files.

**Fix.** Only `move-store` names `etcd/`, for the moved store. An offline change first takes the schedulers' record, which also gives it the addresses at which no store may answer.

**Test.** `test_files_from_an_old_copy_of_the_authority_have_the_membership_of_the_stores` in `tests/faults/test_membership.py`.
