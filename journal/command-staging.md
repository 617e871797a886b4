# Staging files like a plain directory

Superseded by [a real directory](real-directory.md). This design runs at 903259a.

Both executions of an attempt are staged alike, so a tool that misreads the staging passes the audit. External files
were symbolic links, which `find -type f` skips and `tar` stores as links. Inputs were hard links to the cache, so
staging one task changed the ctime that another task's `tar` was watching, and equal files shared an inode.

## Options

Only the last two were built. The others were rejected on their known behaviour.

| Option | Problem |
| --- | --- |
| Copy everything | A 100 MB reference for each 90 ms command. Kept for unconfined commands, which have no mount namespace. |
| One hard link per concurrent reader, from a pool of copies | A copy of each reference per slot, on disk and in the page cache. |
| overlayfs over a tree of hard links | It shows the lower inode's ctime and link count, and its upper directory cannot be on NFS or a container's overlay. |
| A read-only bind mount for each file | `mv`, `rm`, `gunzip` and `sed -i` fail with EBUSY. |
| The same, used from another mount namespace (chosen) | See below. |

Linux refuses to rename or unlink a mount point only for a caller in the mount's own namespace. The supervisor keeps the
sandbox's namespace open, joins the launcher's, and calls `chroot` on the sandbox's root. A mounted file then moves and
disappears like any other, has one link, and never changes its ctime.

The costs:

- `mv reads.fq out` moves an empty mount point. Collection maps its inode back to the source. A second link keeps the
  inode allocated, or a new output could reuse its number after `rm` and be taken for the input.
- The mount table is empty. `df` without a path fails. Java's `Files.getFileStore` reads `/proc/mounts`, so a generated
  table covers that link.
- A process in a chroot cannot create a user namespace.

## What the differential test changed

The first version kept `inputs/` as one read-only mount, on the guess that a write there fails loudly. It does not:
`bash -e` ignores the failures of `find -exec`, of `a && b` and of background jobs. Five such scripts released unedited
or empty results, and twelve more, such as `samtools index`, failed. Inputs are now staged like external files.

| Silent difference | Response |
| --- | --- |
| `find -exec gzip -k` in a directory that is one mount | The supervisor sees the EROFS message, and the command starts again with a mount per file. |
| `find -exec ln` | Likewise after EXDEV, with copies. |
| rsync and `filecmp` take files of equal size and time for equal | Different small files of one size are dated a second apart. Large ones would have to be copied, and are not. |
| `latest -> batch1` in an external directory doubled every read | Such a link stays a link. |
| `ls -t` and `-nt` on stored files | Unchanged. Pinning times would make a `touch` or a fresh checkout a different job. |
| `sort -o f f && ...` on an input | Inputs stay read-only, as documented. An EROFS message that names one fails the task. |

Failing the task on the first two messages was the alternative to a restart. But tools that fail to write an index often warn
and continue correctly, and a confined command has no side effect, so a restart is always safe. A command that discarded
both the message and the exit status was still missed, so [interception](command-interception.md) replaced the messages.
[Times](command-timestamps.md) were revisited too.

## In-place directories

Wall time of one execution, at a load average of about 20. Medians of three with the hashes cached, except the last cell,
which is one run. Most of a single mount's time is the check of each file before and after.

| Files | A bubblewrap mount per file | One mount | A supervisor mount per file |
| --- | --- | --- | --- |
| 1,000 | 4,442 ms | 95 ms | |
| 3,200 | Refused | 188 ms | 640 ms |
| 100,000 | Refused | 4.8 s | 14.2 s, half of them copied |

The worker infers the directory from the pinned paths, so stored jobs need no new field. It uses one mount only if the
directory holds exactly the pinned entries, and discards the execution if an entry appears meanwhile.

## Shared directories

A large stored directory is copied once per worker into a tree, which each execution mounts. That alone left 262 ms per execution
for 5,000 files, because the executor still expanded the manifest and pinned and checked every blob. It now skips that while
the tree exists, and such a task costs what an empty one does (18.5 against 20.7 ms; `benchmarks/launch.py`, one run at a
load average of 83, and the earlier figure at 200). An in-place directory needs one `lstat` per entry before and after, 65 ms in all.

## Links in outputs

The host must not follow a link that a command made, since `ln -s /etc/shadow out` means another file there. Collection
resolves each segment itself, against the paths that the command saw.
