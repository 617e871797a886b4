# One job released results of two versions of a tool

The documents admitted this as an assumption, and a model-run check reproduced it. Two hosts with another `/usr/local` joined three
running jobs, which used a program inside `bash -c`, a Python module and a program with a computed name. Each job released both versions.

## Cause

A job pinned only what the text of its scripts appeared to name.

## Fix

The supervisor traces a confined command without an image (`launcher/tracing.py`). A seccomp filter stops the calls that open, test, execute
or list a path, and ptrace reads the path. Each path in `/usr` or `/etc` becomes a tool, present or absent (`worker/host/used_files.py`).
The new tools have new names, so no stored format changes.

| Trap | Answer |
| --- | --- |
| The kernel opens interpreters unseen. | After each `execve`, the process's mappings and first argument count as used. |
| A link elsewhere leads into `/usr`. | An `open` of any other path also stops at its exit, where the descriptor names the file. |
| Two versions at different paths never conflict. | A name that was used in one listed directory is pinned in the others. A library's paths in `ld.so.cache` are pinned, and the cache is not. |
| Equal hosts differ in `__pycache__`. | It is skipped. Python tests the source, which pins that. |
| An ignored signal wakes a tracee, and `epoll_wait` fails with EINTR. | The tracer restarts the call, whose timeout then starts again. |
| `wait4` reports a tracee's CPU time twice. | The time comes from `getrusage`. |
| There is no complete trace: the command is unconfined, is not x86-64, or uses over 20,000 paths, or the host forbids ptrace. | The host's whole fingerprint is pinned. |

## Cost

Debuggers, `strace` and LeakSanitizer cannot attach to a traced process. Untraced commands need two domains with equal installations.
A task may run once on a worker that differs before it is placed elsewhere. The time that tracing adds was not measured in the worker.

## Open

- A name that a listing lacks is not pinned, so an optional Python import or a glob in `/usr` can still differ between hosts.
- The words of a script are still pinned too. They also give the ledger its programs and detect programs that the sandbox hides.
- An untraced command's result can still be reused after an edit that was undone between two scans.

Tests: `tests/unit/executor/test_tracing.py`.
