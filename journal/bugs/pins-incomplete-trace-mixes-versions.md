# Files that an incomplete trace missed could differ from those of other steps

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

It was found by reading the design of [tracing](tools-job-mixes-two-versions.md). A trace ended at 20,000 paths, and missed the calls of 32-bit programs and of
processes with other mounts. The job then pinned the host's fingerprint, which has no key in common with the files that other steps pin, so an upgrade between
two steps went unnoticed. Reading the tracer again showed a fourth case: a process that makes itself non-dumpable, as `gpg-agent` does, hides its memory.

## First attempt: complete traces

It traced what they missed.

| Case | Fix |
| --- | --- |
| Many paths | The limit is 40,000. Beyond it, 20,000 more files that the command reads or executes are recorded, so a search does not hide what it finds. |
| A 32-bit program | Its calls are converted to those of x86-64. |
| Another root directory, or bind mounts | The tracer resolves the path through `/proc/PID/root`, and recognizes the host's directories by their inodes (`launcher/remapped_paths.py`). |
| `PR_SET_DUMPABLE` | In the sandbox it succeeds without effect. |

Mounts were expected to come from nested container runtimes. The first tests showed that those cannot run in the sandbox, whose `/proc` is read-only; only a user
namespace without a mapping can mount. A command that mounts an overlay of its own there still has an incomplete trace, as has a program that may be executed but
not read. That stayed open, as did whatever lies beyond the limits.

The first version had no limit on paths. On a loaded machine with four workers, two tasks of `find /usr`, with 24,000 directories, then took 76 s. Two of `du /usr`, with
219,000 entries, had not ended after 8 minutes, in which the scheduler used over 6 minutes of CPU and 700 MB. So a limit returned, and they took 92 s. The earlier limit's times were not measured.

## Fix

A pinned fingerprint must be that of a host with all of the job's pinned files, whichever is pinned first (`tools/installation.py`). That rule had been rejected
on paper for its cost, but no list of traced cases replaces it.

| Problem | Answer |
| --- | --- |
| The sink has only hashes of names, so after a failover nobody could ask for the files. | It appends the names to numbered pages. They are pins themselves, so backups and reuse carry them in the same format. |
| Two schedulers pin a file and the fingerprint at once. | The fingerprint's proposal pins the next page as absent, and fails if that exists. Afterwards a file's proposal must repeat the fingerprint. |
| A worker's answers come from different moments. | A vote counts only if both came in one answer, and the worker scans before and after it reads the files. |
| The fingerprint is not pinned yet, but the execution's host is known to differ in a file. | The execution is void, and the message names that file. |

| Option, rejected on paper | Problem |
| --- | --- |
| Let a worker hash all of its paths to find the pins | That finds neither absent files nor paths through links. |
| Read the names from the commit logs | They lack what another scheduler has pinned and not committed. |
| Compare the fingerprints that traced executions record for reuse | Those are up to 90 s old. |

Each later ballot of such a job takes two scans on every host. After an unrelated update of all hosts, a step that uses a new file fails. The names take room in a backup;
if they do not fit beside the pins, the restored job accepts no fingerprint. None of that was measured.

Tests: the two with `own_overlay` in `tests/faults/test_traced_tools.py`, `tests/unit/store/test_tool_pins.py`, and `test_file_that_an_unusual_command_reads_conflicts_with_another_trace` and `test_file_that_a_32_bit_program_opens_is_reported` in
`tests/unit/executor/test_tracing.py`.
