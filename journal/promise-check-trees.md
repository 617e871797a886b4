# Independent check of pinned trees

A model that had not written [the mechanism](pinned-trees.md) read `trees`, `worker/trees` and the holders' side of the scheduler for windows, and aimed faults at
them. The promises: one version of each file per job, no accepted result that overlapped a change, no key in a root, and no ordinary job that hangs or fails.
All runs are single, on one VM at a load of 20 to 60.

## What broke

Each was reproduced, and has a test that failed before its fix.

| Window | Kind |
| --- | --- |
| [A cleanup of the cache by age](bugs/cleanup-by-age-empties-copies.md) | Wrong result |
| [An undone edit beside a new `__pycache__` or hard link](bugs/new-pycache-hides-undone-edit.md), without inotify | Wrong result |
| [A link that follows its moved target](bugs/moved-link-target-shows-successor.md), without inotify | Wrong result |
| [A commit or tag in a mounted repository](bugs/git-commit-reaches-running-job.md) | Two versions in a job |
| [An upgrade, and a drain of both donors](bugs/drained-donors-leave-with-last-copies.md) | Failure |
| [An upgrade that installs a dangling link's target](bugs/installed-link-target-fails-job.md) | Failure |
| [A full disk with unused copies](bugs/unused-copies-block-scans-on-full-disk.md) | Wait |
| [An eviction's search beside a new user](bugs/search-for-unused-copies-hides-them.md) | Repeated execution or copy |
| `status` blamed a lack of failure domains while workers hashed or copied | Message |

The first four were shown on one executor. That both executions would agree is reasoned.

## What held

- The reproductions of upgrades between steps and after a first use, of mixed versions of six kinds, of an edit and its reversal, and of a disk that another task fills,
  each with its control, at cbd9c9e9. So did the first and the reversal at f35777e1. The last one committed no sample in its 30 s, so it was run again at f35777e1 with a timeout of 110 s, and committed the three small samples correctly.
- One run with workers that are not root, each with its own mounts and a cache disk of 1.5 GB, too small for the system's copy. The mounts were a link, a directory
  in it and a single file, with a read-only directory. Three hosts were upgraded under a job: in place, by renames and by a new link. A second job pinned v2. Then one host was
  edited and restored, and its cache cleaned by age, one worker was killed, one drained, and a host without the mounts joined. All 60 results were v1 and all 30 were v2.
- A mount in a directory that the pinned system lacks leaves no mount point in the shared copy.
- Keys were only read for. No window was found in which forerun puts one into a root.

## Costs

`TreePlan.is_intact` takes about 0.5 ms of CPU for 34 parts, the median of 100 calls after 10 ms of sleep each. Testing the path of only one copy took 0.35 ms. That was
undone, because it would miss a copy that another worker has replaced and then evicted. A watch on each marker would need a second mechanism for workers without watches.

With digests already saved, a worker's first scan took about 6 s, and the first commit came 15 s after the submission. That includes a second scan behind new watches, and the
copy of the parts that cannot be bound. No cheap gain was found. Placeholders for unreadable entries would spare that copy.

## Found only by reading

- Files that someone deletes from a copy by name or size are not noticed until a reboot, like damage.
- A donor does not notice that its copy of a mount that it binds live was deleted, so a later upgrade of every host fails the job.
- Without inotify, the scan before an execution may be 1 s old. A parent directory that is swapped in that time, and restored before the execution ends, is missed.
- With inotify, a write through a hard link outside the tree that is undone with its mtime can still hide behind a new link or cache.
- A Git tag that is created and deleted during one execution is missed.
- A worker on a copy and one on a shared live directory list entries in different orders, so `find | xargs cat` can fail its audit after a disturbance.
- A key that a user copies into a live mount is visible to the running commands, whose results are then discarded.
- A worker that is not root deletes a copy with a read-only directory by `chmod -R u+rwX`, which also reaches the files that newer copies link to.
