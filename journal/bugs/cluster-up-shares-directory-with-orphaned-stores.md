# Orphaned stores overwrote a new cluster

A model-run check of the stores and the operator's tools found this. After `rm -r DIR; cluster up DIR`, the old stores replaced
the new records.

**Cause.** A node locked its directory once and then wrote by path.

**Fix.** A store never replaces used records of another sink. Every node, of any role, checks its lock file four times a second,
locks a replacement, and exits if another node has it. Exiting whenever the lock file is gone was rejected, because a late mount
looks the same. For up to 0.25 s, only the records are protected. The cost was not measured.

**Test.** In `tests/cluster/test_store_replacement.py` and `tests/unit/store/test_record_file.py`.

**That was not enough.** In a second model-run check, an orphan wrote its records into the new, still empty directory before the new store
had locked it, and the new cluster listed the old jobs. The belief that a late mount looks like a deletion was wrong: a deleted directory has
no links. A node now exits when its directory is deleted (`test_store_exits_when_its_directory_is_deleted`).
At first it also exited when a copy of its earlier disk had taken the deleted directory's place, which an existing test of returning disks showed.
