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

## Second check: shared supervisors and WDL

Another model read the supervisor that serves many commands, the lookup of programs, the scans of mounts, input times, omissions and
`forerun.wdl` at eff2f1a. It then ran these trials as root on one shared ext4 machine, at load averages of 45 to 95.

| Window | Trial | Count | Outcome |
| --- | --- | --- | --- |
| State that outlives a command in its supervisor | Probes of limits, signals, descriptors, sockets, IPC, process ids and inputs, between commands that change those, time out or exceed their memory; 20% of audits fail | 3 methods, 900 tasks, 2,384 executions | The 142 probes of each job were equal, and exactly the 42 expected tasks failed. |
| Copy-up, whiteouts and merged directories | Further scripts against plain bash: locks, devices, inodes, renames, times and extended attributes | 35 scripts, 101 cases, 5 modes | One script differs: under an overlay, `[ link -ef file ]` is false after `ln` of a large input. The manual lists it. |
| False refusals of hidden programs | A task that names each script or outward link in `/usr/bin` and `/usr/local/bin` | 330 | None was refused. |
| Pinned absence | Three small workers without a program and two large ones with it, on this release and 903259a | 3 jobs each | One job fails now; see below. |
| The digest cache in `~/.cache` | A mount of the workers' home directory, on both releases | 1 job each | Every task failed; fixed. |
| WDL against miniwdl | Small workflows. Some follow constructs of wdl-conformance-tests and biowdl, of which 13 files were read. | 52 | The first six rows below. The others were equal, failed on both runners, or are listed under what remains. |
| A series of four WDL jobs | 37 kills of the client, 30 of two of the three workers (16 with the loss of their blobs), 12 of a scheduler, 16 attempts to delete a job, and 18 edits of the input between repetitions | 30 runs | All ended with miniwdl's outputs and a valid ledger. Three runs stopped by themselves and were repeated: two after a scheduler's death, and one after a deletion during a submission. |
| A WDL run's own local cluster | Five kills of the client | 1 run | It continued, and left no process. |

Each of these has a test that failed first.

| Input | Outcome | Rule now |
| --- | --- | --- |
| `tumour/a.bam`, `normal/a.bam` and `normal/a.bam.bai` | **The normal's index was linked beside the tumour's BAM.** | Files are linked only within a group whose names are distinct. miniwdl has this fault itself if the files are outputs of calls. |
| `cat $(dirname file)/*.txt`; a new index beside a producer's old one | **The command read outputs that it was not given**, and which ones depended on what other calls used. | The script first deletes the other entries beside each input. |
| A `Directory`, a file in it, and a companion from elsewhere | **The directory gained a link.** | Nothing is linked into a given directory. |
| `File? index = call.bam + ".bai"`, where that output is otherwise unused | **It became `None`.** | It is an error before WDL 1.2, as in miniwdl. |
| A missing required output of a call that keeps its whole directory | Its consumers ran, and only the next expansion failed. | The script checks every required path that the job file does not. |
| A NUL or a lone surrogate in one sample's command or label | The whole job was invalid. | The compiler's parser checks the lines, by bisection, and a refused one becomes a task that fails. |
| A mount that contains `~/.cache` | Each scan changed the mount, so no two workers agreed. It worked on 903259a. | Fingerprints omit that cache. |
| A scheduler dies while a submission with reuse asks for tools | Exit status 3 | Another scheduler is asked. |

An output that a workflow never uses reached no output and no expression: it is not collected, so it exists nowhere. A read, `size`, `glob` or second
declaration of the same file keeps and audits it. Hiding a producer's other outputs by a task that selects files would double the tasks, and by
the committed listing would change a call's line between jobs. Both were rejected on reading.

Two guesses were wrong: that a command could change its supervisor's priority, and that a sample and a call with one name would collide.

### What remains

- `if [ $FORERUN_CPUS -gt 2 ]; then bigtool; fi` succeeds on small workers without `bigtool`. Its absence is pinned, and a later task that only the
  large workers fit fails. Running it would also admit both variants of `pigz || gzip`, so the rule stays, and the message now explains it.
- An unused `File?`, and an output of a subworkflow that its caller never uses, are still audited, so a date in one fails the call.
- A `File?` output that is a directory becomes `None`, where miniwdl fails. An output `../work/name` is refused.
- If no worker answers for 5 s between two jobs, the run ends with exit status 3 (found by reading). Repeating it continues.
- Not covered: XFS and real reflinks, workers without root, images, real tools, network filesystems, and either outside suite as a whole.
  Omissions and input times were only read, and starts were not counted again.

### Replaced tests since 690eeed

| Change | Judgement |
| --- | --- |
| Four tests of the launcher's permits became one of its limit on aborts | Weaker: nothing tested that a stopped supervisor delays others only until a timeout, or a cancelled waiter. Both are restored. |
| The test of a second launcher was deleted | So was the mechanism. |
| The test of privileges reads `/proc/1/task/2/status` instead of `/proc/1/status` | It accepts that the main thread of process 1 keeps its capabilities, which it needs for the next sandbox. It now also checks that no thread's memory, root or descriptors can be opened. |
| Two outputs that a result chooses left `outputs.wdl` | `test_files.py` has both. |
| Three tests of mounts, and the test of flushes | They follow the shared cache and the new rule, and are as strict. No differential case changed. |
