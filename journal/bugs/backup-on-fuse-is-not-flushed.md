# A finished backup on FUSE was not on the disk

A model-run check with other programs' filesystems found this. After a power cut, a backup that had exited 0 on a FUSE mount had lost its blobs.

**Cause.** The backup flushed with `syncfs`, which FUSE accepts and ignores.

**Fix.** Each blob and directory gets its own `fsync`, on 16 threads so that they share journal commits. `syncfs` is deleted
everywhere, also from the installation of etcd. A list of filesystems that honour it was rejected: a wrong entry loses data silently.

**The first fix was incomplete.** It flushed the blobs under their final names, just before the index. A model-run check then let the
disk reject writes for a while. The first backup failed, rightly. But Linux reports a writeback error once and marks the pages clean, so
the repeated backup hashed the page cache, found every blob intact, and exited 0 with nothing on the disk. A blob now gets its name only
after its flush has succeeded, as exported files always did.

**Cost.** One `fsync` for each blob; not measured.

**And that fix** deleted a killed backup's staged blobs, so a backup with a time limit could repeat the same 1,000 downloads for ever. The next backup now
flushes and keeps them; only a failed flush deletes them.

**Test.** `test_blob_is_named_only_after_its_own_fsync` in `tests/cluster/test_backup.py`.
