# A backup to `a//c` could not be restored

**Found by.** A model-run check of backups. `backup "$ROOT/$NAME"` exited 0. `restore` found no backup, and the next backup blamed a concurrent one.

**Cause.** SeaweedFS stores such keys under `a/c`, and lists nothing under `a//c`.

**Fix.** `S3Prefix` removes empty and `.` directories from a prefix. It keeps the literal one if the server lists other objects there, because an earlier release wrote such keys to servers that keep them. A backup also fails unless its index is listed. Refusing the URL would have hidden those earlier backups.

**Cost.** Two listings, for such a URL only.

**Test.** `test_prefix_is_normalized_unless_it_has_objects` in `tests/unit/s3/test_prefix.py`.
