# One table of pins per job

Superseded by [two donors for each tree](donors.md). The code is at 2a12099.

The sections on words, absence, hidden programs and the ledger are superseded by [tracing](bugs/tools-job-mixes-two-versions.md).

With samtools upgraded on two of four workers, one job released 28 BAMs of each version, and failed four good samples as not
reproducible. Mounts and large mounted files were pinned already, by two unrelated mechanisms: schedulers polled workers for the
first, and workers voted in the sink for the second. Host programs would have been a third.

## Who compares

Only the last option was built.

| Option | Problem |
| --- | --- |
| The compiler lists the job's programs, and they are pinned before it starts | It does not know the workers' `PATH`, and would have to split 2 million scripts within a submission of 3 s. |
| Workers vote in the sink, as for large files | The first two to finish decide, so a few fast, upgraded hosts exclude the rest. An early execution has no job to vote in. Workers need the stores for every new tool. |
| Schedulers send the table to workers, which check before they start | A large file is known only afterwards. The table grows during the job, and may hold 80,000 files. |
| Workers report what they saw, and the partition compares (chosen) | A worker that has just changed runs its commands to the end before they are void. |

Early executions, adopted results and duplicates all pass `accept_results`, so none needs a case of its own. The simulator now
covers the mechanism: its checker refuses a release whose tools the sink has not pinned. The rule for safety is that a verdict
waits until the sink has answered for every tool that both executions saw. Everything else only saves work.

