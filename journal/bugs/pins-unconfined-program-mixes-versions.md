# An unconfined job mixed versions of a program in /opt

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of [tracing](tools-job-mixes-two-versions.md) found this regression. The deleted parser had pinned programs that a script names by their
paths. The tracer that replaced it left unconfined commands out, because a tracee can use neither `sudo` nor ptrace.

They are now traced too. Where it [may not install a seccomp filter](unconfined-tracer-slows-every-call.md), `launcher/unconfined_tracing.py` stops at every call, and so knows when a
process is about to do what a tracee cannot: execute a program that grants privileges, or use ptrace. It then detaches from that process alone.
Before a FUSE mount it detaches from all, because its own lookups would wait for a stopped tracee.

To save time, a thread that had made 1,000 calls without a path at first ran freely until it forked or executed a program. A model-run check showed what the tracer then
missed: a write to a full `/dev/shm`, so a truncated output committed; the write of a command's own script, which was pinned; and the clone of a statically linked
LeakSanitizer. A late `dlopen` was not pinned either. The threshold is deleted, with its exception for sanitizer libraries.

The first version used the sandbox's filter, and killed such a command to start it again untraced. That repeated its side effects, although a script is promised to start
once. On a real cluster LeakSanitizer failed too: it clones with `CLONE_UNTRACED`, and the filter fails the calls of a thread without a tracer.

Outside `/usr`, an unconfined command also reads data, which may be huge or change. So `launcher/program_recorder.py` records only what is executed, and opened files
that start like a program, with `#!` or an ELF header. Files that the command wrote are left out. A failed lookup is pinned if a program of that name was then used.
A model-run check found three gaps in that: a script that the command had written and renamed was pinned; a program that was installed and rolled back during the command
passed for a temporary file, which now must be gone at the end; and only a path's first use was compared.

| Option, rejected on paper | Problem |
| --- | --- |
| Pin the paths in the script's text again | It misses computed names and whatever a program starts. |
| Trace only `execve`, without seccomp, and detach from set-user-ID programs | Nothing announces a call of ptrace, so `strace` and LeakSanitizer would have no way to run. |
| `LD_DEBUG=files` | It changes the environment, and misses static programs and scripts. |
| Pin every file that is read | A command that polls a file would be void whenever that changes. |

Without a filter, commands pay for two stops per call. On a loaded machine, deleting the threshold slowed `seq 20000 | while read x; do :; done` from 2.6 s to 20 and 38 s
in two runs, and `cat | gzip -1` of 200 MB from 6 s to 9.6 s in one.

The tracer at first also detached from a process that mounts or changes its root, whose programs then went unpinned. It now resolves their paths in that root, and
finds the host's file through the two mount tables. With a filter, the other detached processes report their calls by notification.

After a command has opened `/dev/fuse`, paths are looked up at once only [in the filesystems that were mounted before](fuse-bind-mount-deadlocks.md).

Without a filter no call of a detached process is reported. Its debugger stays traced, though, and whenever that resumes it, the supervisor reads its executed path from the auxiliary vector and its libraries from its mappings.
Nothing observes a process under `sudo` or after a FUSE mount, a child that the debugger does not follow, or any process on a host that cannot trace. Such an execution reports every program that schedulers have asked its
worker about for that job, so it is compared with the pins of earlier steps. A program that an unobserved process uses first stays unpinned, and a worker that starts
after a failover is not asked about the earlier pins. That stays open.

| Option, rejected on paper | Problem |
| --- | --- |
| Give a debugger's tracee the notifying filter | That needs `no_new_privs`, which its children inherit. `strace` without `-f` leaves them untraced, so their `sudo` works today and would fail. |
| Trace `sudo`, or use fanotify | Both need privileges, and with those the worker has a filter. |
| Sample `/proc` for executables and mappings | It misses short processes and sourced scripts, and the mappings of a process under `sudo` are unreadable. |
| Report through `LD_AUDIT` or `LD_PRELOAD` | The loader ignores both for `sudo`, which also removes them from the environment. |
| Watch opens with inotify | It needs the directories in advance, and does not name the process. |
| Fingerprint every program on the host | That includes home directories and network filesystems, in which no two moments agree. |
| Refuse to pin a program that is newer than an unobserved execution | It fails a job that builds a program, and misses one that runs only under `sudo`. |

Tests: `tests/unit/executor/test_unconfined_programs.py`.
