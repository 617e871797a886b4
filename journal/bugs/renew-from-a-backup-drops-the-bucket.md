# `renew` from a backup of the authority dropped the bucket

`authority.json` came from a backup that was older than `add-bucket`. A repeated `add-bucket` exited 0, and the next `renew` wrote every file without the bucket. After their restart the stores were `ready`, and no large result could be read. A model-run check of the operator's tools found it.

**Cause.** `add-bucket` wrote `authority.json` only if a node's file lacked the bucket. And like [the membership](renew-from-a-backup-cuts-off-a-moved-store.md), the bucket in that file is only a cache, which `renew` trusted.

**Fix.** `add-bucket` compares `authority.json` itself. A bucket is never removed, so `renew` takes it from wherever it is known: the stores' majority, or the `store.json` that it replaces.

**Test.** `test_renewal_from_an_authority_without_the_bucket_keeps_the_bucket` in `tests/faults/test_membership.py`.
