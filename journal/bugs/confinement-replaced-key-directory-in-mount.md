# Replacing a key's directory inside a mount shows the key to running commands

**Fixed where the mount and the worker's data directory share a filesystem, and the directories down to the key have at most 2,000 entries. Otherwise open.**

[The fix for renewed keys](confinement-renewal-unmasks-worker-key.md) left this case out. The worker's key lies in a directory below one of a job's `mounts`. The host renames that directory
and moves another to its path. A command that is already running can then read the new key.

**Cause.** In a user's mount only the key file's own directory is rebuilt, and the mask moves with it.

**Fix.** Every directory from the mount down to the key is rebuilt, as in system directories. The replacements are ordinary directories of the execution, so they have the mount's device.

| Rejected on paper | Reason |
| --- | --- |
| Rebuild them in a tmpfs, or on another filesystem | `find -xdev`, `du -x` and `rsync -x` would silently skip the whole mount. A wrong result in plain use is worse than this exposure, whose result is discarded. |
| An overlay of the mount | It does not show the mounts below it. |
| Landlock | Not every host enables it, and it forbids a command's own mounts. |

A private directory that holds the data directory, as a local cluster's does, is left out: replacing it ends the worker's executions.

**Cost.** Only for a mount that contains a key: one bind mount for each entry of those directories, and a new supervisor for each command.
The first version had no bound on the entries, and a model-run check of the fix found that four tasks beside 40,000 files took 49 s instead of 3 to 4 s. With 101,000, none had committed after 100 s.
That was worse than the exposure, so such a mount is masked as before (`test_large_directory_above_a_key_gets_no_mount_for_each_entry`).

**Tests.** `test_key_whose_directory_is_replaced_in_a_mount_stays_masked` in `tests/unit/executor/test_confinement.py`. `test_key_whose_directory_is_replaced_on_another_filesystem_stays_masked` is expected to fail. The first versions looked for the key in the output and in the report.
Both were discarded because the mount had changed, so it reads a file of the running command. Whether some replacement lets the key reach a result was not examined.
