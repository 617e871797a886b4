# Replacing a key's directory inside a mount shows the key to running commands

[One sandbox](../one-sandbox.md) has replaced the masks. 2a12099 has their code.

**Fixed, except on hosts without tracing.** There a running command may read the key until the next sample, but its outputs and its report are discarded.

[The fix for renewed keys](confinement-renewal-unmasks-worker-key.md) left this case out. The worker's key lies in a directory below one of a job's `mounts`. The host renames that directory
and moves another to its path. A command that is already running can then read the new key.

**Cause.** In a user's mount only the key file's own directory is rebuilt, and the mask moves with it.

**First fix.** Every directory from the mount down to the key is rebuilt, as in system directories. The replacements are ordinary directories of the execution, so they have the mount's device.

| Rejected on paper | Reason |
| --- | --- |
| Rebuild them in a tmpfs, or on another filesystem | `find -xdev`, `du -x` and `rsync -x` would silently skip the whole mount. A wrong result in plain use is worse than this exposure, whose result is discarded. |
| An overlay of the mount | It does not show the mounts below it. |
| Landlock | Not every host enables it, and it forbids a command's own mounts. |

A private directory that holds the data directory, as a local cluster's does, is left out: replacing it ends the worker's executions.

**Cost.** Only for a mount that contains a key: one bind mount for each entry of those directories, and a new supervisor for each command.
The first version had no bound on the entries, and a model-run check of the fix found that four tasks beside 40,000 files took 49 s instead of 3 to 4 s. With 101,000, none had committed after 100 s.
That was worse than the exposure, so such a mount is masked as before (`test_large_directory_above_a_key_gets_no_mount_for_each_entry`).

**Second fix.** That left large directories, and mounts on another filesystem than the data directory. Their masks can still move, so the tracer guards them. In the sandbox a private path
is a device or an empty directory, and any regular file at or below one is therefore a key. The tracer refuses an `open` of that inode. The host can also replace the directory during the call, as can
another NFS client, so the descriptor is checked before the call returns. If it is a key's, the command is killed and nothing of it is reported.

| Rejected on paper | Reason |
| --- | --- |
| Refuse such a mount | A shared directory with the configuration in it, beside local scratch space, is an ordinary layout. |
| Compare paths instead of inodes | A command's own bind mount gives the key another path. |
| Delete the first fix | Hosts without tracing would lose it. |

With such a mount each `open` stops twice, also in an image. That was not measured.

**Without a tracer** no further mechanism was found. The supervisor looks at the masks once more after the last process has ended, so what a command has read reaches no output or log.

Landlock was tried outside the worker, with a rule for each entry beside the key's path. It refused a new key. But a rule covers everything below its directory, so no ancestor of the key can have one:
the process could not read a file that it had created in the stand-in for `/`, and its `mount` failed with `EPERM`. Working commands would fail to prevent a read that reaches no output.

| Rejected on paper | Reason |
| --- | --- |
| Seccomp notifications for `open` | A handled signal then fails an `open` with `EINTR`, and a host that forbids ptrace does not let the supervisor read the path. |

**A worse variant** turned up in writing this. After `mv keys previous` or `mv worker.json worker.json.old`, every later command could read the old key, which is still valid, and commit it.
The worker now holds a descriptor of each private path, and also masks wherever that leads. Older keys and copies are [found by their content](renamed-key-masks-are-wrong.md).

**Tests.** In `tests/unit/executor/test_confinement.py`: the four `test_key_whose_directory_is_replaced_*`, of which the one without tracing is expected to fail,
`test_command_that_opens_a_replaced_key_is_killed` and `test_key_that_is_renamed_in_a_mount_stays_masked_for_later_commands`. The first versions looked for the key in the output and in the report.
Both were discarded because the mount had changed, so they read a file of the running command.
