# An export on FUSE left empty files beside an intact ledger

A model-run check with other programs' filesystems found this, after a power cut that followed an export of more than 200 files.

**Cause and fix.** Above 200 files the export used `syncfs`; see `backup-on-fuse-is-not-flushed.md`. The threshold is deleted. Files that a
repeated export keeps are flushed too, because their writer may not have done so.

**The same mistake elsewhere.** A followed ledger was flushed only at its end, so it could be empty after a power cut although groups had
been announced. It is now flushed before each announcement.

**Cost.** One `fsync` for each file and directory; not measured.

**Tests.** `test_every_exported_file_and_directory_gets_its_own_fsync` and `test_followed_ledger_is_flushed_before_a_group_is_reported` in
`tests/cluster/test_exports.py`.

**After a write error,** a repeated `--follow` read its ledger's lines from the page cache and wrote nothing, as the backup had. It now writes the
existing content again in place. Truncating was rejected, because the ledger may be the last copy. A resumption costs one write of the ledger
(`test_resumed_ledger_is_written_again`).
