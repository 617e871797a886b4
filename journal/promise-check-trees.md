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

## Found by reading, and reproduced later

| Window | Kind | Rule | Test |
| --- | --- | --- | --- |
| Files are deleted from a copy by name or size. | Wrong result | [Every directory of a copy is checked.](copy-integrity.md) | `test_selective_cleanup_of_the_cache_reaches_no_result` |
| Without inotify, a parent is swapped after the scan and restored during the execution. | Wrong result | The sandbox compares the inode that it has bound. A fresher scan would only shorten the window. | `test_parent_that_is_replaced_between` |
| A write through a hard link is undone beside a new link or cache. | Wrong result | Nothing explains a file's new ctime. Only events explain a directory's. A new hard link therefore repeats the running commands once. | `undone_write_through_a_hard_link` |
| A Git reference is created and deleted. | Wrong result | References and their directories are guarded like other versioned entries. | `test_undone_change_of_a_git_reference_is_noticed` |
| A directory's mode is changed and restored beside a new cache. Found while fixing the above. | Wrong result | A change of attributes is a write. | `hide_and_reveal` |
| A donor's copy is deleted before an upgrade. | Failure | It checks its copies every 5 s. | `test_donor_replaces_its_deleted_copy` |
| Deleting a read-only directory changed the modes of linked files. | Wrong modes | Only directories are made writable, and a link's source must have the expected mode. | `keeps_the_modes_of_linked_files` |

`git tag -d` rewrites `packed-refs`, which was noticed all along. The test therefore uses `git update-ref`.

Two windows remain, because they belong to binding a live directory at all:

- A user copies a key into a mount while commands run on it. They can read it. Their outputs and logs are discarded, and later commands do not see it, which a test shows. Only one with `network` could send it.
  That is outside the assumption that private keys stay private.
  A second model agrees that the read is: the user has put the key where the job is declared to read, and a live bind cannot hide a file before an event reports it. P1 to P5 do not depend on it.
  But the outputs are not always discarded. With the key copied to the mount's top or into `.git`, the execution was rejected. Copied into `__pycache__`, which is no change, it was read and the executor accepted the output.
  The manual promises roots without keys, so this is a known issue: `test_key_that_is_copied_into_a_live_pycache_reaches_no_result`. [Watching the caches](pinned-trees.md#watching-the-caches-not-kept) closed only a part of it.
- Two hosts list a directory in different orders unless both bind one shared filesystem. So `find | xargs cat` fails its audit on local disks, and on a shared one once the mount has changed. It never commits a wrong result.
  No filesystem that a worker can mount without root lets it choose the order.

Never binding an unwatched directory was considered, to delete the scans after executions. A mount with more large files than a sandbox can bind singly, or a host without space, has no copy, so the scans would stay.
Every job on NFS would lose the common order, and wait for a copy on each host.

## Reproductions of omissions

Four earlier scripts no longer exit 0. None commits a cohort without a good sample.

| Script | Why | With a mount below `/sys`, which is not pinned, as the host's fault |
| --- | --- | --- |
| `placement_broken_workers_omit_good_samples` | It submits `"confined": false`, which is refused. | Holds |
| `omission_after_timeouts`, `omission_of_sample_that_succeeded` | They break a host through its `/usr` during the job. Commands see the pinned version, so the task never fails. | Hold |
| `omission_only_task_of_step_on_broken_hosts` | The two hosts with the file are paused, so the job pins the two without it. The task fails, the cohort does not run, and plain `retry` keeps the pins. `retry --accept-changed-mounts` gives both samples. | Holds |
