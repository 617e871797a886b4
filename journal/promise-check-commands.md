# Independent check of command tasks

A model that had not written the real directory, the table of pins or the omission rule read them at de0cde8, and then ran jobs from the
command line on one shared machine. The reference was plain bash on private copies.

| Clusters | Jobs |
| --- | --- |
| Seven of two workers: root and uid 65534, each with `overlay` and `copy` on ext4 and `reflink` on XFS; root on a `noexec` ext4 directory | 65 tasks each, with stored and in-place files |
| One of four root workers in four domains, two of them large, each with its own `/usr/local` | About 40: mounts, images, upgrades, pauses, kills, omissions and reuse |

## What held

Every wrong result that 903259a was known to release through staging, mounts, images, host tools or omissions was gone. A typo in 100 tasks took 208
executions. Reuse kept 20 of 20 results after a hard link, a temporary file in `/usr/local`, a new `__pycache__` and another `timeout_s`. Jobs whose
tools differed on every worker, or were upgraded on all, failed and named the file. Sample sheets, the builder and the five real tools' fixes were not
run from the command line, and no image with glibc 2.31 was at hand. After the fixes below, the 433 differential tests passed on XFS, where reflinks are real.

## What did not

All but the last row were found by reading. The first eight and the last were reproduced on the cluster, and each has a test that failed first.

| Input | Outcome | Rule now |
| --- | --- | --- |
| A tool is broken everywhere, the first sample uses its retries, and the tool is repaired | The later samples qualified the domains, and the first was omitted | Only an error from after a domain's qualification counts. |
| `os.rename` of an input directory, which is large in one sample | That sample was omitted | An error that the sandbox explains never omits. |
| `bash run.sh` or `$TOOL`, with another version on two of four workers | Both versions were released, and 1 and 5 of 30 good samples failed | The words of the environment and of named scripts count as the command's. |
| `ENTRYPOINT ["bash", "-l", "-c"]`; an entry point that runs `cd`, or ignores the exit status | `exit 1` succeeded, an optional output vanished, and half an output was released | A wrapper behind the entry point enters the working directory and records the script's success. |
| A purge by access time | It would have matched 60 entries of the unpacked images | Their access times are the present. |
| Another user's 0640 file in a mount, under a root worker | `cat <(cat mount/*)` released one lane of two | The mount is refused. |
| A link from a mount into `/dev/shm` | `find -L` dropped a lane | The mount is refused. |
| A dangling link's target appears before `--reuse` | The result without that lane was reused | Dangling links are part of the mount's stamp. |
| Lanes that differ in `DOB`, `Last Name` or `Hospital No.` | Two patients were merged | More names identify a patient. This remains a list of names. |
| `counts=[a, b, control_file]` beside three names | The builder accepted it | Lengths are compared with the whole list too. |
| Only two large workers have the newer tool, and one pauses for 4 s | In one run of two, the small workers' version was pinned, and every sample failed | A version needs a worker that is large enough for the task. |

Two alternatives were rejected on reading. Pinning whatever a command executes needs an intercepted `execve`, which brings back `EINTR`, or inotify,
which also reports the host's other processes. Giving small workers no vote at all would fail finished tasks whose two large workers have just left.

## What remains

- A tool that a program starts by a computed name, a Python module in `/usr`, or a script that another task wrote is not pinned.
- The ledger after `source activate`, links to an unmounted `/opt` and rsync's times were fixed later: see [pins](tool-pins.md) and [times](input-times.md).
- Under an overlay, a copied-up file changes its inode number, an earlier `mmap` keeps the old bytes, merged directories have one link, and
  `tar --remove-files` fails on XFS. `copy` has none of these. docs/commands.md lists them.

## Replaced tests

| Change | Judgement |
| --- | --- |
| Tests of restarts, bind mounts, ranks and votes | Replaced by tests as strict, or moved to `test_shared_trees.py` and `test_tool_pins.py`. No differential case was removed or relaxed. |
| Two tests of an undone edit in `/usr` were deleted | An edit that is restored between two checks is outside the fault model. |
| One sample on 14 hosts, 12 of them broken, became 7 and 5 | Weaker. The design lets any two domains omit the only task of a step, so that sample is now omitted. |
| A hanging probe ended the job; the job now waits | As for any command without `timeout_s`. |
| A command whose `sched_getaffinity` is always interrupted no longer fails | The program gets `EINTR`, as documented. |
| The bound on a job's blobs with a shared manifest rose from 2 to 5 manifests | It still detects a copy for each task. |
