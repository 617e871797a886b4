# A delayed PUT replaced the file of a later export

**Found by.** A model-run check of buckets. A proxy held one PUT, which the client repeated, and delivered it after a corrected job had been exported to that prefix. The new ledger then lay beside the old file.

**Cause.** Small files and copies were unconditional writes, on the assumption that all writes of a key are equal. Two jobs can have the same paths.

**Fix.** A single PUT or copy has `If-None-Match`. An existing object is replaced only by a multipart upload, whose requests have no effect once it has ended. `If-Match` would not do: an ETag returns with its content, so exporting A, B and A again would let a late B win.
A second check killed an export during its completion, and refused the next one's abort. So a completion also names the ETag that it replaces, or an absent key.

**Cost.** Replacing a small file takes six requests instead of one.

**Test.** `test_late_write_replaces_no_later_one`, `test_late_completion_of_a_killed_writer_replaces_nothing` and `test_unchecked_copy_replaces_nothing` in `tests/unit/s3/test_prefix.py`.
