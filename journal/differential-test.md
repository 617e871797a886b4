# The differential test

An audit compares two executions in the same sandbox. Wherever the sandbox differs from a real directory, both go wrong
alike and the result is released as verified. The executor's unit tests cannot find such cases, because they assert what
the design intends. `tests/differential` uses another oracle: bash in an ordinary directory, under a subreaper that waits
for every process. It shares no code with the worker.

## Design

A script is one table in `scripts/*.toml`. One that reads data runs once for each source: stored file, in-place file and
another task's output. 226 scripts make 389 cases. Each runs in a confined and an unconfined job, through `forerun run`
and the export, and is compared by content, executable bit and empty directories.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Two jobs hold all cases, and the pytest processes share them through a file lock | A job per case | The two daemon cases each wait 3 attempts of 10 s. In one job, the other cases run meanwhile. |
| A failure passes only if the script declares a pattern for it | Accept any failure | A worker that fails everything would pass. The quoted command is removed from the message first, or `tac` would be "named" by the script's own text. |
| Plain bash must succeed unless the script declares `error` | Compare outcomes only | A typing error would fail on both sides and pass. |
| The cluster starts with umask 077, ignored signals, `TZ` and `POSIXLY_CORRECT` | A clean environment | Both workers inherit such state, so no audit shows it. |

The oracle's first `TMPDIR` was under pytest's `tmp_path`, which is too long for a Unix socket, so Python's
`multiprocessing.Manager` failed under plain bash. The unconfined worker has the same limit, and its error names it.

## Results

The set grew between the runs, aimed at what reading the worker's code suggested.

| Runtime | Cases | Violations |
| --- | --- | --- |
| db27b0b, without the pattern and optional outputs that it refuses | 381 | 215. In the confined job, 113 of them released wrong files. |
| 05b82dc, which fixed every difference known before this test | 389 | 41 |
| With the fixes below | 393 | 3 open differences, and the socket path |

| Script | What 05b82dc released | Now |
| --- | --- | --- |
| `sort $F > $F.tmp && mv $F.tmp $F`, `perl -pi`, `find -exec gzip`, `sed -i $F & wait` on an input | The unedited file, or an empty one | Input directories are writable |
| `find -exec gzip` in an in-place directory of 300 files | An empty file | Restarts with one mount per file |
| `find -exec ln {} out \;` | An empty directory | Restarts with copies |
| `sort -o f f && echo sorted` | The unsorted file | Fails, and names the read-only file system |
| `rsync -a v1/ out; rsync -a v2/ out` and Python's `filecmp`, on files of one size | v1's file; `True` | Such files get different times, up to 64 KiB |
| `find` in an external directory with `latest -> batch1` | Every read twice | The link stays a link |
| `sed -i` on an external file that an output pattern matches | No such file | It is an output |
| `$(dpkg-query -W samtools)`, `$(lscpu)`, `getent passwd root` | Empty fields | Their files are visible |
| A check that a file in `/dev/shm` is absent from `/tmp` | That it is present | Distinct directories |

The wrong guess behind most of these was that a read-only input is safe, because a refused write fails the script.
`bash -e` ignores failures in `&&` lists, in `$(...)` within an argument, in background jobs and under `find -exec`, and
`perl -i` exits 0. Any refusal by the sandbox can therefore become a wrong result.

The first run also hit a staging error that every worker repeated. The scheduler retried it for 9 minutes without failing
the task. `signals.script_is_terminated` checks that a job ends despite a similar error, a SIGTERM in every execution.

A run as uid 65534 found no difference that a run as root lacked.

## The last four differences

These needed [intercepted system calls](command-interception.md) and [pinned times](command-timestamps.md). With those, all
405 tests pass, and no write to an input fails any more.

| Script | Released | Obstacle |
| --- | --- | --- |
| `exec 2> log; mkdir out; find $IN/run/L001 -type f -exec ln {} out \;` | An empty directory | The worker learns of a refused link or write only from the message on stdout or stderr. A fix needs an overlay or system call interception. |
| `rsync -a $UP/v1/ out && rsync -a $UP/v2/ out`, with different files of 588,895 bytes | v1's file | A mounted blob has one time. Another time needs a copy in every execution. |
| `java -version 2>&1 \| sed -n 1p > out` with `cpus` 2 | `Picked up JAVA_TOOL_OPTIONS: ...` | A JVM announces the variable. It would read a cgroup silently. |
| `cp "$(ls -t versions/*/panel.conf \| sed -n 1p)" out` on stored files | A file chosen by name, not by age | Pinned times would enter the job's identity. |

The last script had passed on the test's data only because the newer file also sorted last.

Not covered: NFS, an in-place file on another filesystem than the worker's, the job's `mounts`, and locales other than C.
