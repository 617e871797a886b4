# An export to a bucket released a damaged object

**Found by.** A model-run check of buckets. After one bit had flipped on the server's disk, an export to a directory exited 3. An export and a backup to `s3://` exited 0 with the damage.

**Cause.** The copy inside the server was trusted if its source still had the metadata of its one write.

**Fix.** As for [an encrypted bucket](encrypted-bucket-exports-wrong-bytes.md). The upload that replaces the deleted copy finds no intact source, so the command names the file and exits 3. An unchecked copy never replaces an object, which may be the last intact one.

**Cost.** The same download.

**Test.** `test_damage_at_rest_is_repaired_or_reported` in `tests/cluster/test_s3_checks.py`.
