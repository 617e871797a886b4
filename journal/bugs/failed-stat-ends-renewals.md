# One failed `stat` ended a node's renewals

After its configuration's mount was disconnected for 4 s, a node never loaded a renewed certificate. A model-run check of [the merged membership](../membership-merging.md) found it.

**Cause.** `follow_renewals` ignored only `InvalidInputError`, so an `OSError` ended its task unobserved.

**Fix.** It ignores both, and touches the file only in a thread.

**Test.** `test_running_client_loads_its_renewed_certificate` in `tests/cluster/test_certificates.py`.
