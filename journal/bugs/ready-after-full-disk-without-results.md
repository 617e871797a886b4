# A store that had been full was `ready` without the results that it missed

**Found by** a model-run test of the operator's tools. An earlier attempt had missed it, because 40 MB are copied too quickly; this one limited the link to 50 Mbit/s.

**How it showed.** One second after its space was freed, the store was `ready` with 0 of 30 results. An operator who then replaces the next store leaves one copy.

**Cause.** `ready` required a complete repair only since the last loss of contact.

**Fix.** It also requires one since the disk last refused a commit's or a repair's blobs, whether it was full, failing or hanging. The store serves meanwhile.

**Cost.** In that case the store was `ready` after 26 s, with all 30 results.

**Test.** `test_store_that_was_full_is_ready_only_with_the_results_that_it_missed` in `tests/cluster/test_full_disks.py`.
