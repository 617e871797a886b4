# Four commands ran under a limit of two while workers were cut off

A model-run check of resources found this, with two busy workers behind a network partition. It is open.

**Cause.** A scheduler stops counting the executions of a worker that does not answer, and that worker does not stop them.

A scheduler cannot tell a dead worker from one that is cut off, and a worker cannot tell a partition from an outage of the schedulers. Each fix therefore breaks another promise. None was built.
A second model's reading confirmed that: a limit and liveness together need a clock, on which no safety may depend.

| Option | What it breaks |
| --- | --- |
| Count the executions until the worker answers | One dead worker stops a job with a limit of 1 for ever. |
| Count them until their `timeout_s` | Most tasks have none. |
| A lease: the worker kills them after some silence, and the scheduler waits longer than that | An outage of the schedulers discards hours of licensed work, and every lost worker idles its units for the lease. |
| Suspend them instead of killing them | A suspended process still holds its licence. |
