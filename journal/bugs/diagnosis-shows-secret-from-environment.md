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

**Still open.** A later model-run check found that a consumer's diagnosis quotes a value which another task wrote into its input. Like a short value, it gets there only because the command printed it.
No fix was built. Rejected on paper: giving a worker the variables of all ancestors, which sends secrets to more machines and has no bound for a cohort step; and quoting no
output in a job with `environment`, which removes the diagnosis. `test_printed_value_is_redacted` is the expected failure for both.
