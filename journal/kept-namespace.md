# Keeping a command's mounts, and what is left of its cost

## The problem

Short commands ran at 630 to 680 a second on 9 cores, against a target of 850. Thousands of small files took 3.7 times as long as under GNU parallel, and a JVM's start 1.33 times as long as in bash.

## The roofline

`xargs` runs `/bin/echo 1 > out` 1,740 times a second, at 3.4 ms of CPU time. 850 a second leave about 9.8 ms, of which the worker, the scheduler and the stores take 2 to 2.5.
`perf trace` showed 550 system calls in the supervisor for one execution: about 300 to check and restore 16 directories and 4 links, 110 to start and follow two processes, and 25 for mounts. `perf record` on a busy machine
gave the supervisor 3.3 ms of Python, 1.5 ms in `ptrace` and the waits, and 1.2 ms in mount calls, without their teardown.

## Short commands

| Change | Supervisor and command, CPU ms, in three simultaneous runs on a busy machine |
| --- | --- |
| Before | 25.5, 20.3, 14.8 |
| Keep the mount namespace | 23.6, 18.8, 13.4 |
| Also keep links, skip mount points, and read `/proc/net` without buffers | 23.9, 18.9, 13.9 |

The second change removes about 120 system calls, and gains nothing that these runs can resolve. Both together, alternating with f5c01c94 on the dedicated machine (`short_commands.py forerun --executions 8000`):

| | Executions/s | CPU ms in all |
| --- | --- | --- |
| f5c01c94 | 573, 592, 609 | 14.3, 13.8, 13.5 |
| b92bed98 | 662, 679, 817 | 12.4, 12.1, 10.0 |
| HyperQueue, once, just after the last of those | 963 | 9.0 |

The host was probably quieter during the last run, so the gain is the 15% of the first two pairs. What remains is spread over a thread, a filter, about ten stops and four round trips to the worker, each of
which wakes another virtual CPU. Merging two of those round trips would gain about 0.3 ms, and was not built.

### What makes that safe

A command has no capability in the namespace, so it cannot change a mount. The namespace is kept only for commands without an image, mounts, devices, a network or shared inputs.

| What could differ | Rule |
| --- | --- |
| The system tree or the machine's size | They are the key. The first version used `cpus` and `memory_mb`, and would have frozen `/proc/stat` after its template was evicted and rebuilt. |
| `/dev/shm` and `/dev/pts` | Their modes, ctimes, attributes, flags and entries must be those of the new mounts. Otherwise the namespace is replaced. |
| The host deletes a mount point, which detaches its mount | Each must still have its device and inode. |
| A directory below a mount | Nothing can see it, and it is deleted once it is no mount point. |

An execution's thread has its own descriptors, so it cannot keep the namespace open. Parking the descriptor in a socket was rejected: descriptors in flight count against a limit of the whole user. The main thread
creates an empty namespace instead, which the next execution fills.

## Small files

Per file and execution, `split` takes 0.25 ms, the supervisor 0.25 ms with the consumer's staging, and the worker 0.12 ms. Plain bash takes 0.19 ms in all. `split` stops the tracer once per file, and the consumer needs its own copy.

3940e760 copied the files of an output with more than 32 small ones into packs, which spares the worker a rename, a writeback and a flush for each. `command_shapes.py small-files` with 12 outputs, on a busy machine:

| | Seconds | CPU s: workers; commands |
| --- | --- | --- |
| ext4 without a journal, simultaneously: files | 8.3, 8.4, 9.4 | 6 to 7; 22 to 28 |
| Packs | 8.8, 10.2, 10.7 | 4 to 5; 27 to 34 |
| ext4 with a journal on a loop device, alternating: files | 13.6, 9.1 | 4 to 5; 17 to 19 |
| Packs | 12.4, 8.1 | 3 to 4; 21 |

We had expected packing to remove most of the cost. It removes a third of the worker's part, and makes the supervisor delete at once the files that the cache would have evicted later. Without a journal, ext4 also scans past
recently deleted inodes at each creation. It gains 10% on one filesystem and loses 15% on the other, so it was reverted. [The earlier attempt](command-cost.md#the-tracer) made each stop cheaper.

## A JVM's start

We suspected over a hundred stops. There are 60. A task with one cpu shows the JVM one processor, and a JVM that sees one starts more slowly, also in plain bash. `benchmarks.sandbox start` now has both cases. In two runs on a busy machine:

| | Slot time over plain bash |
| --- | --- |
| `java -version`, where bash sees 32 processors | 1.21, 1.59; 1.49 on the dedicated machine |
| With `-XX:ActiveProcessorCount=1` on both sides | 0.99, 0.95 |

## One worker with 128 slots

A new profile of the main process is as flat as [the last](large-worker.md#where-it-stands): staging 6%, holding the output 6%, its threads 9%, reports 8%, and the four messages to the supervisor about 12%. Nothing was changed.
