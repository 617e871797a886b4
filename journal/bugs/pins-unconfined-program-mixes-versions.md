# An unconfined job mixed versions of a program in /opt

A model-run check of [tracing](tools-job-mixes-two-versions.md) found this regression. The deleted parser had pinned programs that a script names by their
paths. The tracer that replaced it left unconfined commands out, because a tracee can use neither `sudo` nor ptrace.

They are now traced too. The tracer stops each call before it takes effect, so it knows when a command is about to do what a tracee cannot: execute a program
that grants privileges, or call ptrace. The supervisor then kills the command, stages its directory again and runs it untraced. It does the same before a mount,
because the tracer would deadlock on a FUSE filesystem that a tracee serves.

Outside `/usr`, an unconfined command also reads data, which may be huge or change. So `launcher/program_recorder.py` records only what is executed, and opened files
that start like a program, with `#!` or an ELF header. Files that the command wrote are left out. A failed lookup is pinned if a program of that name was then used.

| Option, rejected on paper | Problem |
| --- | --- |
| Pin the paths in the script's text again | It misses computed names and whatever a program starts. |
| Trace only `execve`, without seccomp, and detach from set-user-ID programs | Nothing announces a call of ptrace, so `strace` and LeakSanitizer would have no way to run. |
| `LD_DEBUG=files` | It changes the environment, and misses static programs and scripts. |
| Pin every file that is read | A command that polls a file would be void whenever that changes. |

Unconfined commands now pay the tracer's cost for each path, which was not measured for them. The first part of a restarted command runs once more. Programs that
only its untraced run uses are not pinned, nor are any on a host that cannot trace. That stays open.

Tests: `tests/unit/executor/test_unconfined_programs.py`.
