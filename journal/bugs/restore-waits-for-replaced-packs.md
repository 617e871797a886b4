# `restore` waited for packs that a backup had replaced

**Found by.** A model-run check of backups, on a server that listed a lost volume's keys but answered their GETs with HTTP 500. The next `backup` copied the blobs to a new pack. Every later `restore` then printed nothing for minutes: 300 s for each old table and 300 s for its pack, 8 at a time.

**Cause.** A job's tables were all read before the first blob, and a restore waits for an unserved file as for an outage.

**Fix.** A restore first asks for each table once. It waits for the unserved ones only when it needs a blob that is neither in another pack nor loose.
Letting `backup` delete them was rejected: the error may be temporary, and an earlier backup may need a freed cut that only they have.

**Cost.** While a job has an unreadable table, its restore sends one more HEAD for each loose blob.

**Test.** `test_restore_waits_only_for_unserved_packs_that_it_needs` in `tests/cluster/test_backup_packs.py`.