[The earlier entry](mount-fingerprints.md#pinning-their-digests) rejected this option, because a result would need a new state across
failovers. It needs none: a new owner reads the same results from the inventories. Its other objection, the size of a result, is
met by compression (556 bytes for a command of `lab`), by logging each distinct set once per batch, and by a limit of 100,000 files.

## Which version wins

A *ballot* covers the tools that one execution used together, and the sink pins such a group entirely or not at all. Pinning a
program and its libraries one by one could choose a combination that no host has. All workers are asked, and the most domains win.

- A version that has only failed opens no ballot, so `retry` accepts its repair.
- Domains whose last execution failed count last. Otherwise a broken installation on four of seven hosts would win.
- An absent worker has no vote. In 1 of 420 simulated runs with random kills, outages and upgrades, that let a version with two of
  five hosts win a tie, and the job failed when one of them changed. The other runs succeeded, and the checker found no violation.
  A later check kept this rule: a scheduler cannot tell a host that will return from one that never will, so waiting could block every job. The job still uses
  one version when the majority joins, which `tests/simulation/test_tool_pins.py` shows.
- A large file is pinned by its two readers. Only if they differ do other workers hash it.

## Words that are no commands

`samtools view` names `/usr/bin/view`, which is Vim. The first design treated a missing program like another version. On paper, Vim on
2 of 600 hosts then excluded the other 598 as soon as those two shared an attempt. Parsing bash does not help with `xargs`, `timeout` or
`eval`. So every word is checked for another *version*, but *absence* counts only for a word that starts a command. A program
earlier on `PATH` is a version: each execution reports the directories before its program's as lacking it.

A scheduler reads no script unless some worker differs. From then on, a task requires the disputed programs that start its commands,
and any in which one of its own executions was void. The second part bounds the repetitions whatever the first one misses. Rereading the code
found a loop in the first version, which took those for commands too: a host on which an unpinned program shadowed the pinned one
was void, matched when asked, and was void again.

## Absence

Two hosts without `pigz` committed a result of `command -v pigz || ...`, four hosts with it joined, and the job released both variants. An
execution reported nothing for a program that it did not find. It now reports each directory of `PATH` as lacking it, and the ballot
treats that like any version.

| Which absent words are reported | Outcome |
| --- | --- |
| Every word | Rejected on reading: each sample's name would be a pin, and a query to every worker. |
| The operands of `command -v` and `which` | Rejected on reading: `bwa mem <(pigz -dc x)` also survives a missing program. |
| Every word that starts a command, by the loose pattern | Rejected on reading: it takes `open("s1.txt")` and each line of a here-document for a command. |
| The same after strings, here-documents, arrays and patterns are removed, plus those operands anywhere | Chosen. Parsing a command of 180 bytes takes 128 µs of CPU on the loaded development machine. |

The first patterns were quadratic: 100 kB of unclosed brackets took 13 to 36 s. Each of 14 such inputs now takes less than 1 s.

## Programs that the sandbox hides

A link from `/usr/local/bin` to an unmounted `/opt` dangled, and the next program on `PATH` ran. So did an unmounted directory on `PATH`, and a
library had the same gap. Words are now resolved as on the host, and each file that the result loads must be the same file in the sandbox's
view. Otherwise the task is refused. An argument that merely has a hidden program's name is exempt, unless another program would take its place.

A stub at each dangling target would also catch computed names. It was not built: it adds entries to every sandbox, and needs a channel that
`|| true` cannot silence.

## What the ledger may say

After `source activate`, the ledger named `/usr/bin/pigz` 2.6 while conda's 2.8 ran. Nothing that an unprivileged worker can observe gives
the executed files: inotify includes the host's other processes, and intercepting `execve` brings back `EINTR`. So a word is listed only if no
script on the way to it can change `PATH`. It is still pinned. A sourced file is harmless if it was read and changes nothing. The first version passed its
tests and failed on a real conda installation, whose `activate` writes `\.` for `.`. Subcommands are left out too, since `samtools sort` listed
coreutils' `sort`.

## Files that are no programs

A file in `/usr` that a script or a wrapper names by path is now pinned like a program. On Debian 12 that finds the JARs of Picard and FastQC.
Python modules would need the interpreter's search path and a walk of each package. A mount of their directory already does that.

## Calls that hang

A worker that hung while hashing a program never answered, so its ballot was never deadlocked and the job never ended. Mount scans, large files
and host scans each had their own timeout, and programs had none. `mounts/calls.py` now runs them all: equal calls share one thread, and 30 s without
progress is an error. That replaced both monitors. A timeout at the scheduler was rejected, because it cannot tell a hang from a file of 100 GB.

## Cost per command

A worker keeps the names in each `PATH` directory, and the result for each set of names that a script contains. Before and after a
command it compares the stat data of those directories, programs and libraries. It does so on the event loop, because each call in
a thread would wait for the GIL. Mounted files are left to the mount's check, since they may hang.

On the 2,033 scripts of `lab --samples 40`, at a load average of 50 to 75:

| Measure | Time |
| --- | --- |
| Both checks and the record, per command, four runs | 136 to 172 µs of CPU |
| A host's first command, before it starts | 652 ms at first; 54 ms once `dpkg-query` ran beside the command |
| The first command of another worker of that host | 5 to 8 ms |

`benchmarks/run.py lab --samples 80 --seed 3 --workers 24 --slots 1` on a dedicated 32-core machine, three alternating runs:

| Commit | Total, s | CPU of the machine, s |
| --- | --- | --- |
| a5099bc, without pinned programs | 66.3, 63.6, 61.8 | 752, 656, 653 |
| 2ad15dd, with them | 63.1, 61.1, 63.2 | 654, 658, 708 |

Those figures precede absence and the rules for the ledger. With them, both checks of a pipeline of six programs take 383 to 500 µs of CPU instead of
285 to 333, and of `true` 122 to 151 instead of 80 to 103 (three alternating runs of 2,000 commands, load average 53). A cache by word alone took 524 to 835 µs.

Libraries come from `ld.so --list`. `ldd` is a shell script, which the job's `LD_LIBRARY_PATH` would affect outside the sandbox. A
program's own version uses the default library path, or else two tasks with different environments would contradict each other.

## When to give up

Giving up a pinned version means redoing the job's committed results, so the wait is their slot-seconds divided by the idle slots.
For a job without results that is zero, and a package upgrade in progress would fail it. The least wait is therefore 30 s.
The first version also counted the time for which a ballot waited for the sink, so an outage of the stores could have failed tasks.
Only a ballot that every worker has answered, and in which no two domains agree, counts now.

## Reuse

The host's fingerprint included a history of ctimes, to notice an edit that was undone between two scans. It also ended all reuse
after a hard link or a temporary file. Such an edit is outside the fault model, so the history is gone. A mount's stamp likewise
dropped its large files' ctimes, and keeps only the order of its directories' mtimes, which `ls -td` shows. A new `__pycache__` dates its directory. Leaving out directories with Python
sources missed those of scripts without a suffix, and hid a real `touch` of the others. A host now remembers each directory's mtime, and keeps it
when the directory's ignored names change.

Each host keeps its last eight listings, compressed, and names a changed file by comparing two. A host that never had the earlier
state is compared in the programs that the results used.

## Links and mounts

A mount was bound at its declared path, and one inside another was skipped. If the inner one was a link, it dangled, and `PATH` found the
host's program instead. Now each path is resolved through the sandbox's own view, which consists of the image or the system
directories and the other mounts, and the target is bound there. The same view checks each absolute or upward link of a mount, once
per job and change. Mounting the targets automatically was rejected: the ledger would not name them, and one link could add a
whole filesystem to the fingerprint.
