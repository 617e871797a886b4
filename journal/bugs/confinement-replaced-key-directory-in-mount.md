# Replacing a key's directory inside a mount shows the key to running commands

**Open. No fix has been tried.**

[The fix for renewed keys](confinement-renewal-unmasks-worker-key.md) left this case out. The worker's key lies in a directory below one of a job's `mounts`. The host renames that directory
and moves another to its path. A command that is already running can then read the new key.

**Cause.** In a user's mount only the key file's own directory is rebuilt, and the mask moves with it.

**Test.** `test_key_whose_directory_is_replaced_in_a_mount_stays_masked` in `tests/unit/executor/test_confinement.py` is expected to fail. Its first versions looked for the key in the output and in the report.
Both were discarded because the mount had changed, so it reads a file of the running command. Whether some replacement lets the key reach a result was not examined.
