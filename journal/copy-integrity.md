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

Overwriting a file in place changes no directory. Like damage by the disk, it is not noticed until a reboot. Comparing all 172,000 entries would cost every worker about ten times as much at its first job.
