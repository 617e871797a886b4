# `move-store` stopped the store and then failed on full disks

The moved store exited, and every repetition exited 3. A model-run check of full disks found it.

**Cause.** The record was saved through a new temporary file, although the manual listed it among the files with a spare. And it was relayed before any store had shown that it could save one.

**Fix.** A store reserves the file and its spare at its start, and replaces it through `spare_files`. An end marker separates the record from the padding. The step that reads the majority's record makes each process write the file once, so a store that cannot fails the command before anything is signed.

**Cost.** 64 KiB in each data directory.

**Test.** `test_store_is_moved_while_every_disk_is_full` in `tests/cluster/test_membership_commands.py`.
