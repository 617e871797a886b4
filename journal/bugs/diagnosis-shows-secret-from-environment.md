# Diagnoses quoted a secret from the environment

A model-run check of the clients saw this once, as a lead. On a cluster, `explain` and `status` showed the value of an `environment`
variable through the excerpt of differing outputs, the target of a dangling link, the listing of a directory that lacks an output,
a process title, and the stderr of `set -x`.

**Cause.** The [earlier fix](explain-shows-secret-from-environment.md) changed one source, the arguments of remaining processes. Its guess that
`/proc/PID/comm` is safe was wrong: Perl's `$0` sets it. Every other message that quotes what a command produced was unfiltered.

**Fix.** Each failure, including a comparison's description, leaves a worker through `AcceptedExecution.set_failure`. That now replaces values with
`${NAME}`, so neither a scheduler nor the sink gets them in a message.

Rejected on paper:

- Replacing whole values only. `comm` has 15 bytes, excerpts and the end of stderr are cut anywhere, and `repr` splits a key at its newlines. So any
  eight consecutive characters count.
- Doing that for paths too. A job's `PATH` would erase `/usr/bin` from every message.
- Replacing values of any length. `THREADS=1` would give `exit status: ${THREADS}`, which reveals the value and ruins the report.

**Cost and limits.** Harmless values are replaced too, unless the task's id, command or mounts show them. A value of under six characters,
or one that the command has encoded, is quoted if the command wrote it. `forerun logs` keeps the streams verbatim. The time was not measured.

**Tests.** `tests/cluster/test_diagnosis_secrets.py` and `tests/unit/worker/test_redaction.py`.

## Short values, and those of other tasks

A later model-run check found that a consumer's diagnosis quotes a value which another task wrote into its input. Values under six characters were quoted too.

| Where the values of all tasks could be known | Problem |
| --- | --- |
| The client, when it reads a diagnosis | It would decode every spec of the job for a `status`, and the schedulers' own sentences about waiting tasks quote diagnoses too. |
| The scheduler | It has only its partitions' specs, and the search would run on its event loop. |
| The job's settings | They go to every worker with every partition: 40,000 values would be 19 GB for 600 workers and 16 partitions, by arithmetic. |
| A stored file that the settings name (chosen) | One fetch per worker, and only once a command with inputs has failed there. |

The compiler writes that file only if some task has its own `environment`. It is backed up and collected like an external file. If a worker cannot fetch it, that
error replaces the diagnosis. The earlier objection, that secrets would reach more machines, was weak: any worker may be sent any task. Only ancestors' values can
really arrive, but listing them per task has no bound for a cohort step, so all count. A job of an earlier release has no such file, and keeps the old behaviour.

Values from two characters on now count. A short word or number counts only where it is not part of a longer one, or `MODE=on` would ruin "connection". One
character stays: with `THREADS=1`, `line ${THREADS}:` would disclose more than it hides. `test_printed_value_is_redacted` was the expected failure for both.
