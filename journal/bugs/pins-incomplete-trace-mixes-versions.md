# Files that an incomplete trace missed could differ from those of other steps

It was found by reading the design of [tracing](tools-job-mixes-two-versions.md). A trace ended at 20,000 paths, and missed the calls of 32-bit programs and of
processes with other mounts. The job then pinned the host's fingerprint, which has no key in common with the files that other steps pin, so an upgrade between
two steps went unnoticed. Reading the tracer again showed a fourth case: a process that makes itself non-dumpable, as `gpg-agent` does, hides its memory.

The fix traces what they missed.

| Case | Fix |
| --- | --- |
| Many paths | The limit is 40,000. Beyond it, 20,000 more files that the command reads or executes are recorded, so a search does not hide what it finds. |
| A 32-bit program | Its calls are converted to those of x86-64. |
| Another root directory, or bind mounts | The tracer resolves the path through `/proc/PID/root`, and recognizes the host's directories by their inodes (`launcher/remapped_paths.py`). |
| `PR_SET_DUMPABLE` | In the sandbox it succeeds without effect. |

The alternative was to log the names of all pins in the sink, and to let only hosts that match them all vote on the fingerprint. It was rejected on paper: a
worker's answers for the fingerprint and for a file come from different moments, so each later ballot would need a new scan on every host, and any unrelated update
would then stop all steps.

Mounts were expected to come from nested container runtimes. The first tests showed that those cannot run in the sandbox, whose `/proc` is read-only; only a user
namespace without a mapping can mount. A command that mounts an overlay of its own there still has an incomplete trace, as has a program that may be executed but
not read. That stays open, as does whatever lies beyond the limits.

The first version had no limit on paths. On a loaded machine with four workers, two tasks of `find /usr`, with 24,000 directories, then took 76 s. Two of `du /usr`, with
219,000 entries, had not ended after 8 minutes, in which the scheduler used over 6 minutes of CPU and 700 MB. So a limit returned, and they took 92 s. The earlier limit's times were not measured.

Tests: `test_file_that_an_unusual_command_reads_conflicts_with_another_trace` and `test_file_that_a_32_bit_program_opens_is_reported` in
`tests/unit/executor/test_tracing.py`.
