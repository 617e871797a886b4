# One job released results of two versions of a tool

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

The documents admitted this as an assumption, and a model-run check reproduced it. Two hosts with another `/usr/local` joined three
running jobs, which used a program inside `bash -c`, a Python module and a program with a computed name. Each job released both versions.

## Cause

A job pinned what the text of its scripts appeared to name. [That mechanism](../tool-pins.md) had grown to more than a dozen regular expressions and a
resolver, and each check found new gaps: seven more bugs in this directory have the same cause. It was also slow on odd input, because
the worker's event loop parsed the script: 4,000 here-documents delayed another job by 27 s.

## Fix

The supervisor traces each confined command without an image. A seccomp filter stops the calls that open, test, execute or list a path,
and ptrace reads the path (`launcher/tracing.py`). Each path in `/usr` or `/etc` becomes a tool, present or absent
(`worker/host/used_files.py`). The parser and the resolver are deleted, and neither workers nor schedulers read a script for its tools.

| Trap | Answer |
| --- | --- |
| The kernel opens interpreters unseen. | The tracer reads `#!` lines before `execve`, and the mappings after it. |
| A link in the working directory or a mount leads into `/usr`. | The tracer follows links until a path enters `/usr`. |
| Two versions at different paths never conflict. | Failed lookups are pinned. A file's version includes its real path, since two installations may have equal launchers. A library's name is pinned to its path in `ld.so.cache`, and a module's name in every directory of the search path. |
| A file changes while the command runs. | Its stat data is taken at every use, and compared with the host's after the hash. |
| Equal hosts differ in `__pycache__`. | It is skipped. Python tests the source, which pins that. |
| The sandbox hides a program, and the next on `PATH` runs. | A failed lookup of a program or library that the host has refuses the task, now after its run. |
| A scheduler no longer knows a task's programs in advance. | After one void execution, the tasks of that step avoid the workers that differ. That is only a hint: a task drops it after an error, and before it would fail for lack of workers. |
| `wait4` reports a tracee's CPU time twice. | The time comes from `getrusage`. |

## Ignored signals

Linux discards an ignored signal, unless its target is traced. An [earlier entry](../command-interception.md) rejected ptrace for that reason.
`epoll_wait` did fail with EINTR when a child exited, so the tracer now restarts such a call; its timeout starts again.

Reading the kernel's pipe code suggested a worse case, which the first version missed: a blocked `write` that has made progress returns
early, and a program that ignores the count loses data. A test confirmed it: 65,536 of 1.3 million bytes were written. The tracer now makes the thread write the rest before it returns
(`launcher/interruptions.py`). [Other calls followed](tracer-shortens-transfers.md).

## Listed directories

The first version pinned no listing, so a glob, and `try: import fast`, still mixed versions. Python lists each directory of its search
path and looks names up in memory, so no system call shows a module that it lacks. Only the last option was built.

| Option | Problem |
| --- | --- |
| Pin every listing | Any unrelated package would exclude a host from all Python tasks. So would any program, since a script's own directory is on the search path. |
| Accept an attempt if one of its executions saw the pinned listing | The job fails when those hosts leave, although the others differ harmlessly. |
| Inject a `sitecustomize` that reports failed imports | It changes what commands see, and `PYTHONPATH=` or `-I` removes it. |
| Pin absences for the whole job | After any Python task on small hosts, no task could import a module that only the large hosts have. |
| Pin listings, except Python's search directories, which get claims by step (chosen) | Two steps may differ in an optional module. |

A step's first verdict pins the names in each search directory. An execution claims the modules that it used, and the absence of each pinned
name that its host lacks; a module outside the pinned names is pinned as absent (`tools/modules.py`). So no task of a step uses a module that
another one lacked. The importer is recognized by its [call stack](python-glob-in-pool-mixes-versions.md). A miss only pins the whole listing.

At first the existence of `dist-packages` was pinned like any path, so a host's first unrelated package still excluded it. A missing one now counts as empty.

## Without a complete trace

The host's fingerprint is pinned, from a scan that starts after the command. The first version used the last scan, which is up to 90 s old. It
also let traced and untraced hosts work on one job, where their pins have no key in common and so never conflict. The permission to trace is
now a tool itself. Unconfined commands were not traced at first, which was [a regression](pins-unconfined-program-mixes-versions.md).

A traced command whose trace is incomplete reports both. The files that it used unseen are tied to the fingerprint, but not compared with
the pins of other steps, so [a later fix](pins-incomplete-trace-mixes-versions.md) made nearly all traces complete.
Requiring one fingerprint of the whole job was rejected on paper, because the first 32-bit program would then fail any job on unequal hosts.

## Cost

Milliseconds for one command on one worker, with warm caches, on an idle 32-core AMD EPYC virtual machine. Each figure is the range of the
medians of three alternating runs.

| Command | 9f95422 | Traced |
| --- | --- | --- |
| `true` | 6.0-7.4 | 24-27 |
| A pipeline of six programs | 9.7-11.2 | 64-72 |
| Python with four imports | 33-37 | 127-138 |
| 10,000 calls of `stat` | 29-32 | 1,827-1,859 |
| `true`, unconfined, which waits for a scan | 8.3-9.0 | 988-1,062 |

Those figures precede one change. Following links name by name made `mkdir -p` of 1,500 levels take 286 s on a loaded machine, so one `openat2`
now tells whether a path has any link.

- A command cannot use ptrace, so LeakSanitizer fails.
- One Python thread serves all processes of a command.
- Without a trace, hosts that differ harmlessly no longer work together: two hosts with one unrelated file in `/usr/local` fail the job after
  30 s. So do one host that traces and one that does not. Both follow from the rules, and were not run. The ledger then lists no programs.
- The pins of a job that began under an earlier release have other names, and do not bind its later executions.

Tests: `tests/unit/executor/test_tracing.py` and `tests/faults/test_traced_tools.py`.
