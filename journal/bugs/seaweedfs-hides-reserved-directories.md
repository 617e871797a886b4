# A prefix on SeaweedFS lacks the objects below `*.versions/` and `.uploads/`

**Found by.** A model-run check of buckets. The server stores and serves such objects, and a job on their prefix succeeded without them.

**Cause.** SeaweedFS 4.18 reserves those directory names, and omits them from listings.

**Open.** ListObjects, ListObjectsV2 and ListObjectVersions all hide them, with and without a delimiter, and even if the prefix is the directory itself. Only a request with the object's own name finds one,
so a client cannot tell that anything is missing. Name such an object as a source of its own. A backup fails if its index is not listed, and `verify` asks for each expected file that is not.

**Test.** `test_prefix_has_the_objects_of_reserved_directories` in `tests/unit/s3/test_source_objects.py` is expected to fail.
