# Waiting for a command's processes

Bash does not wait for a process substitution. The sandbox ended with the script, so `tee >(samtools sort ...)` released
an empty file in both executions. The supervisor now waits until it has no descendant. That alone would hang on a
forgotten `tail -f`, so leftovers that make no progress fail the task.

## What counts as idle

"No CPU time" is too strict, because a polling loop and a sleeping JVM use some. "No I/O" is too: each `sleep` reads its
libraries. A loop that logs a line a second cannot be told from a slow writer that is about to finish. So there are two
timeouts: 10 s without writes and under 5% of a core, and 60 s under 25% of a core and 1 MiB/s. A thread that is
runnable or waits for a disk in two consecutive samples counts as busy, so an overloaded host fails nothing.

| Left in the background | Outcome |
| --- | --- |
| `(sleep 8; echo > out)` | Result after 8 s |
| One line a second, 25 times | Result after 25 s |
| `sleep 1000`; `tail -f`; a sleeping JVM; loops of `sleep 1` and `sleep 0.1` | Failure after 10 s |
| A loop of `sleep 0.01`; an endless `date >> log` loop | Failure after 62 s |
| The `sleep 30` that survives `kill $!` of its loop | Failure after 10 s |

The last case would be harmless, but killing a process and then releasing is the original fault. A wrong guess now
costs a failure that names the process, never a result.

## The JVM

A JVM sizes its heap from the host's memory. On a 126 GB host, Picard's SortSam and MarkDuplicates on a million reads
were killed under `memory_mb` 600 and 1,000. With `-XX:MaxRAM`, `-XX:MaxRAMPercentage` and `-XX:ActiveProcessorCount` in
`JAVA_TOOL_OPTIONS`, both limits suffice. `-Xmx` was avoided because it conflicts with a wrapper's larger `-Xms`.

A full heap now ends in `OutOfMemoryError` instead of a kill, so that message also triggers the retry with more memory.

The JVM announces the variable on stderr, and `java -version 2>&1 | head -n 1` captures that line. The only silent
channel is a cgroup, which a worker without root cannot create. Generated cgroup files would need a matching entry in
`/proc/self/mountinfo`, which [staging](command-staging.md) leaves empty. So the variable is set only for tasks that
declare resources.

## The rules in 0.5.0

### Background processes

A process substitution or background job may outlive the script, and `timeout_s` and `memory_mb` still apply to it. As
in bash, its exit status is ignored unless the script `wait`s for it. A `sleep` that nothing waits for, such as that of a killed
watchdog, is cut short. A task whose other processes the worker had to kill never yields a result:

| Processes left by the script | Response |
| --- | --- |
| Write nothing and use under 5% of a core for 10 s | The task fails, and the report names their programs. |
| Use under 25% of a core and 1 MiB/s for 60 s, like a logging loop or one long sleep | The task fails likewise. |
| Wait for a core or a disk | They count as busy. |
| The script failed | They are killed after 0.5 s. |
