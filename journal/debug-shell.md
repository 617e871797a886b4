# Inputs for a debugging shell

A failed task's inputs are usually unpublished, so only workers hold them.

| Option | Problem |
| --- | --- |
| Let clients read workers | A worker cannot tell which of its blobs are verified, and a client may not reach it. |
| Let clients ask the stores to pull | The same for the stores. |
| Publish the inputs of every failed task | A failed join would copy a whole cohort, whether or not anyone debugs it. |
| Run the shell on a worker | A remote shell service, which occupies a slot for hours. |
| A scheduler reads the digests from the log and has the stores pull them (chosen) | The blobs stay with the job. |

Workers evict released outputs, so the client falls back to running the missing ancestors itself and comparing each with its
committed digest. It uses a worker's `Executor` for both, so the shell's sandbox cannot drift from the real one.

The sandbox has its own session, and cannot take over the caller's terminal. An interactive shell gets a pseudo-terminal,
without which Ctrl-C would end `forerun` instead of the foreground program.
