# A source that was restored byte for byte failed every `retry`

**Found by.** A model-run check of buckets and sources. Another tool had uploaded it with other parts, or its version id was new.

**Cause.** A worker always read with the submitted ETag or version id.

**Fix.** A missing version falls back to the ETag. If that differs, the worker reads the object anyway and computes the submitted ETag from the bytes (`s3/etags.py`), so no other content passes.
An ETag has only the number of parts, so up to four part sizes in whole MiB are tried. An object under SSE-KMS, whose ETag is no MD5, must still be submitted again.

**Cost.** A changed object is read in full before its task fails.

**Test.** `test_restored_object_is_read_only_if_it_has_the_submitted_bytes` in `tests/unit/s3/test_source_objects.py`.
