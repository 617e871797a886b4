# Noticing a change of a copy

Commands run on [copies of trees](pinned-trees.md) in `~/.cache`, which users and cron jobs clean. Marker files caught a recursive deletion and one by age. `find ~ -name '*.pyc' -delete`,
a deletion by size, `gzip` and `chmod -R` all passed unnoticed until a reboot. The workers of one machine share a copy, so both executions then agreed on a wrong output.

The rule is now that an execution counts only if every directory of its copies has the times that it had at their creation. The system tree has 14,000 directories.

| Option | Verdict |
| --- | --- |
| More markers, with other names and sizes | A list of cases. |
| A parent that cannot be listed, or immutable directories | Root ignores the first, and both make `rm -r ~/.cache` fail. |
| `lstat` of every directory after each execution | Tens of milliseconds for each command. It is the path of a host without watches. |
| Watches of each worker | 70 workers use up a limit of a million, and live mounts then have none. |
| A process that watches for the others | Each check is a round trip, and a paused process stops all. |
| **One inotify instance that nobody reads** (chosen) | "No event is queued" is one `ioctl`, in place of 68 calls for the markers. It needs no owner. |

A worker takes the descriptor from another with `pidfd_getfd`, which also works on a stopped process. A POSIX lock names the holder and the descriptor, and ends with them. Where Yama forbids that, each
worker has its own instance. Any event, also an eviction, makes each worker compare the directories again behind a new instance. The check also runs before an execution, so a damaged copy costs none, and every 5 s
on a donor, which copies again. A damaged copy is still a source: its files with the right size, mode and mtime are linked.

A copy could also lose a file while it is being made, before the times are recorded. The entries are therefore counted afterwards.

## Files that are overwritten

Overwriting a file changes no directory. That was first left out, because comparing all 172,000 entries would cost every worker about ten times as much at its first job. It [released a wrong result](bugs/overwritten-copy-commits-wrong-result.md).

| Option | Verdict |
| --- | --- |
| Discard every copy at any event | An eviction is an event too, and an edit while no worker runs has none. |
| Record the ctime of each file | Linking a file into the next version's copy changes it. |
| Compare sizes and mtimes with the listing | It misses `cp -p`, and a filesystem may round the times. |
| **Hash the files whose ctime is later than the last check** (chosen) | `find` names them without the GIL, and normally there are none. |

The check's result is shared. A link in the copy has its time, and the id of the inotify instance that has watched the copy since. Another worker with that instance skips the directories too, so a host does less
than before once it has a few workers. Checking the files of 964 copies with 35,000 directories, the system's among them, took 2.2 CPU seconds on a busy machine. A host without watches pays its share of that for each command.

Damage by the disk is still not noticed until a reboot.
