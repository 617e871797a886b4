# `renew` refused to replace a damaged file while the stores ran

One empty `users/*.json` made `renew` and `add-user` exit 2. No release had this. A model-run check of [the merged membership](../membership-merging.md) found it.

**Cause.** Reading the stores' record also updated every generated file, which decodes them.

**Fix.** That step writes only `authority.json`. Each command then writes its own files.

**Test.** `test_files_from_an_old_copy_of_the_authority_have_the_membership_of_the_stores` in `tests/faults/test_membership.py`.
